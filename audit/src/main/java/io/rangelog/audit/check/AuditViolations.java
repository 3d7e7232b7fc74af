package io.rangelog.audit.check;

import java.io.PrintStream;
import java.util.EnumMap;
import java.util.Map;

/** Counts violations, and prints the first few of each kind. */
public final class AuditViolations {
  private static final int PRINTED_COUNT_PER_KIND = 5;

  /** The checks. Each is described in journal/details/audit-checks.md. */
  public enum Kind {
    LOST,
    DUPLICATED,
    APPENDED_TWICE,
    STORED_AFTER_REFUSAL,
    NEVER_SENT,
    ACKNOWLEDGED_ORDER,
    SEND_ORDER,
    APPEND_TIME_ORDER,
    READERS_DISAGREE,
    GAP,
    REPEAT,
    WRONG_SLICE,
    END_TOO_EARLY,
    END_TOO_LATE,
    GROUP_GAP,
    COMMIT_LOST,
    STALE_COMMIT,
    STALE_POLL,
    ACCESS_GRANTED,
    STALE_SEQUENCE,
    UNEXPECTED_ERROR,
    INCOMPLETE
  }

  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
  private final PrintStream output;

  AuditViolations(PrintStream output) {
    this.output = output;
  }

  void add(Kind kind, Object... evidence) {
    if (counts.merge(kind, 1L, Long::sum) <= PRINTED_COUNT_PER_KIND) {
      output.print("VIOLATION " + kind + ":");
      for (Object item : evidence) {
        output.print(" " + item);
      }
      output.println();
    }
  }

  Map<Kind, Long> getCounts() {
    return counts;
  }
}
