package io.rangelog.client.group;

import com.google.protobuf.ByteString;
import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.consume.TopicOrigins;
import io.rangelog.client.control.CallGuard;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GroupInput;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupResponse;
import io.rangelog.protocol.proto.GroupStatus;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Identifies a group, and converts between its position maps, cursors and messages. */
record GroupId(String topic, long topicId, String name, TopicOrigins origins) {
  GroupId(String topic, long topicId, String name) {
    this(topic, topicId, name, TopicOrigins.UNKNOWN);
  }

  static IntervalMap<Long> decodePositions(ByteString cursor) {
    return cursor.isEmpty()
        ? new IntervalMap<>()
        : CursorCodec.decode(cursor.toByteArray()).positions();
  }

  static IntervalMap<Long> toPositions(Cursor cursor) {
    return decodeCursor(cursor).positions();
  }

  static TopicCursor decodeCursor(Cursor cursor) {
    return CursorCodec.decode(cursor.toBytes());
  }

  ByteString encodePositions(IntervalMap<Long> positionMap, Timeline timeline) {
    return positionMap.isEmpty()
        ? ByteString.EMPTY
        : ByteString.copyFrom(CursorCodec.encode(toTopicCursor(positionMap, timeline)));
  }

  TopicCursor toTopicCursor(IntervalMap<Long> positionMap, Timeline timeline) {
    return new TopicCursor(topicId, TopicCursor.hashTopicName(topic), positionMap, timeline);
  }

  Cursor toCursor(IntervalMap<Long> positionMap, Timeline timeline) {
    return Cursor.parse(CursorCodec.encode(toTopicCursor(positionMap, timeline)));
  }

  GroupInput.Builder describeInput(ByteString cursor) {
    return GroupInput.newBuilder().setTopicName(topic).setTopicId(topicId).setCursor(cursor);
  }

  ControlRequest.Builder createRequest(GroupRequest.Builder body) {
    return ControlRequest.newBuilder()
        .setTopicName(topic)
        .setGroupRequest(body.setTopicId(topicId).setGroupName(name));
  }

  /** Sends a change, and fails unless its status is OK. Used on the loop. */
  CompletableFuture<GroupResponse> sendRequest(
      ControlClient control, @Nullable CallGuard guard, GroupRequest.Builder body) {
    CompletableFuture<GroupResponse> future = new CompletableFuture<>();
    control.sendChange(
        createRequest(body),
        guard,
        response -> {
          if (response.getGroupResponse().getStatus() == GroupStatus.GROUP_STATUS_OK) {
            future.complete(response.getGroupResponse());
          } else {
            future.completeExceptionally(toException(response.getGroupResponse()));
          }
        },
        future::completeExceptionally);
    return future;
  }

  /** Converts a response whose status is not OK. */
  RangelogException toException(GroupResponse response) {
    ErrorCode code =
        switch (response.getStatus()) {
          case GROUP_STATUS_NOT_FOUND -> ErrorCode.GROUP_NOT_FOUND;
          case GROUP_STATUS_NOT_EMPTY -> ErrorCode.GROUP_NOT_EMPTY;
          case GROUP_STATUS_LIMIT_EXCEEDED -> ErrorCode.GROUP_LIMIT_EXCEEDED;
          case GROUP_STATUS_OPTIONS_MISMATCH,
              GROUP_STATUS_ALREADY_COMMITTED,
              GROUP_STATUS_OUTPUT_NOT_BLOCKED ->
              ErrorCode.INVALID_ARGUMENT;
          case GROUP_STATUS_HISTORY_MISMATCH -> ErrorCode.CURSOR_DIVERGED;
          case GROUP_STATUS_OK, GROUP_STATUS_FENCED, UNRECOGNIZED -> ErrorCode.INTERNAL;
        };
    return new RangelogException(code, this + ": " + response.getMessage());
  }

  @Override
  public String toString() {
    return "group '" + name + "' of topic '" + topic + "'";
  }
}
