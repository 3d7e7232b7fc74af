package io.rangelog.broker.dataplane.producerstate.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.producerstate.transfer.PageCursor;
import io.rangelog.broker.proto.ProducerStatePage;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.fuzz.ParserCheck;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class ProducerStatePageFuzzTest {
  private static final EventLoop LOOP = new Scheduler(1).createProcess("broker").createLoop("data");

  static Stream<byte[]> createSeeds() {
    return Stream.of(readFirstPage(createState()).toByteArray());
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
            state.importPage(page, new WireWriter());
          } finally {
            // A rejected page may be half imported, and the state is still stored and sent.
            ParserCheck.checkAccepted(() -> checkExport(state, page));
          }
        });
  }

  private static void checkExport(ProducerState state, ProducerStatePage page) {
    state.exportPage(
        FetchProducerState.newBuilder()
            .setBlocksOnly(!page.getIsLast())
            .setTableId(state.getTableId())
            .setAfterVersion(page.getScanStart().getVersion())
            .setNextRow(page.getNextRow())
            .build());
    ProducerState copy = createState();
    copy.importPage(readFirstPage(state), null);
    assertThat(copy.getTable().getProducerCount()).isEqualTo(state.getTable().getProducerCount());
    assertThat(copy.getCoveredThrough(HashInterval.ALL, 0))
        .isEqualTo(state.getCoveredThrough(HashInterval.ALL, 0));
    state.removeIdleProducers();
  }

  private static ProducerStatePage readFirstPage(ProducerState state) {
    PageCursor cursor = new PageCursor(0, 0, /* blocksOnly= */ false);
    return cursor.acceptPage(state.exportPage(cursor.createRequest()));
  }

  private static ProducerState createState() {
    DataPlaneConfig config = DataPlaneConfig.createDefault();
    ProducerState state = new ProducerState(config, new ProducerBudget(config), 1, LOOP, () -> {});
    SpanSet sequences = new SpanSet();
    sequences.add(0, 5);
    sequences.add(100, 200);
    state.getTable().addSummary(new ProducerSummary(new ProducerId(0, 1), 6, sequences), 0, 0);
    state.addCoverage(HashInterval.ALL.getLowerHalf(), 0, 1000);
    return state;
  }
}
