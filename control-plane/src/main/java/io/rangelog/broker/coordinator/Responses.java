package io.rangelog.broker.coordinator;

import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.StatusCode;
import org.jspecify.annotations.Nullable;

/** What the request handlers share: topic lookup and failure responses. */
public final class Responses {
  private Responses() {}

  public static @Nullable Topic findTopic(ShardMetadata metadata, ControlRequest request) {
    return request.hasTopicName()
        ? metadata.findTopic(request.getTopicName())
        : metadata.findTopic(request.getTopicId());
  }

  public static ControlResponse createFailure(StatusCode code, String message) {
    return ControlResponse.newBuilder()
        .setFailure(Failure.newBuilder().setCode(code).setMessage(message))
        .build();
  }

  public static ControlResponse createTopicNotFound(ControlRequest request) {
    return createFailure(
        StatusCode.TOPIC_NOT_FOUND,
        request.hasTopicName()
            ? "topic '%s' does not exist".formatted(request.getTopicName())
            : "topic with ID %016x does not exist".formatted(request.getTopicId()));
  }
}
