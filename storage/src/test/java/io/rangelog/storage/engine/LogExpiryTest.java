package io.rangelog.storage.engine;

import static io.rangelog.storage.engine.StorageFixture.SECOND_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.storage.StorageConfig;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogExpiryTest {
  private final StorageFixture fixture = new StorageFixture(1);

  @ParameterizedTest
  @CsvSource({"1, false, 3600", "200, false, 3600", "200, true, 300"})
  void deletesEverySegmentThatHasHeldADeletedRecord(
      int blockCount, boolean restarts, int limitSeconds) {
    fixture.config = StorageConfig.createForSimulation(64);
    fixture.restart();
    fixture.writeStream(1, blockCount, 4000);
    List<Block> retainedBlocks = fixture.writeStream(2, 1, 10);
    List<String> writtenNames = blockCount == 1 ? List.of("wal-0") : List.of("wal-0", "wal-1");
    List<String> earlierNames = fixture.listFiles("wal-.*");
    assertThat(earlierNames).containsAll(writtenNames);
    fixture.storage.deleteStream(1);
    fixture.syncWrites();
    if (restarts) {
      fixture.restart();
    }

    for (int seconds = 0; seconds < limitSeconds; seconds += 30) {
      fixture.storage.putStreamMetadata(2, new byte[] {2});
      fixture.scheduler.runFor(30 * SECOND_NANOS);
    }

    assertThat(fixture.listFiles("wal-.*")).doesNotContainAnyElementsOf(writtenNames);
    // One spare segment may never have been written.
    assertThat(fixture.listFiles("wal-.*")).filteredOn(earlierNames::contains).hasSizeLessThan(2);
    fixture.restartAfterPowerLoss();
    fixture.assertStreamEquals(2, retainedBlocks);
  }
}
