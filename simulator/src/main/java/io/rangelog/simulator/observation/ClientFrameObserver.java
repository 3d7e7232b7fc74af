package io.rangelog.simulator.observation;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.BarrierRequest;
import io.rangelog.protocol.proto.BarrierResponse;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.runtime.SharedConnection;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.ReadFilter;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterListener.DeliveredRecord;
import io.rangelog.simulator.observation.ClusterListener.Subscription;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows each produce and consume connection from the broker's side, and publishes its answers.
 */
public final class ClientFrameObserver implements FrameObserver {
  private record StreamPosition(long streamId, long position) {}

  private record Barrier(long topicId, long requestedNanos) {}

  private static final class ConnectionState {
    final List<@Nullable SentRecord> recordsBySerialNumber = new ArrayList<>();
    final Map<Long, IntervalMap<StreamPosition>> subscriptionsBySessionId = new HashMap<>();
    final Map<Long, Barrier> barriersByRequestId = new HashMap<>();
    final Map<Long, Set<Long>> streamIdsBySessionId = new HashMap<>();
    final Map<Long, ReadFilter> filtersBySessionId = new HashMap<>();
    long requestSessionId;
    long responseSessionId;

    /** The responses of a leader probe have no position, and no reader depends on them. */
    boolean isLeaderProbe;
  }

  private final ClusterModel model;
  private final ChannelUnpacker channels = new ChannelUnpacker();
  private final Map<Long, ConnectionState> connections = new HashMap<>();

  public ClientFrameObserver(ClusterModel model) {
    this.model = model;
  }

  @Override
  public void onDeliver(Frame frame) {
    switch (frame.type()) {
      case CHANNEL_BATCH -> channels.unpackRequests(frame).forEach(this::onDeliver);
      case PRODUCE -> recordProduce(frame);
      case SESSION_SELECT -> {
        if (frame.fromClient()) {
          getState(frame).requestSessionId = SharedConnection.readSessionId(frame.payload());
        }
      }
      case SUBSCRIBE -> recordSubscribe(frame);
      case LEADER_PROBE -> getState(frame).isLeaderProbe = true;
      case BARRIER_REQUEST -> {
        BarrierRequest request = Messages.parse(BarrierRequest.parser(), frame.payload());
        // Retries share the request ID, and a response may belong to the first of them.
        getState(frame)
            .barriersByRequestId
            .putIfAbsent(
                request.getRequestId(), new Barrier(request.getTopicId(), model.getNowNanos()));
      }
      default -> {}
    }
  }

  @Override
  public void onSend(Frame frame) {
    switch (frame.type()) {
      case CHANNEL_BATCH -> {
        channels.unpackResponses(frame).forEach(this::onSend);
        if (!Hosts.isBrokerHost(frame.getSourceHost())) {
          publishTransmissions(new ChannelBatch(frame.payload()));
        }
      }
      case PRODUCE -> publishTransmissions(new ProduceRequest(frame.payload()));
      case PRODUCE_ACKNOWLEDGEMENT -> publishOutcomes(frame);
      case SESSION_SELECT -> {
        if (!frame.fromClient()) {
          getState(frame).responseSessionId = SharedConnection.readSessionId(frame.payload());
        }
      }
      case DELIVERY, COMPRESSED_DELIVERY, DELIVERY_BATCH ->
          Delivery.readFrame(frame.type(), frame.payload())
              .forEach(delivery -> publishDelivery(frame, delivery));
      case BARRIER_RESPONSE -> publishBarrier(frame);
      case REDIRECT -> {
        Redirect redirect = Messages.parse(Redirect.parser(), frame.payload());
        getSubscriptions(frame).put(IntervalSet.fromProto(redirect.getIntervalsList()), null);
      }
      default -> {}
    }
  }

  @Override
  public void onMalformedFrame(Frame frame, MalformedDataException exception) {
    Violation violation =
        new Violation(
            Property.WELL_FORMED,
            "%s rejected a %s frame from %s: %s",
            frame.getDestinationHost(),
            frame.type(),
            frame.getSourceHost(),
            exception);
    violation.initCause(exception);
    throw violation;
  }

  private ConnectionState getState(Frame frame) {
    return connections.computeIfAbsent(frame.connection().id(), _ -> new ConnectionState());
  }

  private IntervalMap<StreamPosition> getSubscriptions(Frame frame) {
    return getState(frame)
        .subscriptionsBySessionId
        .computeIfAbsent(getSessionId(frame), _ -> new IntervalMap<>());
  }

  private Set<Long> getSubscribedStreamIds(Frame frame) {
    return getState(frame)
        .streamIdsBySessionId
        .computeIfAbsent(getSessionId(frame), _ -> new LinkedHashSet<>());
  }

  private long getSessionId(Frame frame) {
    return frame.fromClient()
        ? getState(frame).requestSessionId
        : getState(frame).responseSessionId;
  }

  private void recordProduce(Frame frame) {
    List<@Nullable SentRecord> records = getState(frame).recordsBySerialNumber;
    ProduceRequest request = new ProduceRequest(frame.payload());
    while (request.hasNextSection()) {
      request.readSection();
      while (request.readRecord()) {
        records.add(model.resolveRecord(request.getRecord()));
      }
    }
  }

  private void publishTransmissions(ChannelBatch batch) {
    while (batch.readFrame()) {
      if (batch.getType() == FrameType.PRODUCE) {
        publishTransmissions(new ProduceRequest(batch.copyPayload()));
      }
    }
  }

  private void publishTransmissions(ProduceRequest request) {
    while (request.hasNextSection()) {
      boolean isAutomatic = request.readSection().producerId().isAutomatic();
      while (request.readRecord()) {
        SentRecord record = isAutomatic ? model.resolveRecord(request.getRecord()) : null;
        if (record != null) {
          model.publish(listener -> listener.onAutomaticTransmission(request.getTopicId(), record));
        }
      }
    }
  }

  private void recordSubscribe(Frame frame) {
    Subscribe subscribe = Messages.parse(Subscribe.parser(), frame.payload());
    getState(frame)
        .filtersBySessionId
        .computeIfAbsent(
            getSessionId(frame),
            _ ->
                ReadFilter.fromConditions(
                    HeaderFilter.fromProto(subscribe.getFilter()).formatConditions()));
    getSubscribedStreamIds(frame).add(subscribe.getStreamId());
    for (IntervalPosition entry : subscribe.getPositionsList()) {
      getSubscriptions(frame)
          .put(
              HashInterval.fromProto(entry.getInterval()),
              new StreamPosition(subscribe.getStreamId(), entry.getPosition()));
    }
  }

  private void publishOutcomes(Frame frame) {
    int brokerId = Hosts.parseBrokerId(frame.getSourceHost());
    List<@Nullable SentRecord> records = getState(frame).recordsBySerialNumber;
    WireReader reader = new WireReader(frame.payload());
    ProduceOutcome outcome = ProduceOutcome.read(reader);
    SpanSet serialNumbers = SpanSet.read(reader);
    for (int span = 0; span < serialNumbers.getSpanCount(); span++) {
      for (long serial = serialNumbers.getFirst(span);
          serial <= serialNumbers.getLast(span);
          serial++) {
        SentRecord record = records.get(Math.toIntExact(serial));
        if (record != null) {
          model.publish(listener -> listener.onOutcome(brokerId, record, outcome));
        }
      }
    }
  }

  private void publishDelivery(Frame frame, Delivery delivery) {
    int brokerId = Hosts.parseBrokerId(frame.getSourceHost());
    IntervalMap<StreamPosition> state = getSubscriptions(frame);
    long throughPosition = delivery.getThroughPosition();
    if (!state.findIntervals(_ -> true).containsAll(delivery.getIntervals())) {
      throw new Violation(
          Property.I7,
          "broker %d delivered intervals %s, but the subscriptions are %s",
          brokerId,
          delivery.getIntervals(),
          state);
    }
    ReadFilter filter =
        getState(frame).filtersBySessionId.getOrDefault(getSessionId(frame), ReadFilter.ALL);
    List<Subscription> subscriptions = new ArrayList<>();
    for (HashInterval interval : delivery.getIntervals()) {
      for (IntervalMap.Entry<StreamPosition> entry : state.getEntries(interval)) {
        long streamId = entry.value().streamId();
        subscriptions.add(
            new Subscription(entry.interval(), streamId, entry.value().position(), filter));
        state.put(entry.interval(), new StreamPosition(streamId, throughPosition));
      }
    }
    List<DeliveredRecord> records = new ArrayList<>();
    while (delivery.readRecord()) {
      SentRecord record = model.resolveRecord(delivery.getRecord());
      if (record != null) {
        records.add(new DeliveredRecord(record, delivery.getPosition()));
      }
    }
    ObservedDelivery whole = new ObservedDelivery(subscriptions, throughPosition, records);
    for (ObservedDelivery part : whole.splitByOwner(model, getSubscribedStreamIds(frame))) {
      model.publish(
          listener ->
              listener.onDelivery(
                  brokerId, part.subscriptions(), part.throughPosition(), part.records()));
    }
  }

  private void publishBarrier(Frame frame) {
    if (getState(frame).isLeaderProbe) {
      return;
    }
    BarrierResponse response = Messages.parse(BarrierResponse.parser(), frame.payload());
    Barrier barrier =
        Objects.requireNonNull(getState(frame).barriersByRequestId.get(response.getRequestId()));
    IntervalSet intervals = IntervalSet.fromProto(response.getIntervalsList());
    int brokerId = Hosts.parseBrokerId(frame.getSourceHost());
    // Two streams of one leader can have barriers at one position, but not for the same keys.
    StreamModel stream =
        model.findStreams(barrier.topicId()).stream()
            .filter(each -> each.getInitialBrokerIds().getFirst() == brokerId)
            .filter(each -> each.hasBlockAt(response.getPosition()))
            .max(Comparator.comparing(each -> each.hasCommitted(intervals, response.getPosition())))
            .orElseThrow(
                () -> new Violation(Property.I3, "no block has the position of %s", response));
    model.publish(
        listener ->
            listener.onBarrier(
                stream, intervals, response.getPosition(), barrier.requestedNanos()));
  }
}
