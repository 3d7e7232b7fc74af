package io.rangelog.protocol;

import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Health.Finding;
import java.util.List;

/** Classifies the findings of a health report. */
public final class Findings {
  private Findings() {}

  /** Returns the commands that end {@code wait} if its disks do not return. */
  public static List<String> listCommands(DiskWait wait) {
    return wait.getBrokerIdsList().stream()
        .map(id -> formatCommand(id, wait.getNeedsDataLoss()))
        .toList();
  }

  public static String formatCommand(int brokerId, boolean needsDataLoss) {
    return "rangelog broker declare-lost "
        + brokerId
        + (needsDataLoss ? " --accept-data-loss" : "");
  }

  /** Returns the rest of a sentence about whatever waits. */
  public static String describeWait(DiskWait wait) {
    return "wait for the disks of the brokers %s. Start them, or if those disks are gone for good or damaged, run: %s"
        .formatted(wait.getBrokerIdsList(), String.join("; ", listCommands(wait)));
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
