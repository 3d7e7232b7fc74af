package io.rangelog.broker;

import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.broker.cluster.proto.BrokerChecks;
import io.rangelog.broker.cluster.proto.MemoryLimits;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.broker.dataplane.leader.LeaderTotals;
import io.rangelog.broker.dataplane.producerstate.table.ProducerBudget;
import io.rangelog.broker.dataplane.replica.ReplicaStore;
import io.rangelog.broker.dataplane.replica.repair.RepairBudget;
import io.rangelog.protocol.proto.BrokerDelays;
import io.rangelog.runtime.LoopUsage;
import java.util.ArrayList;
import java.util.List;

/** Turns the data plane's counters into the load that the broker gossips. */
final class LoadSampler {
  /** The rates are means over this many ticks. */
  private static final int WINDOW_TICKS = 10;

  /** The utilization and the backlog use a shorter window, so that saturation shows early. */
  private static final int RECENT_TICKS = 5;

  private static final int MIN_BACKLOG_TICKS = 2;
  private static final long BACKLOG_DELAY_NANOS = 40_000_000;

  /** Totals since the start of the process. */
  private record Sample(
      long timeNanos,
      long recordCount,
      long appendedBytes,
      long deliveredBytes,
      LoopUsage usage,
      long writeDelayNanos,
      long backlogTickCount) {}

  private final DataContext context;
  private final LeaderTotals totals;
  private final ReplicaStore replicas;
  private final DeliveryService delivery;
  private final ProducerBudget producerBudget;
  private final List<Sample> samples = new ArrayList<>();
  private volatile boolean hasBacklog;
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
    samples.add(
        new Sample(context.loop().getMonotonicNanos(), 0, 0, 0, context.loop().getUsage(), 0, 0));
  }

  /** Any thread may call this. */
  BrokerLoad getLoad() {
    return load;
  }

  /** Any thread may call this. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  /** {@code hasQueuedRecords} is whether records wait for their admission. */
  void onTick(boolean hasQueuedRecords) {
    Sample last = samples.getLast();
    Sample current = takeSample(last, hasQueuedRecords);
    totals.getCommitDelays().onTick();
    Sample previous = samples.size() < WINDOW_TICKS ? samples.getFirst() : samples.removeFirst();
    Sample recent = samples.get(Math.max(0, samples.size() - RECENT_TICKS));
    samples.add(current);
    hasBacklog = current.backlogTickCount() - recent.backlogTickCount() >= MIN_BACKLOG_TICKS;
    double seconds = Math.max(1, current.timeNanos() - previous.timeNanos()) / 1e9;
    load =
        new BrokerLoad(
            Math.round((current.recordCount() - previous.recordCount()) / seconds),
            Math.round((current.appendedBytes() - previous.appendedBytes()) / seconds),
            Math.round((current.deliveredBytes() - previous.deliveredBytes()) / seconds),
            totals.getLeaderCount(),
            (current.writeDelayNanos() - previous.writeDelayNanos()) / WINDOW_TICKS,
            /* draining= */ false,
            producerBudget.encodeSketch(),
            context.storage().getDiskSpace(),
            context.network().isShortOfDescriptors(),
            BrokerDelays.getDefaultInstance(),
            BrokerUtilization.fromUsage(current.usage().subtract(recent.usage())),
            BrokerChecks.getDefaultInstance(),
            MemoryLimits.getDefaultInstance());
    updateRepairBudget(last, current);
  }

  private void updateRepairBudget(Sample last, Sample current) {
    RepairBudget budget = replicas.getRepairBudget();
    budget.setHeadroom(load.utilization().getHeadroom());
    if (current.appendedBytes() == last.appendedBytes()) {
      budget.recordIdleTick();
    } else {
      budget.recordDelay(
          current.usage().subtract(last.usage()).getQueueingDelayNanos()
              + current.writeDelayNanos()
              - last.writeDelayNanos()
              + totals.getCommitDelays().getPreviousTickDelayNanos(),
          hasBacklog || load.utilization().isSaturated());
    }
  }

  private Sample takeSample(Sample last, boolean hasQueuedRecords) {
    LoopUsage usage = context.loop().getUsage();
    long delayNanos =
        usage.subtract(last.usage()).getQueueingDelayNanos()
            + totals.getCommitDelays().getTickDelayNanos();
    // A broker without streams rarely has a write waiting, but its disk must still look slow.
    long writeDelayNanos =
        Math.max(context.storage().getWriteDelayNanos(), context.storage().getLastCommitNanos());
    return new Sample(
        context.loop().getMonotonicNanos(),
        totals.getAppendedRecordCount(),
        replicas.getAppendedBytes(),
        delivery.getDeliveredBytes(),
        usage,
        last.writeDelayNanos() + writeDelayNanos,
        last.backlogTickCount() + (hasQueuedRecords || delayNanos >= BACKLOG_DELAY_NANOS ? 1 : 0));
  }
}
