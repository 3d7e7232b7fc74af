package io.rangelog.broker.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.archive.ExtentWriter;
import io.rangelog.broker.metadata.proto.BackupExtent;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The checks of a backup whose objects hold the extents of many streams. */
class ExtentChecksTest {
  private static final int EXTENTS_PER_OBJECT = 12;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedObjectStore objects =
      new SimulatedObjectStore(scheduler, new SplittableRandom(1));
  private final BackupStore store =
      new BackupStore(
          new ArchiveStore(objects.createQueue(), _ -> objects)
              .selectSource(RestoreFromArchive.newBuilder().setSourceClusterId(1).build()),
          scheduler.createProcess("broker").createLoop("backup"),
          /* shard= */ 0,
          /* objectBytes= */ 1 << 20);
  private final List<BackupExtent> extents = new ArrayList<>();

  ExtentChecksTest() {
    objects.putObject(ClusterIds.formatId(1) + "/brokers/0", new byte[1]);
  }

  @Test
  void restoreReadsEachObjectOnce() {
    writeObjects(5);
    long earlierRequestCount = objects.getRequestCount();
    ExtentChecks checks = new ExtentChecks();

    assertThat(runTask(() -> checks.findDamage(store, extents.stream())).resultNow()).isEmpty();
    assertThat(runTask(() -> checks.findDamage(store, extents.stream())).resultNow()).isEmpty();

    assertThat(objects.getRequestCount() - earlierRequestCount).isEqualTo(5);
  }

  /** Each shard alone would read eight objects of 1 MiB at once. */
  @Test
  void shardsOfOneBrokerShareABudget() {
    ExtentWriter writer = new ExtentWriter(store, /* series= */ 1);
    byte[] content = new byte[1 << 19];
    new SplittableRandom(1).nextBytes(content);
    for (int index = 0; index < 16; index++) {
      extents.add(runTask(() -> writer.addExtent(content)).resultNow());
    }
    long earlierRequestCount = objects.getRequestCount();

    List<CompletableFuture<Map<BackupExtent, String>>> results =
        IntStream.range(0, 16)
            .mapToObj(_ -> new ExtentChecks().findDamage(store, extents.stream()))
            .toList();

    assertThat(objects.getRequestCount() - earlierRequestCount).isBetween(1L, 16L);
    scheduler.runFor(Duration.ofSeconds(10).toNanos());
    assertThat(results).allMatch(result -> result.resultNow().isEmpty());
  }

  @Test
  void damagedExtentDoesNotFailTheOthersOfItsObject() {
    writeObjects(1);
    damageExtent(extents.getLast());
    ExtentChecks checks = new ExtentChecks();

    Map<BackupExtent, String> errors =
        runTask(() -> checks.findDamage(store, extents.stream())).resultNow();
    assertThat(errors).containsOnlyKeys(extents.getLast());
    assertThat(errors.get(extents.getLast())).contains("checksum mismatch");
    assertThat(
            runTask(() -> checks.findDamage(store, extents.stream().limit(extents.size() - 1)))
                .resultNow())
        .isEmpty();
  }

  @Test
  void auditReachesADamagedExtentWhileEachPointAddsObjects() {
    ExtentAudit audit = new ExtentAudit();
    Set<ExtentAudit.ObjectId> lostIds = new HashSet<>();
    for (int pointIndex = 0; pointIndex < 20; pointIndex++) {
      writeObjects(6);
      if (pointIndex == 8) {
        damageExtent(extents.getLast());
      }
      BackupTail.Builder tail = BackupTail.newBuilder();
      extents.forEach(extent -> tail.addPartsBuilder().setExtent(extent));
      lostIds.addAll(
          runTask(
                  () ->
                      audit.findLostObjects(
                          store, RestorePoint.getDefaultInstance(), List.of(tail.build())))
              .resultNow());
    }

    assertThat(lostIds)
        .containsExactly(
            ExtentAudit.ObjectId.fromExtent(extents.get(9 * 6 * EXTENTS_PER_OBJECT - 1)));
  }

  @Test
  void auditYieldsASlowLinkToTheUploads() {
    Runnable round = startAudit();
    objects.setDelayNanos(2_000_000_000L, 2_000_000_001L);

    assertThat(countRequests(round, 24)).isBetween(4L, 12L);
  }

  @Test
  void auditContinuesSoonAfterOneVerySlowSample() {
    Runnable round = startAudit();
    countRequests(round, 1);
    objects.setDelayNanos(25_000_000_000L, 25_000_000_001L);
    countRequests(round, 1);
    objects.setDelayNanos(0, 1);
    countRequests(round, 30);

    assertThat(countRequests(round, 40)).isGreaterThan(20);
  }

  /** Each round takes a second. */
  private long countRequests(Runnable round, int roundCount) {
    long earlierRequestCount = objects.getRequestCount();
    for (int index = 0; index < roundCount; index++) {
      round.run();
    }
    return objects.getRequestCount() - earlierRequestCount;
  }

  /** Runs the first round of an audit of four objects, and returns the action for each next one. */
  private Runnable startAudit() {
    writeObjects(4);
    BackupTail.Builder tail = BackupTail.newBuilder();
    extents.forEach(extent -> tail.addPartsBuilder().setExtent(extent));
    ExtentAudit audit = new ExtentAudit();
    Supplier<CompletableFuture<Set<ExtentAudit.ObjectId>>> round =
        () ->
            audit.findLostObjects(store, RestorePoint.getDefaultInstance(), List.of(tail.build()));
    assertThat(runTask(round)).isCompleted();
    return () -> assertThat(runTask(round)).isCompleted();
  }

  private void writeObjects(int objectCount) {
    ExtentWriter writer = new ExtentWriter(store, /* series= */ 1);
    for (int objectIndex = 0; objectIndex < objectCount; objectIndex++) {
      for (int extentIndex = 0; extentIndex < EXTENTS_PER_OBJECT; extentIndex++) {
        extents.add(writer.addExtent(new byte[100]).resultNow());
      }
      assertThat(runTask(writer::flushObject)).isCompleted();
    }
  }

  private void damageExtent(BackupExtent extent) {
    String suffix = "/data/%016x".formatted(extent.getObjectId());
    objects.damageObject(
        objects.listKeys("").stream().filter(key -> key.endsWith(suffix)).findFirst().orElseThrow(),
        extent.getExtent().getOffsetBytes());
  }

  private <T> CompletableFuture<T> runTask(Supplier<CompletableFuture<T>> task) {
    CompletableFuture<T> result = task.get();
    scheduler.runFor(Duration.ofSeconds(1).toNanos());
    return result;
  }
}
