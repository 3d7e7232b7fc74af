package io.rangelog.broker.cluster.liveness;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.broker.cluster.link.ConnectionCheck;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.BrokerChecks;
import io.rangelog.broker.cluster.proto.BrokerGossip;
import io.rangelog.broker.cluster.proto.GroupLeader;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.consensus.proto.SwimMessage;
import io.rangelog.consensus.swim.MemberState;
import io.rangelog.consensus.swim.SwimConfig;
import io.rangelog.consensus.swim.SwimHost;
import io.rangelog.consensus.swim.SwimMember;
import io.rangelog.consensus.swim.SwimNode;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.List;
import java.util.function.Consumer;

/** Runs SWIM among the registered brokers, with {@link BrokerGossip} as each member's payload. */
public final class SwimDriver implements SwimHost {
  private final LocalBroker local;
  private final BrokerDirectory directory;
  private final Consumer<GroupLeader> leaderListener;
  private final SwimNode node;
  private final ClockSampler clockSampler;
  private BrokerGossip published;
  private boolean publishedSlowDisk;
  private long viewVersion;

  /**
   * Must be created only once this disk is registered, or it would displace the broker ID's owner.
   */
  public SwimDriver(
      LocalBroker local, BrokerDirectory directory, Consumer<GroupLeader> leaderListener) {
    this.local = local;
    this.directory = directory;
    this.leaderListener = leaderListener;
    this.published = createGossip(BrokerLoad.NONE, List.of());
    this.node =
        new SwimNode(
            SwimConfig.createDefault(local.getTimeouts().peerTimeoutNanos()),
            local.getBrokerId(),
            published.toByteArray(),
            local.getLoop()::getMonotonicNanos,
            local.getLoop().getRandom(),
            this);
    this.clockSampler = new ClockSampler(local, node, this);
  }

  public void setView(ClusterView view) {
    if (viewVersion != view.getVersion()) {
      viewVersion = view.getVersion();
      view.getBrokers().forEach(broker -> node.addMember(broker.getEndpoint().getBrokerId()));
      clockSampler.setView(view);
    }
  }

  /**
   * Publishes this broker's state. A change of anything but the measured load is urgent, and so is
   * the start or end of a slow disk or of saturation: routine gossip takes 22 s among 1,000
   * brokers.
   */
  public void publishState(BrokerLoad load, List<GroupLeader> ledGroups) {
    BrokerGossip gossip = createGossip(load, ledGroups);
    boolean slowDisk = directory.hasSlowDisk(local.getBrokerId());
    if (!gossip.equals(published) || slowDisk != publishedSlowDisk) {
      boolean urgent =
          slowDisk != publishedSlowDisk
              || gossip.getServing() != published.getServing()
              || load.draining() != published.getLoad().getDraining()
              || !removeRate(load.checks()).equals(removeRate(published.getLoad().getChecks()))
              || load.utilization().isSaturated()
                  != (published.getLoad().getUtilizationPercent()
                      >= BrokerUtilization.SATURATED_PERCENT)
              || load.diskSpace() != published.getLoad().getDiskSpace()
              || gossip.getLoad().getLeaderWeightReductionPercent()
                  != published.getLoad().getLeaderWeightReductionPercent()
              || !ledGroups.equals(published.getLedGroupsList());
      published = gossip;
      publishedSlowDisk = slowDisk;
      node.updatePayload(gossip.toByteArray(), urgent);
    }
    directory.observeGossip(
        local.getBrokerId(),
        local.getIdentity(),
        gossip.getServing(),
        load,
        local.getFeatures().getSupportedVersion());
    directory.observeSender(local.getSender());
  }

  /** The rate changes every second. Only whether it explains a slow connection check is urgent. */
  private static BrokerChecks removeRate(BrokerChecks checks) {
    boolean hasRequiredRate =
        checks.getReceivedBytesPerSecond() >= ConnectionCheck.REQUIRED_BYTES_PER_SECOND;
    return checks.toBuilder().setReceivedBytesPerSecond(hasRequiredRate ? 1 : 0).build();
  }

  public void receive(ByteString encoded) {
    SwimMessage message = Messages.parse(SwimMessage.parser(), encoded.toByteArray());
    if (message.hasAck()) {
      clockSampler.onAck(message.getSenderId(), message.getAck());
    }
    node.receive(message);
  }

  public void suspect(int brokerId) {
    node.suspect(brokerId);
  }

  public void tick() {
    node.tick();
    clockSampler.tick();
  }

  @Override
  public void send(int brokerId, SwimMessage message) {
    SwimMessage stamped = clockSampler.prepareMessage(brokerId, message);
    directory.send(brokerId, PeerFrame.newBuilder().setSwim(stamped.toByteString()));
  }

  @Override
  public long getTimeoutExtensionNanos() {
    return local.getLoop().getTimeoutExtensionNanos();
  }

  @Override
  public void onMemberChanged(SwimMember member, boolean urgent) {
    BrokerGossip gossip = Messages.parse(BrokerGossip.parser(), member.payload().toByteArray());
    BrokerGossip.Load load = gossip.getLoad();
    directory.observeGossip(
        member.brokerId(),
        gossip.getIdentity(),
        gossip.getServing() && member.state() == MemberState.ALIVE,
        new BrokerLoad(
            load.getLedRecordsPerSecond(),
            load.getReplicatedBytesPerSecond(),
            load.getDeliveredBytesPerSecond(),
            load.getLedStreamCount(),
            load.getWriteDelayNanos(),
            load.getDraining(),
            load.getProducerIdSketch(),
            load.getDiskSpace(),
            load.getShortOfDescriptors(),
            load.getDelays(),
            new BrokerUtilization(
                load.getUtilizationPercent(), 100 - load.getLeaderWeightReductionPercent()),
            load.getChecks(),
            load.getMemory()),
        // The next release will gossip a higher number while it runs together with this one.
        FeatureVersion.fromNumber(
            Math.clamp(
                gossip.getSupportedFeatureVersion(),
                FeatureVersion.OLDEST.getNumber(),
                FeatureVersion.NEWEST.getNumber())));
    gossip.getLedGroupsList().forEach(leaderListener);
  }

  private BrokerGossip createGossip(BrokerLoad load, List<GroupLeader> ledGroups) {
    BrokerGossip.Builder gossip = BrokerGossip.newBuilder();
    gossip
        .setIdentity(local.getIdentity())
        .setSupportedFeatureVersion(local.getFeatures().getSupportedVersion().getNumber())
        .setServing(local.getSender().getServing())
        .setLoad(
            BrokerGossip.Load.newBuilder()
                .setLedRecordsPerSecond(load.ledRecordsPerSecond())
                .setReplicatedBytesPerSecond(load.replicatedBytesPerSecond())
                .setDeliveredBytesPerSecond(load.deliveredBytesPerSecond())
                .setLedStreamCount(load.ledStreamCount())
                .setWriteDelayNanos(load.writeDelayNanos())
                .setUtilizationPercent(load.utilization().percent())
                .setLeaderWeightReductionPercent(100 - load.utilization().leaderWeightPercent())
                .setDraining(load.draining())
                .setDiskSpace(load.diskSpace())
                .setShortOfDescriptors(load.shortOfDescriptors())
                .setProducerIdSketch(load.producerIdSketch()))
        .addAllLedGroups(ledGroups);
    if (load.delays().getSerializedSize() > 0) {
      gossip.getLoadBuilder().setDelays(load.delays());
    }
    if (load.memory().getSerializedSize() > 0) {
      gossip.getLoadBuilder().setMemory(load.memory());
    }
    if (load.checks().getSerializedSize() > 0) {
      gossip.getLoadBuilder().setChecks(load.checks());
    }
    return gossip.build();
  }
}
