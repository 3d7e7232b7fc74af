package io.rangelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sector of a data file that fails reads after start-up is damage like any other. */
final class UnreadableSectorTest {
  private final StorageFixture fixture = new StorageFixture(1);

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
    fixture.waitForCallback(
        onDurable -> storage.overwriteBlocks(1, reported.getFirst(), replacements, onDurable));
    fixture.restartAfterPowerLoss();
    fixture.assertStreamEquals(1, blocks);
  }
}
