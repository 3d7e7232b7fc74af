package io.rangelog.broker.coordinator.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.broker.cluster.LoadUnits;
import io.rangelog.broker.cluster.proto.LossDeclarations;
import io.rangelog.broker.cluster.replicaset.BrokerLocation;
import io.rangelog.broker.cluster.replicaset.ReplicaSets;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Range;
import io.rangelog.broker.proto.BrokerReport;
import io.rangelog.broker.proto.BrokerShare;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.Replica;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StreamClosure;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.Placement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The broker side of stream.proto. A log is reduced to its last position, and replication between
 * brokers is instantaneous.
 */
final class FakeBroker {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(200);
  private static final int TICKS_PER_LOAD_REPORT = 5;
  private static final int TICKS_PER_INVENTORY = 50;
  private static final long REPORT_NANOS = MILLISECONDS.toNanos(500);
  private static final double FOLLOWER_COST = 0.25;

  /** This broker's copy of a stream. */
  static final class Copy {
    StreamDescriptor descriptor;
    long lastPosition;
    long lastRecordPosition;
    boolean fenced;
    long fenceRoundId;
    boolean damaged;
    StreamClosure closure;
    StreamCommand.Assign assignment;
    long sizeBytes;
    final Map<Long, LeaderStatus.Completion> completions = new TreeMap<>();

    boolean isComplete() {
      return closure != null && lastPosition >= closure.getEndPosition();
    }
  }

  final int brokerId;
  final Map<Long, Copy> copies = new TreeMap<>();
  long diskId;
  long diskGenerationId;
  long incarnation;
  boolean running = true;
  boolean aliveInGossip = true;
  boolean draining;
  String rack;
  String machineId;
  BrokerMode mode = BrokerMode.ACTIVE;
  boolean completesPrepares = true;
  long writeDelayNanos = MILLISECONDS.toNanos(1);
  long ledRecordsPerSecond;
  int utilizationPercent;
  BrokerShare share = BrokerShare.getDefaultInstance();

  /** In led records per second. A followed record costs {@link #FOLLOWER_COST} of one. */
  double capacity = Double.POSITIVE_INFINITY;

  /** The records that wait in the clients. Unlike real ones, they do not move with their keys. */
  double backlogCount;

  /** Turns the report of a broker whose only delay is its backlog into that of a real host. */
  Consumer<BrokerReport.Builder> reportModifier = _ -> {};

  /** The appended rate over the offered one. */
  private double serviceFactor = 1;

  private final FakeCluster cluster;
  private final Set<Long> deletedStreamIds = new HashSet<>();
  private int tickCount;

  FakeBroker(FakeCluster cluster, int brokerId) {
    this.cluster = cluster;
    this.brokerId = brokerId;
    this.rack = "rack-" + brokerId % 3;
    this.machineId = "broker " + brokerId;
    diskId = cluster.random.nextLong();
    startDiskGeneration();
    cluster.scheduler.schedule(cluster.random.nextLong(TICK_NANOS), this::onTick);
    cluster.scheduler.schedule(REPORT_NANOS, this::reportToPlanner);
  }

  BrokerInfo getGossip() {
    BrokerEndpoint endpoint =
        BrokerEndpoint.newBuilder()
            .setBrokerId(brokerId)
            .setAddress("broker-" + brokerId)
            .setRack(rack)
            .build();
    BrokerLoad load =
        new BrokerLoad(ledRecordsPerSecond, 0, 0, 0, writeDelayNanos, draining, ByteString.EMPTY)
            .withUtilization(
                new BrokerUtilization(utilizationPercent, 100 - share.getWeightReductionPercent()));
    return new BrokerInfo(
        endpoint,
        diskId,
        incarnation,
        aliveInGossip,
        /* downNanos= */ 0,
        load,
        mode,
        cluster.losses,
        List.of(),
        new BrokerLocation(brokerId, rack, machineId),
        ReplicaSets.NONE);
  }

  /** Sets whether the process runs, and tells the gossip. */
  void setAlive(boolean alive) {
    running = alive;
    aliveInGossip = alive;
    cluster.publishGossip();
  }

  /** Restarts the machine, so that its copies are not verified. */
  void restart() {
    startDiskGeneration();
    restartProcess();
  }

  void restartProcess() {
    incarnation++;
    share = BrokerShare.getDefaultInstance();
    copies.values().forEach(copy -> copy.fenced = true);
    setAlive(true);
  }

  void declareLost(boolean acceptDataLoss) {
    LossDeclarations.Builder added = LossDeclarations.newBuilder().addLostDiskIds(diskId);
    cluster.losses =
        cluster.losses.addDeclarations(
            (acceptDataLoss ? added.addAcceptedDiskIds(diskId) : added).build());
    cluster.publishGossip();
  }

  private void startDiskGeneration() {
    diskGenerationId = cluster.random.nextLong() >>> 2;
    incarnation = diskGenerationId;
  }

  void restartWithEmptyDisk() {
    diskId = cluster.random.nextLong();
    copies.clear();
    restart();
  }

  Copy getCopy(OpenStream stream) {
    return copies.get(stream.getStreamId());
  }

  void sendStatus(ReplicaStatus.Builder status) {
    cluster.sendReports(createReports().addReplicaStatuses(status).build());
  }

  void onCommand(StreamCommand command) {
    long streamId = command.getStream().getStreamId();
    if (!running) {
      return;
    }
    if (command.hasDelete()) {
      copies.remove(streamId);
      deletedStreamIds.add(streamId);
      return;
    }
    if (command.hasFenceShard()) {
      List<Copy> older =
          copies.values().stream()
              .filter(copy -> copy.descriptor.getStreamId() < streamId)
              .toList();
      older.forEach(copy -> copy.fenced = true);
      sendStatus(
          ReplicaStatus.newBuilder()
              .setStreamId(streamId)
              .setState(ReplicaStatus.State.FENCED)
              .setLastPosition(
                  older.stream().mapToLong(copy -> copy.lastPosition).max().orElse(0)));
      return;
    }
    if (command.hasListCopies()) {
      sendCopyList(streamId, command.getListCopies());
      return;
    }
    if (command.getClose().getOnlyIfPresent() && !copies.containsKey(streamId)) {
      sendStatus(
          ReplicaStatus.newBuilder().setStreamId(streamId).setState(ReplicaStatus.State.ABSENT));
      return;
    }
    Copy copy = findOrCreateCopy(command.getStream());
    if (command.hasAssign() && isLeading(copy)) {
      if (command.getAssign().getVersion() > getVersion(copy)) {
        copy.assignment = command.getAssign();
      }
      sendLeaderStatus(copy, LeaderStatus.Load.getDefaultInstance());
      return;
    }
    copy.fenced = true;
    if (command.getFence().getRoundId() != 0) {
      copy.fenceRoundId = command.getFence().getRoundId();
    }
    if (command.hasClose()) {
      copy.descriptor = command.getStream();
      copy.closure = command.getClose().getClosure();
    }
    fetchBlocks(copy, command.getCopy().getThroughPosition());
    sendReplicaStatus(copy);
    if (command.getClose().hasSurplusBrokerId() && copy.isComplete()) {
      sendStatus(
          createStatus(copy, ReplicaStatus.State.COMPLETE)
              .addSurplusBrokerIds(command.getClose().getSurplusBrokerId()));
    }
  }

  /** The copies have no markers, like those of an earlier release. */
  private void sendCopyList(long floorId, StreamCommand.ListCopies request) {
    CopyList.Builder list = CopyList.newBuilder().setFloorId(floorId).setIsLast(true);
    copies.forEach(
        (streamId, copy) -> {
          if (request.getOpenStreamIdsList().contains(streamId)
              || (streamId >= request.getFirstForgottenStreamId() && streamId < floorId)) {
            CopyList.Copy.Builder entry =
                list.addCopiesBuilder()
                    .setStream(copy.descriptor.toBuilder().clearTopic().clearPredecessor())
                    .setLastPosition(copy.lastPosition)
                    .setLastRecordPosition(copy.lastRecordPosition);
            if (copy.closure != null) {
              entry.setClosure(copy.closure);
            }
          }
        });
    cluster.sendReports(createReports().addCopyLists(list).build());
  }

  private void onTick() {
    cluster.scheduler.schedule(TICK_NANOS, this::onTick);
    if (!running) {
      return;
    }
    boolean reportsLoad = ++tickCount % TICKS_PER_LOAD_REPORT == 0;
    ledRecordsPerSecond = reportsLoad ? 0 : ledRecordsPerSecond;
    for (Copy copy : List.copyOf(copies.values())) {
      if (copy.fenced && (!copy.isComplete() || tickCount % TICKS_PER_INVENTORY == 0)) {
        fetchBlocks(copy, 0);
        sendReplicaStatus(copy);
      } else if (isLeading(copy) && reportsLoad) {
        LeaderStatus.Load load = appendRecords(copy);
        if (load.getRangeFirstsCount() > 0
            || findActiveCopies(copy).size() < getBrokers(copy).size()) {
          sendLeaderStatus(copy, load);
        }
      } else if (!copy.fenced && !getBrokers(copy).getFirst().running) {
        sendStatus(createStatus(copy, ReplicaStatus.State.LEADER_SUSPECTED));
      }
    }
  }

  private Copy findOrCreateCopy(StreamDescriptor descriptor) {
    return copies.computeIfAbsent(
        descriptor.getStreamId(),
        id -> {
          Copy copy = new Copy();
          copy.descriptor = descriptor;
          copy.fenced = !isListed(copy) || deletedStreamIds.contains(id);
          return copy;
        });
  }

  private boolean isListed(Copy copy) {
    return copy.descriptor.getReplicasList().stream()
        .anyMatch(replica -> replica.getDiskId() == diskId);
  }

  private boolean isLeading(Copy copy) {
    return !copy.fenced && copy.descriptor.getLeaderIncarnation() == incarnation;
  }

  private static long getVersion(Copy copy) {
    return copy.assignment == null ? 0 : copy.assignment.getVersion();
  }

  private List<FakeBroker> getBrokers(Copy copy) {
    return copy.descriptor.getReplicasList().stream()
        .map(Replica::getEndpoint)
        .map(endpoint -> cluster.brokers.get(endpoint.getBrokerId()))
        .toList();
  }

  private Map<Integer, Copy> findActiveCopies(Copy leaderCopy) {
    Map<Integer, Copy> active = new TreeMap<>();
    for (FakeBroker broker : getBrokers(leaderCopy)) {
      if (broker.running && !broker.findOrCreateCopy(leaderCopy.descriptor).fenced) {
        active.put(broker.brokerId, broker.findOrCreateCopy(leaderCopy.descriptor));
      }
    }
    return active;
  }

  private boolean hasQuorum(Copy copy) {
    return 2 * findActiveCopies(copy).size() > copy.descriptor.getReplicasCount();
  }

  /** Commits a block on the reachable replicas. The stream must have a quorum. */
  private void commitBlock(Copy copy, long minPosition, boolean hasRecords) {
    long position =
        Math.max(Math.max(copy.lastPosition, minPosition) + 1, cluster.scheduler.getNowNanos());
    long lastRecordPosition = hasRecords ? position : copy.lastRecordPosition;
    for (Copy replica : findActiveCopies(copy).values()) {
      replica.lastPosition = position;
      replica.lastRecordPosition = lastRecordPosition;
    }
    if (!hasRecords) {
      cluster.markerPositionsByStreamId.put(copy.descriptor.getStreamId(), position);
    }
  }

  /** Appends as much of the offered records and the backlog as the capacity allows. */
  private void reportToPlanner() {
    cluster.scheduler.schedule(REPORT_NANOS, this::reportToPlanner);
    double offeredRate = 0;
    double followerWork = 0;
    for (Copy copy : copies.values()) {
      OpenStream stream = cluster.getMetadata().findOpenStream(copy.descriptor.getStreamId());
      double rate =
          stream == null || copy.fenced
              ? 0
              : stream.getOwnedIntervals().stream()
                  .mapToDouble(
                      each ->
                          cluster.traffic.applyAsDouble(each)
                              + cluster.hotKeyTraffic.applyAsDouble(each))
                  .sum();
      offeredRate += isLeading(copy) ? rate : 0;
      followerWork += isLeading(copy) ? 0 : FOLLOWER_COST * rate;
    }
    if (!running || (offeredRate + followerWork == 0 && share.getCapacity() == 0)) {
      return;
    }
    double seconds = REPORT_NANOS / 1e9;
    double requiredRate = offeredRate == 0 ? 0 : offeredRate + backlogCount / seconds;
    double rate = Math.min(requiredRate, Math.max(capacity / 10, capacity - followerWork));
    backlogCount = (requiredRate - rate) * seconds;
    serviceFactor = offeredRate == 0 ? 1 : rate / offeredRate;
    if (Double.isFinite(capacity)) {
      utilizationPercent = (int) Math.min(100, 100 * (rate + followerWork) / capacity);
    }
    BrokerReport.Builder report =
        BrokerReport.newBuilder()
            .setLedLoad(rate * LoadUnits.computeLoad(1, cluster.recordBytes))
            .setDelayNanos(backlogCount == 0 ? 0 : (long) (1e9 * backlogCount / offeredRate))
            .setBottleneck(backlogCount > 0 ? Placement.Resource.CPU : Placement.Resource.NONE)
            .setUtilizationPercent(utilizationPercent)
            .setBusyPercent(utilizationPercent)
            .setShare(share);
    reportModifier.accept(report);
    utilizationPercent = report.getUtilizationPercent();
    cluster.sendReports(createReports().setBrokerReport(report).build());
  }

  private LeaderStatus.Load appendRecords(Copy copy) {
    LeaderStatus.Load.Builder load =
        LeaderStatus.Load.newBuilder()
            .setDurationNanos(SECONDS.toNanos(1))
            .setHadBacklog(backlogCount > 0);
    OpenStream stream = cluster.getMetadata().findOpenStream(copy.descriptor.getStreamId());
    if (stream == null || !hasQuorum(copy)) {
      return load.build();
    }
    for (HashInterval interval : stream.getOwnedIntervals()) {
      for (Range range : stream.getTopic().getRanges(interval)) {
        double rate = serviceFactor * cluster.traffic.applyAsDouble(range.interval());
        long hotCount =
            (long) (serviceFactor * cluster.hotKeyTraffic.applyAsDouble(range.interval()));
        // The variance of Poisson arrivals.
        long count = hotCount + Math.round(cluster.random.nextGaussian(rate, Math.sqrt(rate)));
        if (count > 0) {
          load.addRangeFirsts(range.interval().first())
              .addRecordCounts(count)
              .addHottestKeyRecordCounts(Math.max(1, hotCount));
          ledRecordsPerSecond += count;
          copy.sizeBytes += count * cluster.recordBytes;
          load.setSizeBytes(load.getSizeBytes() + count * cluster.recordBytes);
        }
      }
    }
    if (load.getRangeFirstsCount() > 0) {
      commitBlock(copy, 0, true);
    }
    return load.build();
  }

  private void sendLeaderStatus(Copy copy, LeaderStatus.Load load) {
    boolean hasQuorum = hasQuorum(copy);
    List<LeaderStatus.Completion> completions = new ArrayList<>();
    for (Operation operation : copy.assignment.getOperationsList()) {
      long operationId = operation.getOperationId();
      if (hasQuorum
          && !copy.completions.containsKey(operationId)
          && (completesPrepares || !operation.hasPrepare())) {
        LeaderStatus.Completion.Builder completion =
            LeaderStatus.Completion.newBuilder().setOperationId(operationId);
        if (!operation.hasPrepare()) {
          commitBlock(copy, operation.getOpen().getStartPosition(), false);
          completion.setPosition(copy.lastPosition).setLastRecordPosition(copy.lastRecordPosition);
        }
        copy.completions.put(operationId, completion.build());
      }
      if (copy.completions.containsKey(operationId)) {
        completions.add(copy.completions.get(operationId));
      }
    }
    Set<Integer> activeIds = findActiveCopies(copy).keySet();
    LeaderStatus.Builder status =
        LeaderStatus.newBuilder()
            .setStreamId(copy.descriptor.getStreamId())
            .setAssignmentVersion(getVersion(copy))
            .addAllCompletions(completions)
            .setSizeBytes(copy.sizeBytes)
            .setLastRecordPosition(copy.lastRecordPosition)
            .setHasQuorum(hasQuorum)
            .setLoad(load);
    getBrokers(copy).stream()
        .filter(broker -> !activeIds.contains(broker.brokerId))
        .forEach(broker -> status.addFailedFollowerBrokerIds(broker.brokerId));
    cluster.sendReports(createReports().addLeaderStatuses(status).build());
  }

  private void fetchBlocks(Copy copy, long copyPosition) {
    long throughPosition = copy.closure != null ? copy.closure.getEndPosition() : copyPosition;
    for (FakeBroker broker : getBrokers(copy)) {
      Copy source = broker.copies.get(copy.descriptor.getStreamId());
      if (copy.lastPosition < throughPosition
          && broker.running
          && source != null
          && source.lastPosition >= throughPosition) {
        copy.lastPosition = throughPosition;
        copy.lastRecordPosition = Math.min(source.lastRecordPosition, throughPosition);
      }
    }
  }

  private void sendReplicaStatus(Copy copy) {
    ReplicaStatus.State state;
    if (copy.closure != null) {
      state = copy.isComplete() ? ReplicaStatus.State.COMPLETE : ReplicaStatus.State.INCOMPLETE;
    } else {
      state =
          isListed(copy) && !copy.damaged
              ? ReplicaStatus.State.FENCED
              : ReplicaStatus.State.UNKNOWN;
    }
    sendStatus(
        createStatus(copy, state)
            .setDiskGenerationId(diskGenerationId)
            .setFenceRoundId(copy.fenceRoundId)
            .setLastPosition(copy.lastPosition)
            .setLastRecordPosition(copy.lastRecordPosition));
  }

  private static ReplicaStatus.Builder createStatus(Copy copy, ReplicaStatus.State state) {
    return ReplicaStatus.newBuilder()
        .setOnlyLags(state == ReplicaStatus.State.INCOMPLETE && !copy.damaged)
        .setStreamId(copy.descriptor.getStreamId())
        .setReplicaListVersion(copy.descriptor.getReplicaListVersion())
        .setTopicId(copy.descriptor.getTopicId())
        .setState(state);
  }

  private StreamReports.Builder createReports() {
    return StreamReports.newBuilder()
        .setSender(
            BrokerIdentity.newBuilder()
                .setBrokerId(brokerId)
                .setDiskId(diskId)
                .setIncarnation(incarnation));
  }
}
