package io.rangelog.protocol;

import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Health.Finding;
import java.util.List;

/** Classifies the findings of a health report. */
public final class Findings {
  public static final String RESTORE_COMMAND = "rangelog cluster restore";

  private Findings() {}

  /**
   * Returns the commands that end {@code wait} if its disks do not return. The command for a broker
   * needs the flag if any of {@code allWaits} does, since it is otherwise refused.
   */
  public static List<String> listCommands(DiskWait wait, List<DiskWait> allWaits) {
    if (wait.getNeedsRestore()) {
      return List.of(RESTORE_COMMAND);
    }
    return wait.getBrokerIdsList().stream()
        .map(id -> formatCommand(id, allWaits.stream().anyMatch(each -> needsDataLoss(each, id))))
        .toList();
  }

  /** Returns whether {@code wait} may end in a loss of data if the broker is declared lost. */
  public static boolean needsDataLoss(DiskWait wait, int brokerId) {
    return wait.getNeedsDataLoss()
        && wait.getBrokerIdsList().contains(brokerId)
        && !wait.getLosslessBrokerIdsList().contains(brokerId);
  }

  public static String formatCommand(int brokerId, boolean needsDataLoss) {
    return "rangelog broker declare-lost "
        + brokerId
        + (needsDataLoss ? " --accept-data-loss" : "");
  }

  /** Returns the rest of a sentence about whatever waits. */
  public static String describeWait(DiskWait wait) {
    if (wait.getNeedsRestore()) {
      return "run on data directories that were restored, or moved without their state directories."
          + " To continue without what was written after the backup, start all brokers and run: "
          + RESTORE_COMMAND;
    }
    return "wait for the disks of the brokers %s. Start them, or if those disks are gone for good or damaged, run: %s"
        .formatted(wait.getBrokerIdsList(), String.join("; ", listCommands(wait, List.of(wait))));
  }

  /** Returns false if the data still serves, with fewer copies or less space than it needs. */
  public static boolean isUnavailable(Finding finding) {
    return switch (finding.getKind()) {
      case KEYS_UNDER_REPLICATED,
          HISTORY_UNDER_REPLICATED,
          METADATA_UNDER_REPLICATED,
          DISK_LOW,
          DESCRIPTORS_LOW,
          BROKER_IMPAIRED,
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
