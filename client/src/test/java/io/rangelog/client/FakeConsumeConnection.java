package io.rangelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.protocol.proto.StreamRoute;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.function.BiConsumer;

/** Pushes committed records within the credit, and redirects at the end of a stream's ownership. */
final class FakeConsumeConnection implements ConnectionHandler {
  private static final long FLUSH_INTERVAL_NANOS = 5_000_000;
  private static final int MAX_BLOCKS_PER_DELIVERY = 50;

  private record Subscription(long streamId, long position) {}

  private final FakeCluster cluster;
  private final int brokerIndex;
  private final EventLoop loop;
  private final Connection connection;
  private final IntervalMap<Subscription> subscriptions = new IntervalMap<>();
  private HeaderFilter filter = HeaderFilter.MATCH_ALL;
  private long creditBytes;
  private long lastHeartbeatNanos;
  private boolean closed;

  FakeConsumeConnection(
      FakeCluster cluster, int brokerIndex, EventLoop loop, Connection connection) {
    this.cluster = cluster;
    this.brokerIndex = brokerIndex;
    this.loop = loop;
    this.connection = connection;
    loop.schedule(FLUSH_INTERVAL_NANOS, this::flushSubscriptions);
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    if (type == FrameType.CREDIT) {
      creditBytes += Messages.parse(Credit.parser(), payload).getSizeBytes();
      return;
    }
    Subscribe request = Messages.parse(Subscribe.parser(), payload);
    filter = HeaderFilter.fromProto(request.getFilter());
    for (IntervalPosition entry : request.getPositionsList()) {
      HashInterval interval = HashInterval.fromProto(entry.getInterval());
      assertThat(subscriptions.getEntries(interval)).as("subscriptions in %s", interval).isEmpty();
      subscriptions.put(interval, new Subscription(request.getStreamId(), entry.getPosition()));
    }
  }

  @Override
  public void onClose(Failure failure) {
    closed = true;
  }

  private void flushSubscriptions() {
    if (closed) {
      return;
    }
    subscriptions.getEntries().forEach(entry -> serveSubscription(entry.interval(), entry.value()));
    if (loop.getMonotonicNanos() - lastHeartbeatNanos >= Limits.CLIENT_HEARTBEAT_INTERVAL_NANOS) {
      lastHeartbeatNanos = loop.getMonotonicNanos();
      connection.send(FrameType.HEARTBEAT, new byte[0]);
    }
    loop.schedule(FLUSH_INTERVAL_NANOS, this::flushSubscriptions);
  }

  private void serveSubscription(HashInterval interval, Subscription subscription) {
    FakeTopic topic = cluster.findTopic(subscription.streamId() >>> 32);
    Redirect.Builder redirect = Redirect.newBuilder().setStreamId(subscription.streamId());
    if (topic == null
        || subscription.position() < topic.floorPosition
        || cluster.fencedBrokerIndexes.contains(brokerIndex)) {
      sendRedirect(interval, redirect);
      return;
    }
    for (IntervalMap.Entry<FakeTopic.Run> entry :
        topic.locateRuns(interval, subscription.position())) {
      StreamRoute route = cluster.createRoute(topic, entry.value().stream());
      if (route.getStreamId() != subscription.streamId()) {
        Redirect.Builder ended = redirect.clone().setOwnershipEnded(true);
        sendRedirect(entry.interval(), cluster.sendsHints ? ended.setSuccessor(route) : ended);
      } else if (creditBytes > 0 && subscription.position() < topic.lastPosition) {
        sendDelivery(topic, entry.interval(), subscription, entry.value().endPosition());
      }
    }
  }

  private void sendDelivery(
      FakeTopic topic, HashInterval interval, Subscription subscription, long endPosition) {
    List<Block> blocks = topic.readBlocks(subscription.position(), MAX_BLOCKS_PER_DELIVERY);
    long readPosition =
        blocks.size() < MAX_BLOCKS_PER_DELIVERY
            ? topic.lastPosition
            : blocks.get(blocks.size() - 1).getLastPosition();
    long throughPosition = Math.min(readPosition, endPosition);
    WireWriter writer = new WireWriter();
    Delivery.write(
        writer, IntervalSet.of(interval), subscription.position(), throughPosition, blocks);
    if (!filter.matchesAll()) {
      writer = filterDelivery(new Delivery(writer.toByteArray()));
    }
    creditBytes -= writer.getSize();
    BiConsumer<Connection, byte[]> sender = topic.deliverySenders.poll();
    if (sender == null) {
      connection.send(FrameType.DELIVERY, writer);
    } else {
      sender.accept(connection, writer.toByteArray());
    }
    subscriptions.put(interval, new Subscription(subscription.streamId(), throughPosition));
  }

  private WireWriter filterDelivery(Delivery delivery) {
    WireWriter slices = new WireWriter();
    int recordCount = 0;
    while (delivery.readRecord()) {
      RecordView record = delivery.getRecord();
      if (filter.matchesRecord(record)) {
        recordCount++;
        slices.writeVarint(delivery.getThroughPosition() - delivery.getPosition()).writeVarint(1);
        slices.writeBytes(record.getArray(), record.getOffset(), record.getLength());
      }
    }
    return new WireWriter()
        .writeBytes(
            Delivery.encodeHeader(
                delivery.getIntervals(), delivery.getThroughPosition(), recordCount))
        .writeBytes(slices.toByteArray());
  }

  private void sendRedirect(HashInterval interval, Redirect.Builder redirect) {
    subscriptions.put(interval, null);
    connection.send(FrameType.REDIRECT, redirect.addIntervals(interval.toProto()).build());
  }
}
