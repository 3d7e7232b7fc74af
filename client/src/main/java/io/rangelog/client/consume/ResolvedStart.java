package io.rangelog.client.consume;

import io.rangelog.client.Cursor;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import org.jspecify.annotations.Nullable;

/**
 * The fixed bounds of a consumer.
 *
 * @param endPositions null to read forever; otherwise at or above the cursor, over the same keys
 * @param positionsOnly whether each delivery has only its first record, without key and value. That
 *     record may lie above the end position map.
 * @param stopsAtFork whether another timeline ends the consumer with {@link
 *     TimelineForkedException}, instead of rebasing it
 */
public record ResolvedStart(
    String topicName,
    TopicCursor cursor,
    @Nullable IntervalMap<Long> endPositions,
    boolean positionsOnly,
    boolean stopsAtFork) {
  public ResolvedStart(
      String topicName, TopicCursor cursor, @Nullable IntervalMap<Long> endPositions) {
    this(topicName, cursor, endPositions, /* positionsOnly= */ false, /* stopsAtFork= */ false);
  }

  ResolvedStart withPositions(IntervalMap<Long> positionMap) {
    return new ResolvedStart(
        topicName, cursor.withPositions(positionMap), endPositions, positionsOnly, stopsAtFork);
  }

  ResolvedStart rebaseOnto(Timeline timeline) {
    return new ResolvedStart(
        topicName,
        cursor.rebaseOnto(timeline),
        endPositions == null ? null : cursor.withPositions(endPositions).rebaseEndOnto(timeline),
        positionsOnly,
        stopsAtFork);
  }

  public @Nullable Cursor getEndCursor() {
    return endPositions == null ? null : CursorHistory.toCursor(cursor.withPositions(endPositions));
  }

  public Cursor toCursor() {
    return CursorHistory.toCursor(cursor);
  }
}
