package io.rangelog.client.consume;

import io.rangelog.client.common.RelayLink;
import io.rangelog.client.consume.SourceTable.Source;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.DeliveryStatus;
import io.rangelog.protocol.proto.Redirect;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tries a broker before a consumer moves there by choice. A replica that is starting or behind
 * would hold the subscription, and so delay its records. The probe subscribes in a session of its
 * own, and discards the deliveries.
 */
final class ReplicaProbe implements ReplicaConnection.Listener {
  private static final int MAX_OPEN_TICK_COUNT = 4;

  // The credit grows with what has arrived, so that a slow network is left with little to drain.
  private static final int MIN_CREDIT_BYTES = 32 << 10;
  private static final int MAX_CREDIT_BYTES = 4 << 20;

  /** What the probe reads. */
  enum Scope {
    /** Nothing, which is enough for a replay, or for another path to the same replica. */
    HANDSHAKE,
    /** One hash of each stream. */
    SAMPLE,
    /** One hash of each stream, and the broker's status. */
    SAMPLE_AND_STATUS,
    /** Everything that the sources read, until the probe is closed. */
    FULL
  }

  /** Opens a probe for some sources of one consumer. */
  interface Factory {
    ReplicaProbe startProbe(
        String address, @Nullable RelayLink relay, Map<Source, IntervalSet> sources, Scope scope);

    default ReplicaProbe startProbe(String address, Map<Source, IntervalSet> sources, Scope scope) {
      return startProbe(address, /* relay= */ null, sources, scope);
    }
  }

  /** The positions are those of the stream's first hash. */
  private static final class ProbedStream {
    private final IntervalSet intervals;
    private final long hash;
    private long startPosition;
    private long position;

    ProbedStream(IntervalSet intervals) {
      this.intervals = intervals;
      this.hash = intervals.getIntervals().get(0).first();
    }

    IntervalSet getSample() {
      return IntervalSet.of(new HashInterval(hash, hash));
    }
  }

  private final FetchProgress progress;
  private final ReplicaConnection connection;
  private final Map<Long, ProbedStream> streamsById = new LinkedHashMap<>();
  private final Set<Long> servedStreamIds = new HashSet<>();
  private final Scope scope;
  private int openTickCount;
  private boolean failed;

  ReplicaProbe(
      FetchProgress progress,
      Map<Source, IntervalSet> sources,
      Scope scope,
      Function<ReplicaConnection.Listener, ReplicaConnection> openSession) {
    this.progress = progress;
    this.scope = scope;
    sources.forEach(
        (source, intervals) ->
            streamsById.merge(
                source.route().getStreamId(),
                new ProbedStream(intervals),
                (first, second) -> new ProbedStream(first.intervals.union(second.intervals))));
    this.connection = openSession.apply(this);
  }

  String getAddress() {
    return connection.getAddress();
  }

  void onTick() {
    if (!failed) {
      connection.onTick();
    }
    openTickCount += connection.isOpen() ? 1 : 0;
  }

  int getOpenTickCount() {
    return openTickCount;
  }

  long getDeliveredBytes() {
    return connection.getPathMeter().getSessionBytes();
  }

  boolean hasFailed() {
    return failed;
  }

  /** Returns whether a probe that is not {@link Scope#FULL} has its result. */
  boolean isFinished() {
    return failed
        || openTickCount >= MAX_OPEN_TICK_COUNT
        || (connection.isOpen()
            && servedStreamIds.size() == streamsById.size()
            && (scope != Scope.SAMPLE_AND_STATUS || getStatus().isPresent()));
  }

  boolean servesSource(Source source) {
    return !failed && servedStreamIds.contains(source.route().getStreamId());
  }

  Optional<DeliveryStatus> getStatus() {
    return connection.getStatus();
  }

  /** Returns the mean distance by which the probe's positions are ahead of the consumer's. */
  long computeLeadNanos() {
    return computeMeanAdvance(/* isOfProbe= */ true) - computeConsumerAdvanceNanos();
  }

  /** Returns the mean distance that the consumer has covered since the probe subscribed. */
  long computeConsumerAdvanceNanos() {
    return computeMeanAdvance(/* isOfProbe= */ false);
  }

  void close() {
    connection.close();
  }

  @Override
  public void onOpen(ReplicaConnection opened) {
    if (scope == Scope.HANDSHAKE) {
      servedStreamIds.addAll(streamsById.keySet());
      return;
    }
    streamsById.forEach(
        (streamId, stream) -> {
          stream.startPosition = progress.getPosition(stream.hash);
          stream.position = stream.startPosition;
          opened.sendSubscription(
              streamId,
              progress.getPositions(scope == Scope.FULL ? stream.intervals : stream.getSample()),
              progress.getStart().positionsOnly(),
              /* requestsConfirmation= */ true);
        });
    opened.raiseCredit(MIN_CREDIT_BYTES);
    if (scope == Scope.SAMPLE_AND_STATUS) {
      opened.requestStatus();
    }
  }

  @Override
  public void onDelivery(ReplicaConnection source, Delivery delivery) {
    streamsById.forEach(
        (streamId, stream) -> {
          if (delivery.getIntervals().contains(stream.hash)) {
            servedStreamIds.add(streamId);
            stream.position = delivery.getThroughPosition();
          }
        });
    long creditBytes = Math.min(MIN_CREDIT_BYTES + getDeliveredBytes(), MAX_CREDIT_BYTES);
    if (scope == Scope.FULL && source.needsCredit(creditBytes)) {
      source.raiseCredit(creditBytes);
    }
  }

  @Override
  public void onRedirect(ReplicaConnection source, Redirect redirect) {
    ProbedStream stream = streamsById.get(redirect.getStreamId());
    if (stream != null
        && IntervalSet.fromProto(redirect.getIntervalsList()).contains(stream.hash)) {
      streamsById.remove(redirect.getStreamId());
      servedStreamIds.remove(redirect.getStreamId());
    }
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

  private long computeMeanAdvance(boolean isOfProbe) {
    return (long)
        streamsById.values().stream()
            .mapToDouble(
                stream ->
                    (double)
                        ((isOfProbe ? stream.position : progress.getPosition(stream.hash))
                            - stream.startPosition))
            .average()
            .orElse(0);
  }
}
