package io.rangelog.protocol;

import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Classifies the findings of a health report. */
public final class Findings {
  public static final String RESTORE_COMMAND = "rangelog cluster restore";
  private static final int REGISTRY_SHARD = -1;

  private Findings() {}

  /** Returns the commands that end {@code wait} if its disks do not return. */
  public static List<String> listCommands(DiskWait wait, List<DiskWait> allWaits) {
    return wait.getBrokerIdsList().stream()
        .flatMap(brokerId -> findCommand(brokerId, allWaits).stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the command that ends all waits for a broker, or none if the broker may be serving in a
   * majority. It needs the flag if any of {@code allWaits} does, since it is otherwise refused.
   */
  public static Optional<String> findCommand(int brokerId, List<DiskWait> allWaits) {
    if (allWaits.stream().anyMatch(DiskWait::getNeedsRestore)) {
      return Optional.of(RESTORE_COMMAND);
    }
    if (allWaits.stream().anyMatch(DiskWait::hasMinority)) {
      return Optional.empty();
    }
    boolean needsDataLoss =
        allWaits.stream()
            .anyMatch(
                wait ->
                    needsDataLoss(wait, brokerId)
                        || wait.getUnprovenBrokerIdsList().contains(brokerId));
    String diskIds =
        allWaits.stream()
            .flatMap(wait -> listDiskIds(wait, brokerId).stream())
            .distinct()
            .map(Long::toHexString)
            .sorted()
            .collect(Collectors.joining(","));
    return Optional.of(
        "rangelog broker declare-lost "
            + brokerId
            + (needsDataLoss ? " --accept-data-loss" : "")
            + (diskIds.isEmpty() ? "" : " --disk " + diskIds));
  }

  public static List<Long> listDiskIds(DiskWait wait, int brokerId) {
    return wait.getDisksList().stream()
        .filter(disk -> disk.getBrokerId() == brokerId)
        .map(DiskWait.Disk::getDiskId)
        .toList();
  }

  /** Returns whether {@code wait} may end in a loss of data if the broker is declared lost. */
  public static boolean needsDataLoss(DiskWait wait, int brokerId) {
    return wait.getNeedsDataLoss()
        && wait.getBrokerIdsList().contains(brokerId)
        && !wait.getLosslessBrokerIdsList().contains(brokerId);
  }

  public static String describeMinority(DiskWait.Minority minority) {
    return ("only %d of %d brokers are reachable from here, so the others may be serving behind a"
            + " partition; check the network, and then see 'A quorum is lost' in the runbook")
        .formatted(minority.getReachableBrokerCount(), minority.getBrokerCount());
  }

  /** Returns the rest of a sentence about whatever waits. */
  public static String describeWait(DiskWait wait) {
    if (wait.getNeedsRestore()) {
      return "run on data directories that were restored, or moved without their state directories."
          + " To continue without what was written after the backup, start all brokers and run: "
          + RESTORE_COMMAND;
    }
    if (wait.hasMinority()) {
      return "wait for the brokers %s: %s"
          .formatted(wait.getBrokerIdsList(), describeMinority(wait.getMinority()));
    }
    return "wait for the disks of the brokers %s. Start them, or if those disks are gone for good or damaged, run: %s"
        .formatted(wait.getBrokerIdsList(), String.join("; ", listCommands(wait, List.of(wait))));
  }

  /** Returns whether any shard refuses something until {@code cluster acknowledge-loss}. */
  public static boolean isLossUnacknowledged(Health health) {
    return health.getShardsList().stream().anyMatch(Health.Shard::getLossUnacknowledged);
  }

  public static boolean isAvailable(Health health) {
    return health.getFindingsList().stream().noneMatch(Findings::isUnavailable);
  }

  /**
   * Returns whether the brokers whose stop {@code health} assumes may stop. They must be drained,
   * because only that makes the report about another stop allow for this one.
   */
  public static boolean isSafeToStop(Health health) {
    return isAvailable(health)
        && health.getShardsList().stream()
            .anyMatch(
                shard ->
                    shard.getShard() == REGISTRY_SHARD
                        && shard.getRoles().getMode() != BrokerMode.ACTIVE);
  }

  /** Returns false if the data still serves, with fewer copies or less space than it needs. */
  public static boolean isUnavailable(Finding finding) {
    return switch (finding.getKind()) {
      case KEYS_UNDER_REPLICATED,
          HISTORY_UNDER_REPLICATED,
          METADATA_UNDER_REPLICATED,
          DISK_LOW,
          DESCRIPTORS_LOW,
          ARCHIVE_FAILING,
          BROKER_IMPAIRED,
          RACK_DOWN,
          COMMITS_SLOW,
          LINK_SATURATED,
          DELIVERY_SATURATED,
          FILE_REFUSED,
          OUTBOX_BLOCKED,
          PRODUCER_IDS_EXHAUSTED ->
          false;
      case KEYS_UNAVAILABLE,
          HISTORY_UNAVAILABLE,
          METADATA_UNAVAILABLE,
          DISK_FULL,
          DELETION_PENDING,
          KIND_UNSPECIFIED,
          UNRECOGNIZED ->
          true;
    };
  }
}
