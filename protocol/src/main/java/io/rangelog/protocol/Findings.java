package io.rangelog.protocol;

import io.rangelog.protocol.proto.Health.Finding;

/** Classifies the findings of a health report. */
public final class Findings {
  private Findings() {}

  /** Returns false if the data still serves, with fewer copies than it should have. */
  public static boolean isUnavailable(Finding finding) {
    return switch (finding.getKind()) {
      case KEYS_UNDER_REPLICATED, HISTORY_UNDER_REPLICATED, METADATA_UNDER_REPLICATED -> false;
      case KEYS_UNAVAILABLE,
          HISTORY_UNAVAILABLE,
          METADATA_UNAVAILABLE,
          KIND_UNSPECIFIED,
          UNRECOGNIZED ->
          true;
    };
  }
}
