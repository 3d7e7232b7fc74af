package io.rangelog.broker.dataplane.producerstate.loss;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.producerstate.table.ProducerBudget;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.producerstate.table.ProducerTable.SequenceStatus;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.simulated.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each block has the summaries of version 1, and the reported sequences 100 to 199 are lost. */
class OwnSequencesTest {
  private static final ProducerId ID = new ProducerId(0, 1);
  private static final DataPlaneConfig CONFIG = DataPlaneConfig.createDefault();

  private final ProducerState state =
      new ProducerState(
          CONFIG,
          new ProducerBudget(CONFIG),
          1,
          new Scheduler(1).createProcess("broker").createLoop("data"),
          () -> {});

  @Test
  void reportBelowTheLowestUnresolvedSequenceIsIgnored() {
    addBlock(200, 50);

    assertThat(getStatus(150)).isEqualTo(SequenceStatus.NOT_STORED);
    assertThat(getStatus(200)).isEqualTo(SequenceStatus.STORED);
  }

  @Test
  void reportAboveTheLowestUnresolvedSequenceIsNoDuplicate() {
    addBlock(1, 50);

    assertThat(getStatus(150)).isEqualTo(SequenceStatus.STALE);
    assertThat(getStatus(200)).isEqualTo(SequenceStatus.NOT_STORED);
  }

  @Test
  void recordsThatAdjoinAReportAreNotStoredAgain() {
    addBlock(0, 100);

    assertThat(getStatus(50)).isEqualTo(SequenceStatus.STALE);
  }

  private void addBlock(long firstSequence, int recordCount) {
    SpanSet spans = new SpanSet();
    spans.add(100, 199);
    spans.add(firstSequence, firstSequence + recordCount - 1);
    OwnSequences.fromSummaries(List.of(new ProducerSummary(ID, firstSequence, spans)), recordCount)
        .addToState(state, 0, 1);
  }

  private SequenceStatus getStatus(long sequence) {
    return state.getTable().getStatus(ID, sequence);
  }
}
