package io.rangelog.client;

import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.TopicCursor;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, opaque mark of what was consumed from one topic, or from a slice of its keys. It
 * stays valid until retention deletes a record after it.
 */
public final class Cursor {
  private final TopicCursor state;

  private Cursor(TopicCursor state) {
    this.state = state;
  }

  /**
   * Parses the result of {@link #encode}, ignoring surrounding whitespace.
   *
   * @throws RangelogException with {@link ErrorCode#CURSOR_DAMAGED}
   */
  public static Cursor parse(String text) {
    String stripped = text.strip();
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(stripped);
    } catch (IllegalArgumentException e) {
      throw new RangelogException(
          ErrorCode.CURSOR_DAMAGED, "cursor text is not URL-safe Base64: " + e.getMessage(), e);
    }
    // The decoder ignores the unused bits of the last character, which the checksum cannot cover.
    if (!encodeText(bytes).equals(stripped)) {
      throw new RangelogException(ErrorCode.CURSOR_DAMAGED, "cursor text has an invalid ending");
    }
    return parse(bytes);
  }

  /**
   * Parses the result of {@link #toBytes}.
   *
   * @throws RangelogException with {@link ErrorCode#CURSOR_DAMAGED}
   */
  public static Cursor parse(byte[] bytes) {
    try {
      return new Cursor(CursorCodec.decode(bytes));
    } catch (MalformedDataException e) {
      throw new RangelogException(ErrorCode.CURSOR_DAMAGED, String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns URL-safe text. */
  public String encode() {
    return encodeText(toBytes());
  }

  public byte[] toBytes() {
    return CursorCodec.encode(state);
  }

  /**
   * Returns cursors for {@code sliceCount} disjoint key slices of nearly equal size, which together
   * cover this cursor's keys. Cursors that cover the same keys are split at the same boundaries.
   */
  public List<Cursor> split(int sliceCount) {
    return state.split(sliceCount).stream().map(Cursor::new).toList();
  }

  /**
   * Returns a cursor over the keys of both cursors that is, for each key, the later of the two.
   *
   * @throws RangelogException with {@link ErrorCode#CURSOR_WRONG_TOPIC} if their topics differ, or
   *     with {@link ErrorCode#INVALID_ARGUMENT} if a restore or an accepted data loss lies between
   *     them
   */
  public Cursor merge(Cursor other) {
    if (state.topicId() == other.state.topicId() && !state.hasComparableTimeline(other.state)) {
      throw new RangelogException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot merge cursors from before and after a restore or data loss: first pass"
              + " each to resolveCursor, or resume from it and take the consumer's cursor");
    }
    try {
      return new Cursor(state.merge(other.state));
    } catch (IllegalArgumentException e) {
      throw new RangelogException(
          ErrorCode.CURSOR_WRONG_TOPIC, "cannot merge cursors: " + e.getMessage(), e);
    }
  }

  /** Returns the latest append time through which all keys of this cursor's slice are consumed. */
  public Instant getConsumedTime() {
    return Instant.ofEpochSecond(0, PositionMaps.findMinPosition(state.positions()));
  }

  /** Returns whether {@code key} is in this cursor's key slice. */
  public boolean containsKey(byte[] key) {
    return state.positions().get(Hashes.hashKey(key)) != null;
  }

  /** Returns whether both cursors have the same key slice, at whatever positions. */
  public boolean hasSameKeys(Cursor other) {
    return state.getIntervals().equals(other.state.getIntervals());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Cursor cursor && state.equals(cursor.state);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(toBytes());
  }

  @Override
  public String toString() {
    return encode();
  }

  private static String encodeText(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
