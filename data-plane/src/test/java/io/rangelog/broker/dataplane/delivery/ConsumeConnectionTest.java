package io.rangelog.broker.dataplane.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.SharedBuffer;
import io.rangelog.simulated.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConsumeConnectionTest {
  private static final int DELIVERY_BYTES = 1024;

  private record SentFrame(FrameType type, SharedBuffer body, List<Long> throughPositions) {}

  /** A session whose client has granted {@code creditBytes}. */
  private final class Session implements Connection {
    private final List<SentFrame> frames = new ArrayList<>();
    private final ConsumeConnection consumer;
    private long chargedBytes;

    Session(long creditBytes) {
      consumer =
          new ConsumeConnection(
              null,
              new ConsumeSocket(scheduler, meter, new DeliveryCounters(), /* isRelayed= */ false),
              this,
              batcher,
              DeliveryCodec.ZSTD);
      consumer.onFrame(
          FrameType.CREDIT, Credit.newBuilder().setSizeBytes(creditBytes).build().toByteArray());
    }

    void sendDelivery(DeliveryFrame frame, long topicId) {
      frame.body().retain();
      consumer.sendDelivery(frame, batcher.getOrCreateTopic(topicId));
    }

    @Override
    public void sendShared(FrameType type, byte[] header, SharedBuffer body) {
      ByteBuffer payload = ByteBuffer.allocate(header.length + body.getSizeBytes());
      List<Delivery> deliveries =
          Delivery.readFrame(type, payload.put(header).put(body.createView()).array());
      frames.add(
          new SentFrame(
              type, body, deliveries.stream().map(Delivery::getThroughPosition).toList()));
    }

    @Override
    public void send(FrameType type, byte[] array, int offset, int length) {
      frames.add(new SentFrame(type, new SharedBuffer(ByteBuffer.wrap(array)), List.of()));
    }

    @Override
    public long chargeQuota(int sizeBytes) {
      chargedBytes += sizeBytes;
      return quotaPauseNanos;
    }

    @Override
    public int getWireVersion() {
      return WireVersion.CURRENT;
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReadEnabled(boolean enabled) {}

    @Override
    public void close() {}
  }

  private final Scheduler simulation = new Scheduler(1);
  private final EventLoop loop = simulation.createProcess("broker").createLoop("delivery");
  private final TaskMeter meter = new TaskMeter(loop);
  private final CatchUpScheduler scheduler = new CatchUpScheduler(loop, meter, () -> {});
  private final DeliveryBatcher batcher =
      new DeliveryBatcher(
          loop,
          new DeliveryEncoder(loop),
          (_, callback) -> callback.accept(Optional.of(TopicSettings.getDefaultInstance())));
  private long quotaPauseNanos;

  @BeforeEach
  void loadSettings() {
    batcher.getOrCreateTopic(1).addDelivery(1 << 20);
    batcher.getOrCreateTopic(2).addDelivery(1 << 20);
    simulation.runFor(1_000_000);
  }

  @Test
  void subscriptionResumesIfADeliveryEndsTheQuotaPause() {
    Session session = new Session(10 * DELIVERY_BYTES);
    ConsumeConnection consumer = session.consumer;
    quotaPauseNanos = Duration.ofSeconds(1).toNanos();
    session.sendDelivery(createFrame(1), 1);
    assertThat(consumer.requestCredit(new Subscription(null, consumer, IntervalSet.ALL, 0)))
        .isFalse();

    quotaPauseNanos = 0;
    session.sendDelivery(createFrame(2), 1);
    consumer.onTick();

    assertThat(scheduler.hasBacklog()).isTrue();
  }

  @Test
  void sessionsWithEqualDeliveriesShareOneFrameAndPayForItsFullSize() {
    List<DeliveryFrame> frames = List.of(createFrame(1), createFrame(2), createFrame(3));
    List<Session> sessions = List.of(new Session(1 << 20), new Session(1 << 20));

    frames.forEach(frame -> sessions.forEach(session -> session.sendDelivery(frame, 1)));
    simulation.runFor(1_000_000);

    SentFrame sent = sessions.getFirst().frames.getFirst();
    assertThat(sent.type()).isEqualTo(FrameType.DELIVERY_BATCH);
    assertThat(sent.throughPositions()).containsExactly(1L, 2L, 3L);
    for (Session session : sessions) {
      assertThat(session.frames).containsExactly(sent);
      assertThat(session.chargedBytes).isEqualTo(3L * frames.getFirst().getSizeBytes());
    }
  }

  @Test
  void batchEndsAtAnotherTopicAtARedirectAndAtTheEndOfTheCredit() {
    Session session = new Session(5 * DELIVERY_BYTES);

    session.sendDelivery(createFrame(1), 1);
    session.sendDelivery(createFrame(2), 1);
    session.sendDelivery(createFrame(3), 2);
    session.consumer.sendRedirect(IntervalSet.ALL, Redirect.newBuilder());
    LongStream.of(4, 5, 6).forEach(position -> session.sendDelivery(createFrame(position), 2));

    assertThat(session.frames)
        .extracting(SentFrame::type, SentFrame::throughPositions)
        .containsExactly(
            tuple(FrameType.DELIVERY_BATCH, List.of(1L, 2L)),
            tuple(FrameType.DELIVERY_BATCH, List.of(3L)),
            tuple(FrameType.REDIRECT, List.of()),
            tuple(FrameType.DELIVERY_BATCH, List.of(4L, 5L)),
            tuple(FrameType.DELIVERY, List.of(6L)));
  }

  @Test
  void incompressibleBatchIsSentAsItsDeliveriesAndPausesTheAttempts() {
    Session session = new Session(1 << 20);
    List<DeliveryFrame> frames = List.of(createFrame(1), createFrame(2));
    SplittableRandom random = new SplittableRandom(1);
    frames.forEach(frame -> random.nextBytes(frame.body().createView().array()));

    frames.forEach(frame -> session.sendDelivery(frame, 1));
    batcher.sendBatches();

    assertThat(session.frames)
        .extracting(SentFrame::body)
        .containsExactly(frames.get(0).body(), frames.get(1).body());
    assertThat(batcher.getOrCreateTopic(1).isEnabled()).isFalse();
    assertThat(batcher.getOrCreateTopic(2).isEnabled()).isTrue();
  }

  private static DeliveryFrame createFrame(long throughPosition) {
    return new DeliveryFrame(
        Delivery.encodeHeader(IntervalSet.ALL, throughPosition, 1),
        new SharedBuffer(ByteBuffer.allocate(DELIVERY_BYTES)),
        1);
  }
}
