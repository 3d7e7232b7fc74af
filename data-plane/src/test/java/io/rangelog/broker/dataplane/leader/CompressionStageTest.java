package io.rangelog.broker.dataplane.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedLoop;
import io.rangelog.simulated.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CompressionStageTest {
  private static final int FULL_BLOCK_BYTES = 256 << 10;
  private static final int SMALL_BLOCK_BYTES = 4 << 10;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.createProcess("broker");
  private final SimulatedLoop firstLoop = process.createLoop("compress-0");
  private final SimulatedLoop secondLoop = process.createLoop("compress-1");
  private final LeaderTotals totals = new LeaderTotals();
  private final CompressionStage stage =
      new CompressionStage(
          new BlockCompressor(
              process.createLoop("data"),
              List.of(firstLoop, secondLoop),
              totals,
              FULL_BLOCK_BYTES));
  private final BlockBuilder builder = new BlockBuilder(1);
  private final List<Block> plainBlocks = new ArrayList<>();
  private final List<Block> storedBlocks = new ArrayList<>();

  @Test
  void blocksOfAllKindsWaitForAnEarlierOneOnASlowLoop() {
    firstLoop.setHung(true);
    addRecordBlock(new byte[FULL_BLOCK_BYTES]);
    addRecordBlock(new byte[FULL_BLOCK_BYTES]);
    addBlock(builder.buildMarkerBlock(0, List.of()));
    addRecordBlock(new byte[SMALL_BLOCK_BYTES]);
    addRecordBlock(new byte[100]);
    runLoops();
    assertThat(storedBlocks).isEmpty();

    firstLoop.setHung(false);
    runLoops();

    assertThat(storedBlocks)
        .extracting(Block::isCompressed)
        .containsExactly(true, true, false, true, false);
    assertThat(storedBlocks).map(Block::decompress).isEqualTo(plainBlocks);
  }

  @Test
  void hungLoopDelaysOneBlockByTheTimeoutAndGetsNoFurtherOne() {
    firstLoop.setHung(true);
    addRecordBlock(new byte[FULL_BLOCK_BYTES]);
    scheduler.runFor(25_000_000);
    addRecordBlock(new byte[FULL_BLOCK_BYTES]);
    addRecordBlock(new byte[FULL_BLOCK_BYTES]);
    runLoops();
    assertThat(storedBlocks).extracting(Block::isCompressed).containsExactly(false, true, true);

    firstLoop.setHung(false);
    secondLoop.setHung(true);
    runLoops();
    addRecordBlock(new byte[FULL_BLOCK_BYTES]);
    runLoops();

    assertThat(storedBlocks).hasSize(4).last().matches(Block::isCompressed);
  }

  @Test
  void dataLoopCompressesOnlyTheFirstSmallBlocksOfABurst() {
    for (int index = 0; index < 100; index++) {
      addRecordBlock(new byte[SMALL_BLOCK_BYTES]);
    }
    assertThat(storedBlocks).hasSizeBetween(10, 16);

    runLoops();

    assertThat(storedBlocks).hasSize(100).allMatch(Block::isCompressed);
  }

  @Test
  void blocksStayPlainWhileTheQueueIsFull() {
    for (int index = 0; index < 40; index++) {
      addRecordBlock(new byte[FULL_BLOCK_BYTES]);
    }
    runLoops();
    addRecordBlock(new byte[FULL_BLOCK_BYTES]);
    runLoops();

    long queuedBlockCount = MemoryBudgets.COMPRESSION_BYTES / 2 / plainBlocks.get(0).getSizeBytes();
    assertThat(storedBlocks.stream().filter(Block::isCompressed))
        .hasSize((int) queuedBlockCount + 1);
    assertThat(storedBlocks).hasSize(41).last().matches(Block::isCompressed);
  }

  @Test
  void backlogIsNotHeldInBothForms() {
    totals.uncommittedBytes = MemoryBudgets.COMPRESSION_BYTES;

    addRecordBlock(new byte[SMALL_BLOCK_BYTES]);

    assertThat(storedBlocks.getFirst().decompress()).isNotSameAs(plainBlocks.getFirst());
  }

  @Test
  void failedAttemptPausesCompressionFor256TimesItsSize() {
    byte[] randomValue = new byte[SMALL_BLOCK_BYTES];
    new SplittableRandom(1).nextBytes(randomValue);
    addRecordBlock(randomValue);
    for (int index = 0; index < 257; index++) {
      addRecordBlock(new byte[SMALL_BLOCK_BYTES]);
    }

    assertThat(storedBlocks.subList(0, 257)).noneMatch(Block::isCompressed);
    assertThat(storedBlocks.get(257).isCompressed()).isTrue();
  }

  @Test
  void stoppedLeaderAppendsNoWaitingBlock() {
    addRecordBlock(new byte[FULL_BLOCK_BYTES]);

    stage.clear();
    runLoops();

    assertThat(storedBlocks).isEmpty();
  }

  private void addRecordBlock(byte[] value) {
    WireWriter record = new WireWriter();
    RecordView.write(record, new byte[0], value, new byte[0]);
    builder.addRecord(0, record.getArray(), 0, record.getSize());
    addBlock(builder.buildRecordBlock(0, List.of()));
  }

  private void addBlock(Block plain) {
    plainBlocks.add(plain);
    stage.addBlock(plain, /* mayCompress= */ true, storedBlocks::add);
  }

  private void runLoops() {
    scheduler.runFor(5_000_000);
  }
}
