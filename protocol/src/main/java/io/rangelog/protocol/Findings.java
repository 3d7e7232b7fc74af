package io.rangelog.protocol;

import io.rangelog.protocol.proto.Health.Finding;

/** Classifies the findings of a health report. */
public final class Findings {
  private Findings() {}

  /** Returns false if the data still serves, with fewer copies or less space than it needs. */
  public static boolean isUnavailable(Finding finding) {
    return switch (finding.getKind()) {
      case KEYS_UNDER_REPLICATED, HISTORY_UNDER_REPLICATED, METADATA_UNDER_REPLICATED, DISK_LOW ->
          false;
      case KEYS_UNAVAILABLE,
          HISTORY_UNAVAILABLE,
          METADATA_UNAVAILABLE,
          DISK_FULL,
          KIND_UNSPECIFIED,
          UNRECOGNIZED ->
          true;
    };
  }
}
