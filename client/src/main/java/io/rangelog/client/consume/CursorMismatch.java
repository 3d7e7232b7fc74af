package io.rangelog.client.consume;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.Routes;

/** The errors for a cursor whose topic ID is not that of the topic. */
final class CursorMismatch {
  private CursorMismatch() {}

  /**
   * Creates the error for {@code cursor}.
   *
   * @param subject names the cursor in the message
   * @param routes of the topic {@code topicName}. Only its ID and predecessors are read.
   */
  static RangelogException createException(
      String subject, TopicCursor cursor, String topicName, Routes routes) {
    if (cursor.topicNameHash() != TopicCursor.hashTopicName(topicName)) {
      return new RangelogException(
          ErrorCode.CURSOR_WRONG_TOPIC,
          "%s belongs to a topic other than '%s'".formatted(subject, topicName));
    }
    boolean isDeleted = routes.getPredecessors().getTopicIdsList().contains(cursor.topicId());
    boolean isForeign = routes.hasPredecessors() && !isDeleted;
    String origin =
        isDeleted
            ? "an earlier"
            : isForeign ? "another cluster's" : "another cluster's or an earlier";
    return new RangelogException(
        isForeign ? ErrorCode.CURSOR_WRONG_TOPIC : ErrorCode.CURSOR_TOPIC_DELETED,
        "%s belongs to %s topic named '%s': its topic ID is %016x, expected %016x"
            .formatted(subject, origin, topicName, cursor.topicId(), routes.getTopicId()));
  }
}
