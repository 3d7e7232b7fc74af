package io.rangelog.broker.dataplane.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import org.junit.jupiter.api.Test;

class PendingSequencesTest {
  @Test
  void piggybackedSpansOfOneSectionEnterOnlyOneBlock() {
    SpanSet acknowledged = new SpanSet();
    for (int i = 0; i < 1000; i++) {
      acknowledged.add(3L * i, 3 * i + 1);
    }
    ProducerSummary section = new ProducerSummary(new ProducerId(1, 2), 2, acknowledged);
    PendingSequences pending = new PendingSequences();

    assertThat(pending.add(section, 5000)).isTrue();
    assertThat(pending.finishBlock())
        .extracting(each -> each.sequences().toString())
        .containsExactly("[5000..5000]", acknowledged.toString());

    assertThat(pending.add(section, 5001)).isTrue();
    assertThat(pending.getNextBlockSummaryBytes()).isLessThan(100);
    ProducerSummary summary = pending.finishBlock().getFirst();
    assertThat(summary.sequences()).hasToString("[5001..5001]");
    assertThat(summary.lowestUnresolvedSequence()).isEqualTo(2);
  }

  /** A leader adds the duplicate of a pending sequence to its newest uncommitted block. */
  @Test
  void noSequenceIsPendingAfterTheLastCommitAlthoughAReportWaits() {
    ProducerId producerId = new ProducerId(1, 2);
    ProducerSummary section = new ProducerSummary(producerId, 0, new SpanSet());
    SpanSet reported = new SpanSet();
    reported.add(0);
    PendingSequences pending = new PendingSequences();
    for (long sequence = 0; sequence < 2; sequence++) {
      pending.add(section, sequence);
      pending.finishBlock();
    }
    pending.releaseBlock();
    pending.addReport(new ProducerSummary(producerId, 1, reported));

    pending.releaseBlock();

    assertThat(pending.contains(producerId, 1)).isFalse();
    assertThat(pending.finishBlock().getLast().producerId()).isEqualTo(producerId);
  }
}
