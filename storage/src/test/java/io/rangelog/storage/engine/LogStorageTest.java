package io.rangelog.storage.engine;

import static io.rangelog.storage.engine.StorageFixture.MILLISECOND_NANOS;
import static io.rangelog.storage.engine.StorageFixture.SECOND_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.DiskSpace;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.StateLog;
import io.rangelog.storage.Storage;
import io.rangelog.storage.StorageConfig;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The costs and the progress of a storage, in virtual time. */
final class LogStorageTest {
  private final StorageFixture fixture = new StorageFixture(1);
  private Storage storage;

  @BeforeEach
  void openStorage() {
    storage = fixture.restart();
  }

  @Test
  void oneFsyncCoversAllStreamsAndStateLogs() {
    restartWithScale(64);
    fixture.writeStream(0, 1, 10);
    fixture.scheduler.runFor(SECOND_NANOS / 2);
    long syncCount = fixture.disk.getSyncCount();
    long syncCounter = storage.getSyncCounter();
    for (long streamId = 1; streamId <= 100; streamId++) {
      storage.putStreamMetadata(streamId, new byte[1]);
      fixture.appendBlock(streamId, new ArrayList<>(), 100);
    }
    storage.openStateLog("raft-1", fixture.controlLoop).append(new byte[10], () -> {});
    fixture.syncWrites();
    assertThat(fixture.disk.getSyncCount()).isEqualTo(syncCount + 1);
    assertThat(storage.getSyncCounter()).isEqualTo(syncCounter + 1);
  }

  @Test
  void syncCounterChangesOnlyWithWritesAndOncePerProcess() {
    fixture.writeStream(1, 3, 10);
    for (int i = 0; i < 3; i++) {
      storage = fixture.restartAfterPowerLoss();
      assertThat(storage.getSyncCounter()).isEqualTo(3 + i);
      storage.openStateLog("raft-1", fixture.controlLoop);
      fixture.syncWrites();
      fixture.waitForCheckpoint();
      assertThat(storage.getSyncCounter()).isEqualTo(4 + i);
      assertThat(storage.getRecoveredStateLogNames()).isEmpty();
    }
  }

  @Test
  void unsyncedCompressedBlockDoesNotKeepItsPlainFormOnTheHeap() {
    storage.putStreamMetadata(1, new byte[1]);
    fixture.disk.setHung(true);

    WeakReference<Block> plain = appendCompressedBlock();
    System.gc();

    assertThat(storage.getUnsyncedBytes()).isBetween(1L, 10_000L);
    assertThat(plain.refersTo(null)).isTrue();
  }

  private WeakReference<Block> appendCompressedBlock() {
    WireWriter record = new WireWriter();
    RecordView.write(record, new byte[1], new byte[1_000_000], new byte[0]);
    BlockBuilder builder = new BlockBuilder(1);
    builder.addRecord(0, record.getArray(), 0, record.getSize());
    Block plain = builder.buildRecordBlock(1, List.of());
    storage.append(plain.compress(/* pageBytes= */ 16 << 10, /* keepsPlainBlock= */ true));
    return new WeakReference<>(plain);
  }

  @Test
  void idleStorageDoesNotSync() {
    fixture.writeStream(1, 3, 10);
    fixture.waitForCheckpoint();
    long syncCount = fixture.disk.getSyncCount();
    fixture.waitForCheckpoint();
    assertThat(fixture.disk.getSyncCount()).isEqualTo(syncCount);
  }

  @Test
  void checkpointsDoNotDelayCommitsOnSlowDisk() {
    long delayNanos = 50 * MILLISECOND_NANOS;
    restartWithScale(64);
    fixture.disk.setSyncDelayNanos(delayNanos);
    List<List<Block>> streams = new ArrayList<>();
    for (long streamId = 0; streamId < 100; streamId++) {
      storage.putStreamMetadata(streamId, new byte[1]);
      streams.add(new ArrayList<>());
    }
    List<Long> latencies = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      fixture.appendBlock(i % 100, streams.get(i % 100), 500);
      long startNanos = fixture.scheduler.getNowNanos();
      storage.sync(() -> latencies.add(fixture.scheduler.getNowNanos() - startNanos));
      fixture.scheduler.runFor(MILLISECOND_NANOS);
    }
    assertThat(fixture.disk.getFileSizeBytes(fixture.listFiles("catalog-.*").getFirst()))
        .isPositive();
    assertThat(latencies.stream().filter(latency -> latency > 2 * delayNanos).count())
        .isLessThan(latencies.size() / 100);
  }

  @Test
  void largeReplacementDelaysNoOtherWrite() {
    fixture.writeStream(1, 1, 10);
    fixture.scheduler.runFor(SECOND_NANOS / 2);
    fixture.disk.setSyncDelayNanos(50 * MILLISECOND_NANOS);
    List<String> events = new ArrayList<>();
    StateLog log = storage.openStateLog("raft-1", fixture.controlLoop);
    log.replace(List.of(new byte[100_000]), () -> events.add("replace"));
    log.append(new byte[1], () -> events.add("append"));
    storage
        .openStateLog("raft-2", fixture.controlLoop)
        .append(new byte[1], () -> events.add("other"));
    fixture.waitUntil(() -> events.size() == 3);
    assertThat(events).containsExactly("other", "replace", "append");
  }

  @Test
  void deletionFreesSpaceAndLogShrinksWhenIdle() {
    List<Block> blocks = fixture.writeStream(1, 1, 10);
    for (int i = 0; i < 1000; i++) {
      fixture.appendBlock(1, blocks, 1000);
    }
    fixture.syncWrites();
    assertThat(fixture.disk.getUsedBytes()).isGreaterThan(1_000_000);
    storage.deleteStream(1);
    for (int i = 0; i < 3; i++) {
      fixture.waitForCheckpoint();
    }
    assertThat(fixture.disk.getUsedBytes()).isLessThan(3L * fixture.config.logSegmentBytes());
  }

  @Test
  void diskReadsDoNotEvictTail() {
    List<Block> blocks = fixture.writeStream(1, 200, 500);
    long tailPosition = blocks.get(190).getPreviousPosition();
    assertThat(storage.readCached(1, 0, Long.MAX_VALUE, 1)).isNull();
    fixture.assertStreamEquals(1, blocks);
    assertThat(storage.readCached(1, tailPosition, Long.MAX_VALUE, Integer.MAX_VALUE)).hasSize(10);
  }

  @Test
  void hungDiskKeepsBlocksReadableAndReportsDelay() {
    List<Block> blocks = fixture.writeStream(1, 1, 10);
    fixture.disk.setHung(true);
    for (int i = 0; i < 100; i++) {
      fixture.appendBlock(1, blocks, 1000);
    }
    fixture.scheduler.runFor(3 * SECOND_NANOS);
    assertThat(storage.getWriteDelayNanos()).isEqualTo(3 * SECOND_NANOS);
    assertThat(storage.getUnsyncedBytes()).isGreaterThan(fixture.config.tailCacheBytes());
    fixture.assertStreamEquals(1, blocks);
    fixture.disk.setHung(false);
    fixture.syncWrites();
    assertThat(storage.getWriteDelayNanos()).isZero();
  }

  @Test
  void failedFsyncIsNeverRetriedIntoSuccess() {
    List<Block> blocks = fixture.writeStream(1, 1, 10);
    fixture.scheduler.runFor(SECOND_NANOS / 2);
    fixture.disk.failSyncAfter(0);
    AtomicBoolean reportedDurable = new AtomicBoolean();
    for (int i = 0; i < 3; i++) {
      fixture.appendBlock(1, blocks, 10);
      storage.sync(() -> reportedDurable.set(true));
      fixture.scheduler.runFor(SECOND_NANOS);
    }
    assertThat(reportedDurable).isFalse();
    assertThat(fixture.fatalErrors).hasSize(1);
    assertThat(storage.getSyncCounter()).isEqualTo(1);
    assertThat(storage.getWriteDelayNanos()).isEqualTo(3 * SECOND_NANOS);
  }

  @Test
  void fullDiskRestartsAndRecoversThroughDeletion() {
    fixture.writeStream(1, 500, 1000);
    List<Block> blocks = fixture.writeStream(2, 1, 10);
    fixture.waitForCheckpoint();
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());
    storage = fixture.restartAfterPowerLoss();
    for (int i = 0; i < 200; i++) {
      fixture.appendBlock(2, blocks, 1000);
    }
    fixture.scheduler.runFor(10 * SECOND_NANOS);
    assertThat(storage.getUnsyncedBytes()).isPositive();
    storage.deleteStream(1);
    fixture.syncWrites();
    assertThat(fixture.fatalErrors).isEmpty();
    assertThat(fixture.restartAfterPowerLoss().getRecoveredStreams()).hasSize(1);
    fixture.assertStreamEquals(2, blocks);
  }

  @Test
  void reserveKeepsStateLogsWritableAfterAnotherProgramFillsTheDisk() {
    fixture.disk.setCapacityBytes(1 << 20);
    List<Block> blocks = fixture.writeStream(1, 100, 1000);
    fixture.scheduler.runFor(20 * SECOND_NANOS);
    List<String> reserveNames = fixture.listFiles("reserve-.*");
    for (int restartCount = 0; restartCount < 5; restartCount++) {
      // The second round also takes the spare log segments that the first one has freed.
      for (int round = 0; round < 2; round++) {
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());
        fixture.scheduler.runFor(2 * SECOND_NANOS);
      }
      storage = fixture.restartAfterPowerLoss();
      assertThat(storage.getDiskSpace()).isEqualTo(DiskSpace.EXHAUSTED);
      StateLog log = storage.openStateLog("raft-1", fixture.controlLoop);
      assertThat(log.takeRecoveredEntries()).hasSize(restartCount);
      fixture.waitForCallback(onDurable -> log.append(new byte[500], onDurable));
      fixture.waitForCheckpoint();
    }
    fixture.assertStreamEquals(1, blocks);

    fixture.disk.setCapacityBytes(1 << 20);
    fixture.scheduler.runFor(20 * SECOND_NANOS);
    assertThat(storage.getDiskSpace()).isEqualTo(DiskSpace.SUFFICIENT);
    assertThat(fixture.listFiles("reserve-.*")).hasSameSizeAs(reserveNames);
  }

  @Test
  void reserveSurvivesPowerLoss() {
    for (long seed = 1; seed <= 10; seed++) {
      StorageFixture other = new StorageFixture(seed);
      other.disk.setCapacityBytes(1 << 20);
      other.restart();
      other.scheduler.runFor(20 * SECOND_NANOS);
      List<String> reserveNames = other.listFiles("reserve-.*");

      other.disk.losePower();

      assertThat(other.listFiles("reserve-.*")).isNotEmpty().isEqualTo(reserveNames);
    }
  }

  @Test
  void catalogIsCompacted() {
    for (long streamId = 0; streamId < 500; streamId++) {
      fixture.writeStream(streamId, 1, 5000);
      fixture.scheduler.runFor(20 * MILLISECOND_NANOS);
      storage.deleteStream(streamId - 1);
    }
    fixture.waitForCheckpoint();
    assertThat(fixture.listFiles("catalog-.*"))
        .singleElement()
        .satisfies(name -> assertThat(fixture.disk.getFileSizeBytes(name)).isLessThan(4096));
    assertThat(fixture.restartAfterPowerLoss().getRecoveredStreams())
        .extracting(RecoveredStream::streamId)
        .containsExactly(499L);
  }

  @Test
  void releasedStreamIsUnloadedOnlyOnceItsWritesAreCheckpointed() {
    List<Block> blocks = fixture.writeStream(1, 3, 10);
    fixture.waitForCheckpoint();
    List<Runnable> writes =
        List.of(
            () -> storage.putStreamMetadata(1, new byte[] {7, 8}, /* sharedBytes= */ 1),
            () -> fixture.appendBlock(1, blocks, 10));
    for (Runnable write : writes) {
      fixture.disk.setHung(true);
      write.run();
      RecoveredStream expected = storage.findStream(1);
      storage.releaseStream(1);
      fixture.scheduler.runFor(3 * SECOND_NANOS);
      assertThat(storage.findStream(1)).isEqualTo(expected);
      fixture.disk.setHung(false);
      fixture.waitForCheckpoint();
      assertThat(storage.readCached(1, blocks.getLast().getPreviousPosition(), Long.MAX_VALUE, 1))
          .isNull();
      assertThat(storage.findStream(1)).isEqualTo(expected);
      fixture.assertStreamEquals(1, blocks);
    }
  }

  @Test
  void refusesInvalidArguments() {
    assertThatThrownBy(() -> fixture.appendBlock(1, new ArrayList<>(), 10))
        .hasMessageContaining("does not exist");
    fixture.writeStream(1, 1, 10);
    assertThatThrownBy(() -> fixture.appendBlock(1, new ArrayList<>(), 10))
        .hasMessageContaining("which ends at");
    assertThatThrownBy(() -> storage.openStateLog("Raft_1", fixture.controlLoop))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> StorageConfig.createDefault().withTailCacheBytes(1))
        .hasMessageContaining("tailCacheBytes");
  }

  private void restartWithScale(int scale) {
    fixture.config = StorageConfig.createForSimulation(scale);
    storage = fixture.restart();
  }
}
