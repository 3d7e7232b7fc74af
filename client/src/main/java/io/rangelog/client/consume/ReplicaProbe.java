package io.rangelog.client.consume;

import io.rangelog.client.consume.SourceTable.Source;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.Redirect;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Finds the streams that a broker can serve now, before a consumer moves there by choice. A replica
 * that is starting or behind would hold the subscription, and so delay its records. The probe
 * subscribes to one hash of each stream in a session of its own, and discards the deliveries.
 */
final class ReplicaProbe implements ReplicaConnection.Listener {
  private static final int MAX_OPEN_TICK_COUNT = 4;
  private static final int CREDIT_BYTES = 64 << 10;

  private final FetchProgress progress;
  private final ReplicaConnection connection;
  private final Map<Long, Long> hashesByStreamId = new LinkedHashMap<>();
  private final Set<Long> servedStreamIds = new HashSet<>();
  private final boolean needsDelivery;
  private int openTickCount;
  private boolean failed;

  /** Without {@code needsDelivery}, as for a replay, a handshake is enough. */
  ReplicaProbe(
      FetchProgress progress,
      Map<Source, IntervalSet> sources,
      boolean needsDelivery,
      Function<ReplicaConnection.Listener, ReplicaConnection> openSession) {
    this.progress = progress;
    this.needsDelivery = needsDelivery;
    sources.forEach(
        (source, intervals) ->
            hashesByStreamId.put(
                source.route().getStreamId(), intervals.getIntervals().get(0).first()));
    this.connection = openSession.apply(this);
  }

  String getAddress() {
    return connection.getAddress();
  }

  void onTick() {
    connection.onTick();
    openTickCount += connection.isOpen() ? 1 : 0;
  }

  boolean isFinished() {
    return failed
        || openTickCount >= MAX_OPEN_TICK_COUNT
        || servedStreamIds.size() == hashesByStreamId.size();
  }

  boolean servesStream(long streamId) {
    return !failed && servedStreamIds.contains(streamId);
  }

  void close() {
    connection.close();
  }

  @Override
  public void onOpen(ReplicaConnection opened) {
    if (!needsDelivery) {
      servedStreamIds.addAll(hashesByStreamId.keySet());
      return;
    }
    hashesByStreamId.forEach(
        (streamId, hash) ->
            opened.sendSubscription(
                streamId,
                progress.getPositions(IntervalSet.of(new HashInterval(hash, hash))),
                progress.getStart().positionsOnly()));
    opened.raiseCredit(CREDIT_BYTES);
  }

  @Override
  public void onDelivery(ReplicaConnection source, Delivery delivery) {
    hashesByStreamId.forEach(
        (streamId, hash) -> {
          if (delivery.getIntervals().contains(hash)) {
            servedStreamIds.add(streamId);
          }
        });
  }

  @Override
  public void onRedirect(ReplicaConnection source, Redirect redirect) {
    hashesByStreamId.remove(redirect.getStreamId());
    servedStreamIds.remove(redirect.getStreamId());
  }

  @Override
  public void onSlowHandshake(ReplicaConnection source) {}

  @Override
  public void onResourceExhausted(ReplicaConnection source, String reason) {
    failed = true;
  }

  @Override
  public void onClose(ReplicaConnection source, String reason) {
    failed = true;
  }
}
