package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.proto.BackupChange;
import io.rangelog.broker.metadata.proto.BackupTime;
import io.rangelog.broker.metadata.proto.Change;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Replicates the time of a shard's latest restore point, so that its age outlasts the term. */
public final class BackupAge {
  private final CoordinatorContext services;
  private final BooleanSupplier mayLackObjects;
  private boolean isTimeOfThisTerm;
  private long minPointNanos = Long.MIN_VALUE;

  /** A point does not count while {@code mayLackObjects}. */
  public BackupAge(CoordinatorContext services, BooleanSupplier mayLackObjects) {
    this.services = services;
    this.mayLackObjects = mayLackObjects;
  }

  /** Returns for how long records may have been acknowledged that no restore point has. */
  public long getAgeNanos() {
    BackupTime time =
        services.metadata().getArchiveLedger().findBackupTime().orElseGet(this::getStartTime);
    long elapsedAgeNanos = services.getElapsedNanos() - time.getElapsedNanos();
    // Elapsed time omits the gaps between terms, and a wall clock can go back.
    long wallClockAgeNanos = services.loop().getWallClockNanos() - time.getWallClockNanos();
    return Math.max(elapsedAgeNanos, isTimeOfThisTerm ? 0 : wallClockAgeNanos);
  }

  /** Returns whether the latest restore point is older than a minute. */
  public boolean isStalled() {
    return getAgeNanos() > TimeUnit.MINUTES.toNanos(1);
  }

  /** A stored point has all records that were acknowledged before {@code time}. */
  void onPointStored(BackupTime time) {
    if (time.getElapsedNanos() >= minPointNanos && !mayLackObjects.getAsBoolean()) {
      proposeChange(BackupChange.newBuilder().setSetBackupTime(time));
    }
  }

  /** A round that has already started may name missing objects, so its point will not count. */
  public void ignoreEarlierPoints() {
    minPointNanos = services.getElapsedNanos();
  }

  /** The stored points name missing objects. */
  public void onPointsLost() {
    ignoreEarlierPoints();
    proposeChange(
        BackupChange.newBuilder()
            .setClearBackupTime(BackupChange.ClearBackupTime.getDefaultInstance()));
  }

  private void proposeChange(BackupChange.Builder change) {
    services
        .proposer()
        .propose(
            Change.newBuilder().setBackup(change),
            () -> isTimeOfThisTerm = change.hasSetBackupTime());
  }

  /** Returns a time before the shard's first record. */
  private BackupTime getStartTime() {
    return BackupTime.newBuilder()
        .setWallClockNanos(
            services.metadata().getTopics().stream()
                .mapToLong(topic -> topic.getSealLog().getStartWallClockNanos())
                .filter(creationNanos -> creationNanos != 0)
                .reduce(services.loop().getWallClockNanos(), Math::min))
        .build();
  }
}
