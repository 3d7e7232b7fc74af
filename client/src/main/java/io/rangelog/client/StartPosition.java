package io.rangelog.client;

import java.time.Instant;
import java.util.Objects;

/**
 * Where a consumer starts. {@link RangelogClient#resolveCursor} turns it into a cursor, which can
 * be split into key slices.
 */
public sealed interface StartPosition {
  /** The oldest retained record of each key. */
  static StartPosition earliest() {
    return new Earliest();
  }

  /** After every record that was acknowledged before the consumer was created. */
  static StartPosition latest() {
    return new Latest();
  }

  /**
   * The records whose append time is {@code time} or later. The consumer fails with {@link
   * ErrorCode#CURSOR_EXPIRED} if retention may have deleted one of them.
   */
  static StartPosition at(Instant time) {
    return new AtTime(time);
  }

  /** Exactly the records after {@code cursor}, in its key slice. */
  static StartPosition after(Cursor cursor) {
    return new AfterCursor(cursor);
  }

  /** See {@link #earliest}. */
  record Earliest() implements StartPosition {}

  /** See {@link #latest}. */
  record Latest() implements StartPosition {}

  /** See {@link #at}. */
  record AtTime(Instant time) implements StartPosition {
    public AtTime {
      Objects.requireNonNull(time, "time");
    }
  }

  /** See {@link #after}. */
  record AfterCursor(Cursor cursor) implements StartPosition {
    public AfterCursor {
      Objects.requireNonNull(cursor, "cursor");
    }
  }
}
