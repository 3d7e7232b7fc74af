package io.rangelog.client.consume;

import io.rangelog.client.Cursor;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import org.jspecify.annotations.Nullable;

/**
 * The fixed bounds of a consumer.
 *
 * @param endLine null to read forever; otherwise at or above the cursor, over the same keys
 * @param positionsOnly whether each delivery has only its first record, without key and value. That
 *     record may lie above the end line.
 * @param stopsAtFork whether another timeline ends the consumer with {@link
 *     TimelineForkedException}, instead of rebasing it
 */
public record ResolvedStart(
    String topicName,
    TopicCursor cursor,
    @Nullable IntervalMap<Long> endLine,
    boolean positionsOnly,
    boolean stopsAtFork) {
  public ResolvedStart(String topicName, TopicCursor cursor, @Nullable IntervalMap<Long> endLine) {
    this(topicName, cursor, endLine, /* positionsOnly= */ false, /* stopsAtFork= */ false);
  }

  ResolvedStart withPositions(IntervalMap<Long> line) {
    return new ResolvedStart(
        topicName, cursor.withPositions(line), endLine, positionsOnly, stopsAtFork);
  }

  ResolvedStart rebaseOnto(Timeline timeline) {
    return new ResolvedStart(
        topicName,
        cursor.rebaseOnto(timeline),
        endLine == null ? null : cursor.withPositions(endLine).rebaseOnto(timeline).positions(),
        positionsOnly,
        stopsAtFork);
  }

  public @Nullable Cursor getEndCursor() {
    return endLine == null ? null : CursorHistory.toCursor(cursor.withPositions(endLine));
  }

  public Cursor toCursor() {
    return CursorHistory.toCursor(cursor);
  }
}
