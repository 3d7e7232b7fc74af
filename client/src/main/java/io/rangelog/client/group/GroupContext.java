package io.rangelog.client.group;

import com.google.protobuf.ByteString;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.PendingCalls;
import io.rangelog.client.consume.MovableConsumer;
import io.rangelog.client.consume.ResolvedStart;
import io.rangelog.client.consume.StartResolver;
import io.rangelog.client.control.ControlClient;
import io.rangelog.client.outbox.OutboxClient;
import io.rangelog.client.produce.BarrierRequester;
import io.rangelog.runtime.EventLoop;
import java.util.function.BiFunction;

/**
 * The parts of a client that groups use.
 *
 * @param consumerFactory starts a plain consumer; any thread may call it
 */
public record GroupContext(
    LoopContext loopContext,
    ControlClient control,
    PendingCalls calls,
    BarrierRequester barriers,
    BiFunction<ResolvedStart, ConsumerOptions, MovableConsumer> consumerFactory,
    OutboxClient client) {
  EventLoop getLoop() {
    return loopContext.loop();
  }

  /**
   * Resolves {@code start} to an encoded cursor of the group's topic, unless it is in the future.
   */
  void resolveCursor(
      GroupId group,
      StartPosition start,
      java.util.function.Consumer<ByteString> onResolved,
      java.util.function.Consumer<RangelogException> onFailure) {
    new StartResolver(
            control,
            barriers,
            group.topic(),
            start,
            ConsumerOptions.createDefault(),
            resolved -> {
              if (resolved.cursor().topicId() == group.topicId()) {
                onResolved.accept(
                    group.encodePositions(
                        resolved.cursor().positions(), resolved.cursor().timeline()));
              } else {
                onFailure.accept(
                    new RangelogException(
                        ErrorCode.TOPIC_NOT_FOUND, "topic '" + group.topic() + "' was deleted"));
              }
            },
            onFailure)
        .resolvePastStart();
  }

  /** Resolves the present end of the key of {@code options}, or of all keys. */
  void resolveEnd(
      String topic,
      ConsumerOptions options,
      java.util.function.Consumer<ResolvedStart> onResolved,
      java.util.function.Consumer<RangelogException> onFailure) {
    new StartResolver(
            control, barriers, topic, StartPosition.latest(), options, onResolved, onFailure)
        .resolveStart();
  }
}
