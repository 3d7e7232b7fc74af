package io.rangelog.broker.security;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.ProducerId;

/** The rights of one data connection. */
public interface TopicAccess {
  TopicAccess UNRESTRICTED = (_, _) -> true;

  /**
   * Returns whether the client may send {@code type} for a topic that has a stream on this broker.
   * The answer is false, for a moment, while the topic's name is being looked up.
   */
  boolean allowsFrame(FrameType type, long topicId);

  /** Identifies the token's name, or is 0 in a cluster without tokens. */
  default long getOwnerId() {
    return 0;
  }

  /**
   * Counts the response to a lookup, and returns the nanoseconds for which the connection must
   * start no further search. Deliveries are counted by their connection.
   */
  default long chargeConsumeQuota(long topicId, int sizeBytes, long nowNanos) {
    return 0;
  }

  /** Returns the ID under which the records of a client's {@code producerId} are deduplicated. */
  default ProducerId applyNamespace(ProducerId producerId) {
    return producerId;
  }
}
