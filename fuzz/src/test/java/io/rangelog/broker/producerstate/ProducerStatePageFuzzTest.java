package io.rangelog.broker.producerstate;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rangelog.broker.data.DataPlaneConfig;
import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.fuzz.ParserCheck;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class ProducerStatePageFuzzTest {
  private static final EventLoop LOOP = new Scheduler(1).createProcess("broker").createLoop("data");

  static Stream<byte[]> createSeeds() {
    return Stream.of(createState().exportPage(0, 0).toByteArray());
  }

  @MethodSource("createSeeds")
  @FuzzTest
  void importPage(byte[] input) {
    ParserCheck.checkParser(
        input,
        () -> {
          ProducerStatePage page = Messages.parse(ProducerStatePage.parser(), input);
          ProducerState state = createState();
          try {
            state.importPage(page);
          } finally {
            // A rejected page may be half imported, and the state is still stored and sent.
            ParserCheck.checkAccepted(() -> checkExport(state, page.getThroughVersion()));
          }
        });
  }

  private static void checkExport(ProducerState state, long afterVersion) {
    state.exportPage(state.getTableId(), afterVersion);
    ProducerState copy = createState();
    copy.importPage(state.exportPage(0, 0));
    assertThat(copy.getTable().getProducerCount()).isEqualTo(state.getTable().getProducerCount());
    assertThat(copy.getCoveredThrough(HashInterval.ALL, 0))
        .isEqualTo(state.getCoveredThrough(HashInterval.ALL, 0));
    state.removeIdleProducers();
  }

  private static ProducerState createState() {
    DataPlaneConfig config = DataPlaneConfig.createDefault();
    ProducerState state = new ProducerState(config, new ProducerBudget(config), 1, LOOP, () -> {});
    SpanSet sequences = new SpanSet();
    sequences.add(0, 5);
    sequences.add(100, 200);
    state.getTable().addSummary(new ProducerSummary(new ProducerId(0, 1), 6, sequences), 0);
    state.addCoverage(HashInterval.ALL.getLowerHalf(), 0, 1000);
    return state;
  }
}
