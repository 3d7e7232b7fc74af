package io.rangelog.client.consume;

import io.rangelog.client.ErrorCode;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.Routes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells from which topic a cursor is, if its topic ID is not the expected one.
 *
 * @param predecessorIds the topics of the same name that are known to be deleted. Null for an
 *     answer of release 0.2, which counts every other topic of that name as deleted.
 */
public record TopicOrigins(@Nullable List<Long> predecessorIds) {
  public static final TopicOrigins UNKNOWN = new TopicOrigins(null);

  public static TopicOrigins fromRoutes(Routes routes) {
    return routes.hasPredecessors()
        ? new TopicOrigins(routes.getPredecessors().getTopicIdsList())
        : UNKNOWN;
  }

  public ErrorCode selectErrorCode(TopicCursor cursor, String topicName) {
    return hasName(cursor, topicName)
            && (predecessorIds == null || predecessorIds.contains(cursor.topicId()))
        ? ErrorCode.CURSOR_TOPIC_DELETED
        : ErrorCode.CURSOR_WRONG_TOPIC;
  }

  public String describeTopic(TopicCursor cursor, String topicName) {
    if (!hasName(cursor, topicName)) {
      return "a topic other than '%s'".formatted(topicName);
    }
    boolean isDeleted = predecessorIds != null && predecessorIds.contains(cursor.topicId());
    return "%s topic named '%s', whose ID is %016x%s"
        .formatted(
            isDeleted ? "an earlier" : "another cluster's",
            topicName,
            cursor.topicId(),
            isDeleted ? "" : ", or to a deleted one that this cluster has no record of");
  }

  private static boolean hasName(TopicCursor cursor, String topicName) {
    return cursor.topicNameHash() == TopicCursor.hashTopicName(topicName);
  }
}
