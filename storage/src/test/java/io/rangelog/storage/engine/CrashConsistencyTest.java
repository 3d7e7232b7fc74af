package io.rangelog.storage.engine;

import static io.rangelog.storage.engine.StorageFixture.MILLISECOND_NANOS;
import static io.rangelog.storage.engine.StorageFixture.SECOND_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Block;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.Storage;
import io.rangelog.storage.StorageConfig;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Seeded runs against {@link StorageModel}. Select seeds with -DfirstSeed and -DseedCount. */
final class CrashConsistencyTest {
  private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("seedCount", 300);
  private static final int RECENT_BIT_COUNT = 8000;
  private static final int[] WRITE_THROUGH_SIZES = {1, 128, 512, Integer.MAX_VALUE};

  @Test
  void recoversEveryDurableWriteAfterAnyFault() {
    runSeeds(CrashConsistencyTest::runFaults);
  }

  @Test
  void neverAcceptsFlippedBitSilently() {
    runSeeds(seed -> runBitFlip(seed, /* writesThrough= */ true, CrashConsistencyTest::flipAnyBit));
  }

  @Test
  void flippedBitInDataFileWithoutWriteThroughChangesNoRecoveredState() {
    runSeeds(
        seed -> runBitFlip(seed, /* writesThrough= */ false, CrashConsistencyTest::flipAnyBit));
  }

  @Test
  void flippedBitInLatestExtentsLosesNothingSilently() {
    runSeeds(
        seed -> runBitFlip(seed, /* writesThrough= */ true, CrashConsistencyTest::flipRecentBit));
  }

  @Test
  void diskGenerationSurvivesFlippedBitOnlyWithEveryDurableGroup() {
    runSeeds(
        seed ->
            runBitFlip(
                seed,
                /* writesThrough= */ true,
                (fixture, _) -> {
                  fixture.disk.crashProcess();
                  return fixture.disk.flipRandomBurst();
                }));
  }

  @Test
  void flippedBitInEachLogAndEntryFileChangesNothing() {
    runSeeds(
        seed -> {
          StorageFixture fixture = new StorageFixture(seed);
          StorageModel model = new StorageModel(fixture);
          long incarnation = fixture.restart().getDiskGeneration().getIncarnation();
          runOperations(fixture, model);
          model.waitUntilDurable();
          fixture.disk.crashProcess();
          for (String name : fixture.listFiles("(?!stream-).*")) {
            long sizeBits = fixture.disk.getFileSizeBytes(name) * Byte.SIZE;
            if (sizeBits > 0) {
              fixture.disk.flipBit(name, fixture.random.nextLong(sizeBits));
            }
          }
          assertThat(fixture.restart().getDiskGeneration().containsIncarnation(incarnation))
              .isTrue();
          model.checkRecoveredState();
          model.checkAllBlocks();
        });
  }

  private static void runSeeds(LongConsumer scenario) {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      try {
        scenario.accept(seed);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("replay with -DfirstSeed=" + seed + " -DseedCount=1: " + e, e);
      }
    }
  }

  private static void runFaults(long seed) {
    StorageFixture fixture = new StorageFixture(seed);
    StorageModel model = new StorageModel(fixture);
    restartThroughFailures(fixture);
    long diskId = fixture.storage.getDiskId();
    for (int round = 0; round < 8; round++) {
      fixture.disk.setSyncDelayNanos(fixture.random.nextInt(3) * 2L * MILLISECOND_NANOS);
      runOperations(fixture, model);
      injectFault(fixture, model);
      long incarnation = fixture.storage.getDiskGeneration().getIncarnation();
      boolean rebooted = fixture.random.nextInt(3) > 0;
      if (rebooted) {
        fixture.disk.losePower();
      }
      rebooted |= restartThroughFailures(fixture);
      assertThat(fixture.storage.getDiskGeneration().containsIncarnation(incarnation))
          .isEqualTo(!rebooted);
      assertThat(fixture.storage.getDiskGeneration().isRolledBack()).isFalse();
      assertThat(fixture.storage.getDiskId()).isEqualTo(diskId);
      model.checkRecoveredState();
      if (fixture.random.nextBoolean()) {
        model.checkAllBlocks();
      }
      fixture.disk.setCapacityBytes(Long.MAX_VALUE);
    }
    model.waitUntilDurable();
    model.checkAllBlocks();
    assertThat(fixture.storage.getUnsyncedBytes()).isZero();
    assertThat(fixture.storage.getWriteDelayNanos()).isZero();
    model.getStreams().keySet().forEach(fixture.storage::deleteStream);
    fixture.waitForCheckpoint();
    assertThat(fixture.listFiles("stream-.*")).isEmpty();
    assertThat(fixture.listFiles("state-incarnation-.*")).hasSize(1);
    assertThat(fixture.listFiles("(state|catalog)-(?!incarnation).*")).hasSizeLessThanOrEqualTo(4);
  }

  private static void runOperations(StorageFixture fixture, StorageModel model) {
    RandomGenerator random = fixture.random;
    long maxGapNanos = 10_000L << random.nextInt(9);
    for (int count = random.nextInt(1 << random.nextInt(1, 10)); count > 0; count--) {
      model.applyRandomOperation();
      fixture.scheduler.runFor(random.nextLong(maxGapNanos));
    }
  }

  private static void injectFault(StorageFixture fixture, StorageModel model) {
    RandomGenerator random = fixture.random;
    switch (random.nextInt(8)) {
      case 0 -> fixture.disk.failWriteAfter(random.nextInt(20));
      case 1 -> fixture.disk.failSyncAfter(random.nextInt(10));
      case 2 -> fixture.disk.setHung(true);
      case 3 -> fixture.waitForCheckpoint();
      case 4 -> {
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + random.nextInt(5000));
        runOperations(fixture, model);
        model.allowEarlyDeletion();
        fixture.scheduler.runFor(random.nextLong(10 * SECOND_NANOS));
        if (random.nextBoolean()) {
          fixture.disk.setCapacityBytes(Long.MAX_VALUE);
          model.waitUntilDurable();
        }
      }
      default -> {}
    }
    runOperations(fixture, model);
    fixture.disk.setHung(false);
  }

  /**
   * Restarts with a random configuration. Recovery itself may fail and lose power.
   *
   * @return whether power was lost
   */
  private static boolean restartThroughFailures(StorageFixture fixture) {
    boolean rebooted = false;
    RandomGenerator random = fixture.random;
    while (true) {
      fixture.config =
          StorageConfig.createForSimulation(1 << random.nextInt(3))
              .withWriteThrough(
                  WRITE_THROUGH_SIZES[random.nextInt(WRITE_THROUGH_SIZES.length)],
                  random.nextInt(3) == 0 ? 33 : 0);
      fixture.disk.failWriteAfter(random.nextInt(4) == 0 ? random.nextInt(10) : -1);
      fixture.disk.failSyncAfter(random.nextInt(4) == 0 ? random.nextInt(6) : -1);
      try {
        fixture.restart();
        fixture.disk.failWriteAfter(-1);
        fixture.disk.failSyncAfter(-1);
        return rebooted;
      } catch (UncheckedIOException e) {
        assertThat(e.getMessage()).containsAnyOf("injected", "no space");
        fixture.disk.setCapacityBytes(Long.MAX_VALUE);
        if (random.nextBoolean()) {
          fixture.disk.losePower();
          rebooted = true;
        }
      }
    }
  }

  private static void runBitFlip(
      long seed, boolean writesThrough, BiFunction<StorageFixture, StorageModel, String> flipBit) {
    StorageFixture fixture = new StorageFixture(seed);
    if (!writesThrough) {
      fixture.config = fixture.config.withWriteThrough(Integer.MAX_VALUE, 0);
    }
    StorageModel model = new StorageModel(fixture);
    fixture.restart();
    runOperations(fixture, model);
    runOperations(fixture, model);
    model.waitUntilDurable();
    long incarnation = fixture.storage.getDiskGeneration().getIncarnation();
    String flippedName = flipBit.apply(fixture, model);
    restartThroughFailures(fixture);
    Storage storage = fixture.storage;
    // Only a salvage starts the log again. An interrupted start-up may have done it.
    if (storage.getSyncCounter() == 0
        && storage.getRecoveredStreams().stream().allMatch(RecoveredStream::damaged)) {
      assertThat(flippedName).doesNotStartWith("stream-");
      assertThat(storage.getDiskGeneration().containsIncarnation(incarnation)).isFalse();
      checkSalvagedState(fixture, model);
    } else if (storage.getSyncCounter() < model.getObservedSyncCounter()) {
      // Indistinguishable from a torn write, so only the new disk generation reveals it.
      assertThat(flippedName).matches(writesThrough ? "wal-.*|.*\\.data" : "wal-.*");
      // At most the two groups that were in flight together lack a later frame's proof.
      assertThat(storage.getSyncCounter())
          .isGreaterThanOrEqualTo(model.getObservedSyncCounter() - 2);
      assertThat(storage.getDiskGeneration().containsIncarnation(incarnation)).isFalse();
      model.allowRollback();
      model.checkRecoveredState();
      model.checkAllBlocks();
    } else if (flippedName.endsWith(".data")) {
      long flippedId = HexFormat.fromHexDigitsToLong(flippedName.split("-", -1)[1]);
      model.getStreams().forEach((id, stream) -> checkPrefix(fixture, id, stream.blocks()));
      if (writesThrough) {
        model.allowDamage(flippedId);
      }
      model.checkRecoveredState();
      model.getStreams().entrySet().stream()
          .filter(entry -> entry.getKey() != flippedId)
          .forEach(entry -> fixture.assertStreamEquals(entry.getKey(), entry.getValue().blocks()));
    } else {
      model.checkRecoveredState();
      model.checkAllBlocks();
    }
  }

  /** Returns the name of the damaged file. */
  private static String flipAnyBit(StorageFixture fixture, StorageModel model) {
    fixture.disk.losePower();
    return fixture.disk.flipRandomBurst();
  }

  /** A uniformly drawn bit is almost never in an extent of the last groups, so this selects one. */
  private static String flipRecentBit(StorageFixture fixture, StorageModel model) {
    RandomGenerator random = fixture.random;
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      model.commitBlocks();
    }
    fixture.disk.losePower();
    List<String> names =
        fixture.listFiles(".*\\.data").stream()
            .filter(name -> fixture.disk.getFileSizeBytes(name) > 0)
            .toList();
    if (names.isEmpty()) {
      return fixture.disk.flipRandomBurst();
    }
    String name = names.get(random.nextInt(names.size()));
    long sizeBits = (long) fixture.disk.getFileSizeBytes(name) * Byte.SIZE;
    fixture.disk.flipBurst(
        name, random.nextLong(Math.max(0, sizeBits - RECENT_BIT_COUNT), sizeBits));
    return name;
  }

  private static void checkSalvagedState(StorageFixture fixture, StorageModel model) {
    model.checkSalvagedStateLogs();
    for (RecoveredStream stream : fixture.storage.getRecoveredStreams()) {
      assertThat(stream.damaged()).isTrue();
      model.checkSalvagedStream(stream);
    }
  }

  private static void checkPrefix(StorageFixture fixture, long streamId, List<Block> expected) {
    List<ByteString> actual = TestBlocks.copyBytes(fixture.readStream(streamId));
    assertThat(actual).isEqualTo(TestBlocks.copyBytes(expected.subList(0, actual.size())));
  }
}
