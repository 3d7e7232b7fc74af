package io.rangelog.client.group;

import com.google.protobuf.ByteString;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.PendingCalls;
import io.rangelog.client.consume.ResolvedStart;
import io.rangelog.client.consume.StartResolver;
import io.rangelog.client.control.ControlClient;
import io.rangelog.client.produce.BarrierRequester;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.runtime.EventLoop;
import java.time.Instant;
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
    BiFunction<ResolvedStart, ConsumerOptions, Consumer> consumerFactory) {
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
    resolveLine(
        group,
        start,
        line -> {
          long position = findMaxPosition(line);
          boolean isChosenByCaller =
              start instanceof StartPosition.AtTime || start instanceof StartPosition.AfterCursor;
          if (!isChosenByCaller || position <= getLoop().getWallClockNanos()) {
            onResolved.accept(group.encodeLine(line));
            return;
          }
          // The brokers' clocks may be ahead of this one, so the end of the topic decides.
          resolveLine(
              group,
              StartPosition.latest(),
              endLine -> {
                if (position <= findMaxPosition(endLine)) {
                  onResolved.accept(group.encodeLine(line));
                } else {
                  onFailure.accept(createFutureStartError(group, position));
                }
              },
              onFailure);
        },
        onFailure);
  }

  private static long findMaxPosition(IntervalMap<Long> line) {
    return line.getEntries().stream().mapToLong(IntervalMap.Entry::value).max().orElse(0);
  }

  private static RangelogException createFutureStartError(GroupId group, long position) {
    return new RangelogException(
        ErrorCode.INVALID_ARGUMENT,
        String.format(
            "%s cannot start at %s, which is in the future: it would skip every record until then",
            group, Instant.ofEpochSecond(0, position).plusNanos(1)));
  }

  private void resolveLine(
      GroupId group,
      StartPosition start,
      java.util.function.Consumer<IntervalMap<Long>> onResolved,
      java.util.function.Consumer<RangelogException> onFailure) {
    resolveStart(
        group.topic(),
        start,
        resolved -> {
          if (resolved.cursor().topicId() == group.topicId()) {
            onResolved.accept(resolved.cursor().positions());
          } else {
            onFailure.accept(
                new RangelogException(
                    ErrorCode.TOPIC_NOT_FOUND, "topic '" + group.topic() + "' was deleted"));
          }
        },
        onFailure);
  }

  void resolveStart(
      String topic,
      StartPosition start,
      java.util.function.Consumer<ResolvedStart> onResolved,
      java.util.function.Consumer<RangelogException> onFailure) {
    new StartResolver(
            control, barriers, topic, start, ConsumerOptions.createDefault(), onResolved, onFailure)
        .resolveStart();
  }
}
