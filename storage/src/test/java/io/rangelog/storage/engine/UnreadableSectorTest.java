package io.rangelog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.runtime.UnreadableFileException;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.Storage;
import io.rangelog.storage.Verification;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sector of a data file that fails reads is damage like any other. */
final class UnreadableSectorTest {
  private final StorageFixture fixture = new StorageFixture(1);

  @Test
  void erasedSectorAtTheEndOfAStreamIsAGapAtEachStart() throws IOException {
    fixture.restart();
    List<Block> blocks = fixture.writeStream(1, 3, 100);
    fixture.waitForCheckpoint();
    String fileName = fixture.listFiles(".*data").getFirst();
    long checkpointedBytes = fixture.disk.getFileSizeBytes(fileName);
    fixture.appendBlock(1, blocks, 1);
    fixture.syncWrites();
    fixture.disk.makeSectorUnreadable(fileName, checkpointedBytes - 1);
    var failure = (UnreadableFileException) catchThrowable(fixture::restart).getCause();

    new UnreadableRange(
            fixture.disk.mount(fixture.dataLoop, fixture.fatalErrors::add),
            failure.getFileName(),
            failure.getOffsetBytes(),
            failure.getSizeBytes())
        .eraseSectors();

    for (int startCount = 0; startCount < 2; startCount++) {
      Storage storage = fixture.restartAfterPowerLoss();
      assertThat(storage.hasGap(1)).isTrue();
      assertThat(storage.getRecoveredStreams()).singleElement().matches(RecoveredStream::damaged);
    }
    fixture.repairFirstGap(1, blocks);
    fixture.waitForCheckpoint();
    assertThat(fixture.restart().hasGap(1)).isFalse();
    fixture.assertStreamEquals(1, blocks);
  }

  @Test
  void sectorThatHeldOnlyZerosIsReportedToo() {
    Storage storage = fixture.restart();
    storage.putStreamMetadata(1, new byte[1]);
    BlockBuilder builder = new BlockBuilder(1);
    builder.addRecord(1, new byte[1000], 0, 1000);
    storage.append(builder.buildRecordBlock(1, List.of()));
    fixture.syncWrites();
    fixture.waitForCheckpoint();
    fixture.disk.makeSectorUnreadable(fixture.listFiles(".*data").getFirst(), 500);
    List<Verification> results = new ArrayList<>();

    storage.verify(1, BlockBoundary.START, results::add);

    fixture.waitUntil(() -> !results.isEmpty());
    assertThat(results)
        .containsExactly(new Verification(BlockBoundary.START, Verification.Next.DAMAGED_BLOCK));
  }

  @Test
  void scrubReportsTheFirstBlockOfTheSectorAndOverwriteRepairsIt() {
    fixture.restart();
    List<Block> blocks = fixture.writeStream(1, 50, 100);
    fixture.waitForCheckpoint();
    Storage storage = fixture.restart();
    int sectorOffset = 4096;
    fixture.disk.makeSectorUnreadable(fixture.listFiles(".*data").getFirst(), sectorOffset);
    List<BlockBoundary> reported = new ArrayList<>();
    storage.setDamageListener((streamId, boundary) -> reported.add(boundary));

    fixture.waitUntil(() -> !reported.isEmpty());

    int blockBytes = blocks.getFirst().getSizeBytes();
    int blockIndex = sectorOffset / blockBytes;
    assertThat(reported.getFirst().offsetBytes()).isEqualTo((long) blockIndex * blockBytes);
    List<Block> replacements = blocks.subList(blockIndex, blocks.size());
    fixture.overwriteBlocks(1, reported.getFirst(), replacements);
    fixture.restartAfterPowerLoss();
    fixture.assertStreamEquals(1, blocks);
  }
}
