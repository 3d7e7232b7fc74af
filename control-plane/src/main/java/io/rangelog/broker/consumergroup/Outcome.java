package io.rangelog.broker.consumergroup;

import io.rangelog.protocol.proto.GroupResponse;
import io.rangelog.protocol.proto.GroupStatus;

/**
 * The result of one change.
 *
 * @param workerId the worker that a successful join has added, otherwise 0
 */
record Outcome(GroupStatus status, String message, long workerId) {
  static final Outcome OK = createJoined(0);
  static final Outcome NOT_FOUND =
      createRefusal(GroupStatus.GROUP_STATUS_NOT_FOUND, "it does not exist");
  static final Outcome FENCED =
      createRefusal(GroupStatus.GROUP_STATUS_FENCED, "the worker was replaced");
  static final Outcome HISTORY_MISMATCH =
      createRefusal(
          GroupStatus.GROUP_STATUS_HISTORY_MISMATCH,
          "a restore or a data loss lies between its cursor and the committed one");

  static Outcome createJoined(long workerId) {
    return new Outcome(GroupStatus.GROUP_STATUS_OK, "", workerId);
  }

  static Outcome createRefusal(GroupStatus status, String message) {
    return new Outcome(status, message, 0);
  }

  static Outcome createLimitExceeded(int limit, String subject) {
    return createRefusal(
        GroupStatus.GROUP_STATUS_LIMIT_EXCEEDED, "the limit is " + limit + " " + subject);
  }

  boolean isOk() {
    return status == GroupStatus.GROUP_STATUS_OK;
  }

  GroupResponse.Builder toResponse() {
    return GroupResponse.newBuilder().setStatus(status).setMessage(message);
  }
}
