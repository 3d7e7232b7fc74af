package io.rangelog.broker.dataplane.produce;

import static io.rangelog.protocol.Invariants.checkInvariant;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.leader.IncomingRecord;
import io.rangelog.broker.dataplane.leader.LeaderListener;
import io.rangelog.broker.dataplane.leader.RecordSender;
import io.rangelog.broker.dataplane.leader.StreamLeader;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.proto.StateLoss;
import io.rangelog.protocol.proto.StreamRoute;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Sends each record of one topic to the local leader of its key, holds it, or rejects it. */
final class TopicRouter implements LeaderListener {
  /** A successor is a good hint only shortly after the handoff. */
  private static final long SUCCESSOR_TIMEOUT_NANOS = 30_000_000_000L;

  private static final long NO_SEND_SECONDS = Long.MAX_VALUE;

  private sealed interface Route {}

  private record Open(StreamLeader leader) implements Route {}

  private record Held() implements Route {}

  private record Moved(String leaderAddress) implements Route {}

  private record HeldRecord(IncomingRecord record, long heldAtNanos) {}

  private final long topicId;
  private final ProduceService service;
  private final Set<StreamLeader> leaders = new LinkedHashSet<>();
  private final IntervalMap<Route> successors = new IntervalMap<>();
  private final UnknownProducers unknownProducers = new UnknownProducers();
  private final HandoffAnnouncer announcer;
  private final RecoveryAnnouncer recoveryAnnouncer;
  private IntervalMap<Route> routes = new IntervalMap<>();

  // In arrival order. A key has held records only while its route is Held, or their producer is
  // being looked up. They are kept per connection, so that rejecting each of n clients does not
  // visit the records of all n.
  private Map<ProduceConnection, List<HeldRecord>> heldRecords = new LinkedHashMap<>();
  // A send time that was current in this tick. Clients differ from it by up to a second.
  private long checkedSendSeconds = NO_SEND_SECONDS;
  private List<StateLoss> stateLosses = List.of();
  private long tickedNanos;
  private long lastEndNanos;

  TopicRouter(long topicId, ProduceService service) {
    this.topicId = topicId;
    this.service = service;
    this.announcer = service.createAnnouncer(topicId, this::findSuccessors);
    this.recoveryAnnouncer =
        service.createRecoveryAnnouncer(
            topicId, () -> routes.findIntervals(route -> !(route instanceof Moved)));
  }

  void routeRecord(ProduceConnection connection, IncomingRecord record) {
    Route route = routes.get(record.getKeyHash());
    if (route instanceof Open open && record.inheritAcceptance(open.leader())) {
      connection.markAppended(record);
      open.leader().appendAcceptedRecord(connection, record);
    } else {
      applyRoute(route, connection, record, tickedNanos);
    }
  }

  /** See {@link ProducerPrefetcher#prefetchRows}. */
  int prefetchProducers(ProduceConnection connection, ProduceRequest request) {
    if (leaders.isEmpty()) {
      return Integer.MAX_VALUE;
    }
    return service
        .getPrefetcher()
        .prefetchRows(request, connection::applyNamespace, leaders.iterator().next());
  }

  void addReport(ProducerSummary report) {
    leaders.forEach(leader -> leader.addReport(report));
  }

  /** Returns the time that the sender of {@code section} has to learn first, or 0. */
  long findMissingSendSeconds(ProducerSummary section) {
    long sendSeconds = section.sendTimes().maxSeconds();
    if (Math.abs(sendSeconds - checkedSendSeconds) <= 1
        || !section.producerId().isAutomatic()
        || leaders.isEmpty()) {
      return 0;
    }
    ProducerState state = leaders.iterator().next().getProducerState();
    if (state.synchronizeSendClock(sendSeconds)) {
      return state.getSendSeconds();
    }
    checkedSendSeconds = sendSeconds;
    return 0;
  }

  void appendBarriers(Function<StreamLeader, ObjLongConsumer<IntervalSet>> createCallback) {
    for (StreamLeader leader : leaders) {
      if (!leader.isStalled()) {
        leader.appendBarrier(createCallback.apply(leader));
      }
    }
  }

  @Nullable StreamLeader findLeader(long keyHash) {
    return routes.get(keyHash) instanceof Open(StreamLeader leader) ? leader : null;
  }

  /** Returns the topic's losses of producer state, as of the last tick. */
  List<StateLoss> getStateLosses() {
    return stateLosses;
  }

  IntervalSet findRecoveredIntervals() {
    return recoveryAnnouncer.findRecoveredIntervals();
  }

  boolean hasWorkingLeader() {
    return leaders.stream().anyMatch(leader -> !leader.isStalled());
  }

  /** Returns whether a record of {@code connection} in {@code intervals} may still be appended. */
  boolean hasHeldRecord(ProduceConnection connection, IntervalSet intervals) {
    return heldRecords.getOrDefault(connection, List.of()).stream()
        .anyMatch(held -> intervals.contains(held.record().getKeyHash()));
  }

  boolean isUnused() {
    return leaders.isEmpty() && successors.isEmpty();
  }

  void onTick(long holdTimeoutNanos) {
    tickedNanos += DataPlaneConfig.TICK_NANOS;
    checkedSendSeconds = NO_SEND_SECONDS;
    heldRecords.forEach(
        (connection, records) -> {
          while (!records.isEmpty()
              && tickedNanos - records.getFirst().heldAtNanos() > holdTimeoutNanos) {
            rejectRoute(connection, records.getFirst().record().getKeyHash(), "");
          }
        });
    heldRecords.values().removeIf(List::isEmpty);
    updateStateLosses();
    if (!leaders.isEmpty()) {
      unknownProducers.startLookup(leaders.iterator().next().getProducerState(), this::applyLookup);
    }
    if (!successors.isEmpty() && tickedNanos - lastEndNanos > SUCCESSOR_TIMEOUT_NANOS) {
      successors.put(HashInterval.ALL, null);
      rebuildRoutes();
    }
  }

  @Override
  public void onOpening(StreamLeader leader, HashInterval interval) {
    // One of two streams that claim an interval has been recovered without its leader knowing.
    // Stopping it ends the attempts whose records it may have lost.
    for (StreamLeader other : List.copyOf(leaders)) {
      if (!other.equals(leader)
          && !other.getClaimedIntervals().intersect(IntervalSet.of(interval)).isEmpty()) {
        other.stop();
      }
    }
    successors.put(interval, null);
  }

  @Override
  public void onRecovered(HashInterval interval) {
    recoveryAnnouncer.addRecoveredInterval(interval);
  }

  @Override
  public void onEnded(HashInterval interval, StreamRoute successor) {
    if (successor.getReplicasCount() > 0) {
      successors.put(interval, new Moved(successor.getReplicas(0).getAddress()));
      lastEndNanos = tickedNanos;
      if (successor.getReplicas(0).getBrokerId() != service.getBrokerId()) {
        announcer.addEndedInterval(interval);
      }
    }
  }

  @Override
  public void onIntervalsChanged(StreamLeader leader) {
    if (leader.isStopped()) {
      leaders.remove(leader);
    } else {
      leaders.add(leader);
    }
    rebuildRoutes();
  }

  @Override
  public void onCommitInterrupted(Set<RecordSender> senders, IntervalSet intervals) {
    for (RecordSender sender : senders) {
      reject((ProduceConnection) sender, intervals, "");
    }
  }

  private void updateStateLosses() {
    if (leaders.isEmpty() || !leaders.iterator().next().getProducerState().hasLostHistory()) {
      return;
    }
    List<StateLoss> losses = leaders.iterator().next().getProducerState().listStateLosses();
    if (!losses.equals(stateLosses)) {
      stateLosses = losses;
      service.announceStateLosses(topicId);
    }
  }

  private void applyRoute(
      @Nullable Route route,
      ProduceConnection connection,
      IncomingRecord record,
      long heldAtNanos) {
    switch (route) {
      case Open(StreamLeader leader) when !leader.isStalled() -> {
        if (leader.awaitsReplay(record)) {
          // The end of the attempt keeps its producer's later records behind it (I6).
          rejectRoute(connection, record.getKeyHash(), "");
        } else if (unknownProducers.mustWait(leader, record)) {
          holdRecord(connection, record, heldAtNanos);
        } else {
          appendRecord(leader, connection, record);
        }
      }
      case Held _ -> holdRecord(connection, record, heldAtNanos);
      case Moved(String leaderAddress) ->
          rejectRoute(connection, record.getKeyHash(), leaderAddress);
      case null, default -> rejectRoute(connection, record.getKeyHash(), "");
    }
  }

  private void holdRecord(ProduceConnection connection, IncomingRecord record, long heldAtNanos) {
    // A later request can confirm a refusal while this record is held, which would release it.
    if (service.hasRoomToHold() && !connection.followsUnconfirmedRefusal(topicId, record)) {
      heldRecords
          .computeIfAbsent(connection, _ -> new ArrayList<>())
          .add(new HeldRecord(record.copy(), heldAtNanos));
      service.addHeldBytes(record.getLength());
    } else {
      rejectRoute(connection, record.getKeyHash(), "");
    }
  }

  private void applyLookup(Set<ProducerId> producerIds, Set<ProducerId> knownIds) {
    for (List<HeldRecord> records : heldRecords.values()) {
      records.replaceAll(
          held -> {
            ProducerId producerId = held.record().getProducerId();
            return producerIds.contains(producerId)
                ? new HeldRecord(
                    held.record().copyAfterLookup(knownIds.contains(producerId)),
                    held.heldAtNanos())
                : held;
          });
    }
    rebuildRoutes();
  }

  private void appendRecord(
      StreamLeader leader, ProduceConnection connection, IncomingRecord record) {
    long keyHash = record.getKeyHash();
    if (connection.followsUnconfirmedRefusal(topicId, record) && !leader.omitsRecord(record)) {
      rejectRoute(connection, keyHash, "");
      return;
    }
    checkInvariant(
        !connection.isRejected(topicId, keyHash),
        "I6",
        () -> "a record is appended after the rejection that ended its attempt");
    connection.markAppended(record);
    if (leader.appendRecord(connection, record)) {
      if (leader.acceptsNextRecord(record) && !connection.hasUnconfirmedRefusals()) {
        record.markAccepted(leader);
      }
    } else if (!connection.addRefusal(topicId, record, routes.getIntervalAt(keyHash))) {
      // The end of the attempt keeps later records behind a refusal that cannot be tracked.
      rejectRoute(connection, keyHash, "");
    }
  }

  private IntervalMap<String> findSuccessors() {
    IntervalMap<String> addresses = new IntervalMap<>();
    for (IntervalMap.Entry<Route> entry : routes.getEntries()) {
      if (entry.value() instanceof Moved(String leaderAddress)) {
        addresses.put(entry.interval(), leaderAddress);
      }
    }
    return addresses;
  }

  private void rebuildRoutes() {
    routes = new IntervalMap<>(successors);
    for (StreamLeader leader : leaders) {
      routes.put(leader.getHeldIntervals(), new Held());
    }
    for (StreamLeader leader : leaders) {
      routes.put(leader.getOpenIntervals(), new Open(leader));
    }
    Map<ProduceConnection, List<HeldRecord>> previouslyHeld = heldRecords;
    heldRecords = new LinkedHashMap<>();
    for (List<HeldRecord> records : previouslyHeld.values()) {
      records.forEach(held -> service.addHeldBytes(-held.record().getLength()));
    }
    previouslyHeld.forEach(this::routeHeldRecords);
  }

  private void routeHeldRecords(ProduceConnection connection, List<HeldRecord> records) {
    for (HeldRecord held : records) {
      if (!connection.isRejected(topicId, held.record().getKeyHash())) {
        applyRoute(
            routes.get(held.record().getKeyHash()), connection, held.record(), held.heldAtNanos());
      }
    }
  }

  private void rejectRoute(ProduceConnection connection, long keyHash, String leaderAddress) {
    reject(connection, IntervalSet.of(routes.getIntervalAt(keyHash)), leaderAddress);
  }

  private void reject(ProduceConnection connection, IntervalSet intervals, String leaderAddress) {
    dropHeldRecords(connection, intervals);
    connection.reject(topicId, intervals, leaderAddress);
  }

  private void dropHeldRecords(ProduceConnection connection, IntervalSet intervals) {
    List<HeldRecord> records = heldRecords.get(connection);
    if (records == null) {
      return;
    }
    records.removeIf(
        held -> {
          boolean rejected = intervals.contains(held.record().getKeyHash());
          if (rejected) {
            service.addHeldBytes(-held.record().getLength());
          }
          return rejected;
        });
  }
}
