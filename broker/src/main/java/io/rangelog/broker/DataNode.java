package io.rangelog.broker;

import io.rangelog.broker.archive.ArchiveRuntime;
import io.rangelog.broker.archive.ArchiveService;
import io.rangelog.broker.archive.TailCopier;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.link.ClusterClock;
import io.rangelog.broker.cluster.proto.ArchiveCheck;
import io.rangelog.broker.dataplane.common.CommitCycle;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.common.ReportSender;
import io.rangelog.broker.dataplane.common.TransferClient;
import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.broker.dataplane.forwarding.ForwardingService;
import io.rangelog.broker.dataplane.forwarding.ForwardingStatistics;
import io.rangelog.broker.dataplane.leader.BlockCompressor;
import io.rangelog.broker.dataplane.leader.FlushPacer;
import io.rangelog.broker.dataplane.leader.LeaderServices;
import io.rangelog.broker.dataplane.leader.LeaderTotals;
import io.rangelog.broker.dataplane.leader.OutboundReplicationConnections;
import io.rangelog.broker.dataplane.leader.StreamLeader;
import io.rangelog.broker.dataplane.lookup.LookupService;
import io.rangelog.broker.dataplane.produce.KeyHashes;
import io.rangelog.broker.dataplane.produce.ProduceService;
import io.rangelog.broker.dataplane.producerstate.ProducerStates;
import io.rangelog.broker.dataplane.producerstate.table.ProducerAdmission;
import io.rangelog.broker.dataplane.replica.CommitWatcher;
import io.rangelog.broker.dataplane.replica.InboundReplicationConnection;
import io.rangelog.broker.dataplane.replica.ReplicaStore;
import io.rangelog.broker.dataplane.replica.StreamReplica;
import io.rangelog.broker.dataplane.replica.TransferScheduler;
import io.rangelog.broker.dataplane.replica.TransferServer;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.BrokerReport;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.broker.security.AccessControl;
import io.rangelog.broker.security.TopicAccess;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.FlushPolicy;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.bridge.FrameParser;
import io.rangelog.runtime.bridge.IoLoops;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Wires the parts that run on the data loop, and dispatches commands and connections to them. */
final class DataNode {
  private static final long DRAIN_TIMEOUT_NANOS = 2_000_000_000;

  private final DataContext context;
  private final IoLoops ioLoops;
  private final DeliveryService delivery;
  private final CommitCycle commitCycle;
  private final TransferClient transferClient;
  private final TransferScheduler transferScheduler;
  private final ProducerStates producerStates;
  private final ReplicaStore replicas;
  private final LeaderServices leaderServices;
  private final ProduceService produceService;
  private final LookupService lookupService;
  private final ForwardingService forwarding;
  private final LoadSampler loadSampler;
  private Optional<ArchiveService> archive = Optional.empty();
  private Optional<TailCopier> tailCopier = Optional.empty();

  DataNode(
      DataContext context,
      IoLoops ioLoops,
      List<EventLoop> compressionLoops,
      ClusterClock clock,
      DeliveryService delivery,
      FlushPolicy flushPolicy,
      Function<Hello, Network.Admission> channelAcceptor) {
    this.context = context;
    this.ioLoops = ioLoops;
    this.delivery = delivery;
    this.commitCycle = new CommitCycle(context.loop(), ioLoops.getLoops());
    ReportSender reportSender = new ReportSender(context);
    LeaderTotals totals = new LeaderTotals();
    transferClient = new TransferClient(context);
    transferScheduler = new TransferScheduler(context.loop());
    producerStates = new ProducerStates(context, transferClient);
    replicas =
        new ReplicaStore(
            context, delivery, producerStates, transferClient, reportSender, commitCycle);
    leaderServices =
        new LeaderServices(
            context,
            clock,
            new OutboundReplicationConnections(context, totals),
            new FlushPacer(context.loop(), flushPolicy, commitCycle, totals),
            new BlockCompressor(
                context.loop(), compressionLoops, totals, context.config().maxBlockBytes()),
            producerStates,
            new CommitWatcher(replicas, transferClient),
            reportSender,
            totals);
    produceService = new ProduceService(context, ioLoops, totals, commitCycle);
    lookupService = new LookupService(context, delivery, produceService);
    forwarding =
        new ForwardingService(
            ioLoops.getForwardingLoop(),
            context.network(),
            flushPolicy,
            context.createHello(ConnectionKind.PEER_FORWARDING),
            channelAcceptor,
            selectParser(ConnectionKind.CLIENT_PRODUCE),
            context.sharedHeap(),
            produceService.getProcessId());
    loadSampler =
        new LoadSampler(
            context, ioLoops.getLoops(), totals, replicas, delivery, producerStates.getBudget());
  }

  /** Must precede {@link #start}. */
  void setAccessControl(AccessControl control) {
    replicas.setAccessControl(control);
  }

  Set<Integer> listShardsWithOpenCopies() {
    return replicas.listShardsWithOpenCopies();
  }

  /** Must precede {@link #start}. */
  void enableArchive(ArchiveRuntime runtime, @Nullable AccessControl accessControl) {
    archive =
        Optional.of(
            new ArchiveService(
                context, runtime, delivery, replicas, producerStates, accessControl));
    archive.ifPresent(producerStates::setArchive);
    tailCopier = Optional.of(new TailCopier(context, runtime.backups()));
  }

  /** Any thread may call this. */
  Optional<ArchiveCheck> findArchiveCheck() {
    return archive.map(ArchiveService::getCheck);
  }

  void start() {
    replicas.recoverStreams();
    context.loop().scheduleRepeating(DataPlaneConfig.TICK_NANOS, this::onTick);
  }

  /** Any thread may call this. */
  Network.Admission admitLookupClient(TopicAccess access) {
    return lookupService.admitClient(access);
  }

  long getClusterId() {
    return context.clusterId();
  }

  /** Any thread may call this. */
  BrokerLoad getLoad() {
    return loadSampler.getLoad();
  }

  /** Any thread may call this. */
  BrokerReport getBrokerReport() {
    return loadSampler.getReport();
  }

  DataContext getContext() {
    return context;
  }

  /** Any thread may call this. */
  boolean hasBacklog() {
    return loadSampler.hasBacklog();
  }

  /** Any thread may call this. */
  boolean areCopiesIntact() {
    return replicas.areCopiesIntact();
  }

  /** Only the forwarding loop may call this. */
  ForwardingStatistics getForwardingStatistics() {
    return forwarding.getStatistics();
  }

  DataStatistics getStatistics(ForwardingStatistics forwardingStatistics) {
    LeaderTotals totals = leaderServices.totals();
    return new DataStatistics(
        totals.getAppendedRecordCount(),
        replicas.getAppendedBytes(),
        delivery.getDeliveredBytes(),
        totals.getUncommittedBytes(),
        context.storage().getUnsyncedBytes(),
        totals.getLeaderCount(),
        replicas.countActiveReplicas(),
        replicas.getReplicaCount(),
        producerStates.getBudget().getProducerCount(),
        producerStates.getBudget().getAdmission().equals(ProducerAdmission.ALL),
        getLoad().writeDelayNanos(),
        context.storage().getDiskSpace(),
        delivery.getStatistics(),
        forwardingStatistics);
  }

  /** Waits until no stream is active here, or until none has left for the drain timeout. */
  void waitUntilDrained(Runnable onDrained) {
    checkDrained(onDrained, Long.MAX_VALUE, 0);
  }

  private void checkDrained(Runnable onDrained, long lowestRoleCount, long unchangedNanos) {
    // A leadership counts twice, so that turning it into a follower role is progress.
    long roleCount = replicas.countActiveReplicas() + leaderServices.totals().getLeaderCount();
    if (roleCount == 0 || unchangedNanos >= DRAIN_TIMEOUT_NANOS) {
      onDrained.run();
      return;
    }
    long nextUnchangedNanos =
        roleCount < lowestRoleCount ? 0 : unchangedNanos + DataPlaneConfig.TICK_NANOS;
    context
        .loop()
        .schedule(
            DataPlaneConfig.TICK_NANOS,
            () ->
                checkDrained(onDrained, Math.min(roleCount, lowestRoleCount), nextUnchangedNanos));
  }

  void onBrokers(List<BrokerInfo> brokers) {
    ioLoops.runOnForwardingLoop(() -> forwarding.setBrokers(brokers));
    archive.ifPresent(service -> service.setBrokers(brokers));
    transferClient.setBrokers(brokers);
    producerStates.setBrokers(brokers);
    leaderServices.links().setBrokers(brokers);
    List<BrokerLoad> loads =
        brokers.stream().filter(BrokerInfo::alive).map(BrokerInfo::load).toList();
    producerStates
        .getBudget()
        .setClusterSketches(loads.stream().map(BrokerLoad::producerIdSketch).toList());
  }

  /** Answers the handshake of a data connection. Any thread may call it. */
  Network.Admission admitConnection(Hello hello, TopicAccess access) {
    if (hello.hasRecipientBrokerId() && hello.getRecipientBrokerId() != context.getBrokerId()) {
      return new Network.Refuse(
          Failure.newBuilder()
              .setCode(StatusCode.UNAVAILABLE)
              .setMessage(
                  "this address belongs to broker %d, and not to broker %d"
                      .formatted(context.getBrokerId(), hello.getRecipientBrokerId()))
              .build());
    }
    EventLoop loop =
        switch (hello.getKind()) {
          case CLIENT_FORWARDING, PEER_FORWARDING -> ioLoops.getForwardingLoop();
          default -> context.loop();
        };
    return new Network.Accept(loop, connection -> acceptConnection(hello, connection, access));
  }

  /** Returns the work that an I/O loop does on the frames of an accepted connection. */
  static FrameParser selectParser(ConnectionKind kind) {
    return switch (kind) {
      case CLIENT_PRODUCE -> KeyHashes::parseFrame;
      case PEER_REPLICATION -> InboundReplicationConnection::parseFrame;
      default -> FrameParser.NONE;
    };
  }

  ConnectionHandler acceptConnection(Hello hello, Connection connection, TopicAccess access) {
    return switch (hello.getKind()) {
      case CLIENT_PRODUCE -> produceService.acceptConnection(hello, connection, access);
      case CLIENT_FORWARDING -> forwarding.acceptClient(hello, connection);
      case PEER_FORWARDING -> forwarding.acceptPeer(hello, connection);
      case PEER_REPLICATION ->
          new InboundReplicationConnection(replicas, hello.getSender(), connection, ioLoops);
      case PEER_TRANSFER -> new TransferServer(replicas, transferScheduler, connection);
      default -> throw new IllegalArgumentException(hello.getKind() + " is not a data connection");
    };
  }

  void onCommand(StreamCommand command) {
    if (ioLoops.isStalled()) {
      // A report would show this broker as working. Coordinators repeat their commands.
      return;
    }
    StreamDescriptor stream = command.getStream();
    if (command.hasDeletedTopicId()) {
      replicas.recordTopicDeletion(command.getDeletedTopicId());
    }
    if (command.hasArchive()) {
      archive.ifPresent(service -> service.onCommand(command));
      return;
    }
    if (!command.hasStream()) {
      return;
    }
    if (command.hasDelete()) {
      replicas.delete(stream.getStreamId(), command.getDelete());
      return;
    }
    if (command.hasAssign() && leaderServices.clock().isStarting()) {
      context.loop().schedule(DataPlaneConfig.TICK_NANOS, () -> onCommand(command));
      return;
    }
    if (command.hasFenceShard()) {
      replicas.fenceShard(stream.getStreamId());
      return;
    }
    if (command.hasListCopies()) {
      replicas.listCopies(stream.getStreamId(), command.getListCopies());
      return;
    }
    if (command.getClose().getOnlyIfPresent()
        && context.storage().findStream(stream.getStreamId()) == null) {
      leaderServices
          .reportSender()
          .send(
              ReplicaStatus.newBuilder()
                  .setStreamId(stream.getStreamId())
                  .setTopicId(stream.getTopicId())
                  .setState(ReplicaStatus.State.ABSENT)
                  .build());
      return;
    }
    StreamReplica replica =
        command.hasAssign() && DataContext.isLeaderOf(stream, context.identity())
            ? replicas.findOrCreateActive(stream, this::createLeader)
            : replicas.findOrCreateFenced(stream);
    switch (command.getKindCase()) {
      case ASSIGN -> {
        archive.ifPresent(service -> service.onAssign(stream));
        if (replica.getRole() instanceof StreamLeader leader) {
          if (replica.updateTopic(stream.getTopic())) {
            leader.resendStart();
          }
          leader.onAssign(command.getAssign());
        }
      }
      case FENCE -> replica.fenceForRound(command.getFence().getRoundId());
      case COPY -> {
        // The fetched blocks may have open markers that are later than the stored topic record.
        replica.updateTopic(stream.getTopic());
        replica.copyThrough(command.getCopy().getThroughPosition());
        BackupTail tail = command.getCopy().getBackupTail();
        if (tail.getPartsCount() > 0) {
          tailCopier.ifPresent(copier -> copier.startCopy(replica, tail));
        }
      }
      case CLOSE -> {
        replica.close(
            stream, command.getClose().getClosure(), command.getClose().getSuccessorsList());
        if (command.getClose().hasSurplusBrokerId()) {
          replica.verifyBeforeDeletion(command.getClose().getSurplusBrokerId());
        }
      }
      case ARCHIVE, DELETE, FENCE_SHARD, LIST_COPIES, KIND_NOT_SET -> {}
    }
    replica.reportStatus();
  }

  private StreamLeader createLeader(StreamReplica replica) {
    return new StreamLeader(
        leaderServices, replica, produceService.getLeaderListener(replica.getTopicId()));
  }

  private void onTick() {
    ioLoops.onTick();
    if (ioLoops.isStalled()) {
      return;
    }
    leaderServices.links().onTick();
    commitCycle.onTick(delivery.isSaturated(), delivery.getFlushDelayNanos());
    replicas.onTick();
    produceService.onTick();
    producerStates.onTick();
    transferClient.onTick();
    loadSampler.onTick(produceService.takeAdmissionDelays());
  }
}
