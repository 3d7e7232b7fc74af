package io.rangelog.client.group;

import com.google.protobuf.ByteString;
import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.consume.TopicOrigins;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupResponse;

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

  ControlRequest.Builder createRequest(GroupRequest.Builder body) {
    return ControlRequest.newBuilder()
        .setTopicName(topic)
        .setGroupRequest(body.setTopicId(topicId).setGroupName(name));
  }

  /** Converts a response whose status is not OK. */
  RangelogException toException(GroupResponse response) {
    ErrorCode code =
        switch (response.getStatus()) {
          case GROUP_STATUS_NOT_FOUND -> ErrorCode.GROUP_NOT_FOUND;
          case GROUP_STATUS_NOT_EMPTY -> ErrorCode.GROUP_NOT_EMPTY;
          case GROUP_STATUS_LIMIT_EXCEEDED -> ErrorCode.GROUP_LIMIT_EXCEEDED;
          case GROUP_STATUS_OPTIONS_MISMATCH, GROUP_STATUS_ALREADY_COMMITTED ->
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
