package io.rangelog.broker;

import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.broker.cluster.proto.BrokerChecks;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.broker.dataplane.leader.LeaderTotals;
import io.rangelog.broker.dataplane.producerstate.table.ProducerBudget;
import io.rangelog.broker.dataplane.replica.ReplicaStore;
import io.rangelog.protocol.proto.BrokerDelays;
import io.rangelog.runtime.LoopUsage;

/** Turns the data plane's counters into the load that the broker gossips. */
final class LoadSampler {
  private static final long SAMPLE_INTERVAL_NANOS = 1_000_000_000;

  private record Sample(
      long timeNanos, long recordCount, long appendedBytes, long deliveredBytes, LoopUsage usage) {}

  private final DataContext context;
  private final LeaderTotals totals;
  private final ReplicaStore replicas;
  private final DeliveryService delivery;
  private final ProducerBudget producerBudget;
  private Sample previous;
  private long writeDelaySumNanos;
  private int tickCount;
  private volatile BrokerLoad load = BrokerLoad.NONE;

  LoadSampler(
      DataContext context,
      LeaderTotals totals,
      ReplicaStore replicas,
      DeliveryService delivery,
      ProducerBudget producerBudget) {
    this.producerBudget = producerBudget;
    this.context = context;
    this.totals = totals;
    this.replicas = replicas;
    this.delivery = delivery;
    this.previous =
        new Sample(context.loop().getMonotonicNanos(), 0, 0, 0, context.loop().getUsage());
  }

  /** Any thread may call this. */
  BrokerLoad getLoad() {
    return load;
  }

  void onTick() {
    totals.getCommitDelays().onTick();
    // A broker without streams rarely has a write waiting, but its disk must still look slow.
    writeDelaySumNanos +=
        Math.max(context.storage().getWriteDelayNanos(), context.storage().getLastCommitNanos());
    tickCount++;
    long nowNanos = context.loop().getMonotonicNanos();
    // Keys may wait until the coordinators know of a full disk.
    long intervalNanos =
        load.diskSpace() == context.storage().getDiskSpace()
            ? SAMPLE_INTERVAL_NANOS
            : DataPlaneConfig.TICK_NANOS;
    if (nowNanos - previous.timeNanos() < intervalNanos) {
      return;
    }
    Sample current =
        new Sample(
            nowNanos,
            totals.getAppendedRecordCount(),
            replicas.getAppendedBytes(),
            delivery.getDeliveredBytes(),
            context.loop().getUsage());
    double seconds = (nowNanos - previous.timeNanos()) / 1e9;
    load =
        new BrokerLoad(
            Math.round((current.recordCount() - previous.recordCount()) / seconds),
            Math.round((current.appendedBytes() - previous.appendedBytes()) / seconds),
            Math.round((current.deliveredBytes() - previous.deliveredBytes()) / seconds),
            totals.getLeaderCount(),
            writeDelaySumNanos / tickCount,
            /* draining= */ false,
            producerBudget.encodeSketch(),
            context.storage().getDiskSpace(),
            context.network().isShortOfDescriptors(),
            BrokerDelays.getDefaultInstance(),
            BrokerUtilization.fromUsage(current.usage().subtract(previous.usage())),
            BrokerChecks.getDefaultInstance());
    replicas.setHeadroom(load.utilization().getHeadroom());
    previous = current;
    writeDelaySumNanos = 0;
    tickCount = 0;
  }
}
