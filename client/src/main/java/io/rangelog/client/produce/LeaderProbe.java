package io.rangelog.client.produce;

import io.rangelog.client.common.LoopContext;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.BarrierRequest;
import io.rangelog.protocol.proto.BarrierResponse;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import java.util.function.Consumer;

/**
 * Asks one broker for which keys of a topic it can commit now. That needs no metadata and no
 * record. The probe has a short connection of its own, so its failure changes no route and no path.
 */
final class LeaderProbe implements ConnectionHandler {
  /** The probes that a caller may start at once. */
  static final int MAX_BATCH_COUNT = 8;

  private static final long TIMEOUT_NANOS = 2_000_000_000L;

  private final Consumer<IntervalSet> onCommitted;

  private LeaderProbe(Consumer<IntervalSet> onCommitted) {
    this.onCommitted = onCommitted;
  }

  /** Calls {@code onCommitted} once for each working stream of the topic that the broker leads. */
  static void sendProbe(
      LoopContext context, String address, long topicId, Consumer<IntervalSet> onCommitted) {
    // With the client's own ID, the probe would supersede its produce connection.
    Hello hello =
        Hello.newBuilder()
            .setKind(ConnectionKind.CLIENT_PRODUCE)
            .setClientId(context.loop().getRandom().nextLong())
            .build();
    Connection connection =
        context.network().connect(context.loop(), address, hello, new LeaderProbe(onCommitted));
    connection.send(
        FrameType.LEADER_PROBE, BarrierRequest.newBuilder().setTopicId(topicId).build());
    context
        .loop()
        .schedule(TIMEOUT_NANOS + context.network().getMaxUsualHandshakeNanos(), connection::close);
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    if (type == FrameType.BARRIER_RESPONSE) {
      onCommitted.accept(
          IntervalSet.fromProto(
              Messages.parse(BarrierResponse.parser(), payload).getIntervalsList()));
    }
  }

  @Override
  public void onClose(Failure failure) {}
}
