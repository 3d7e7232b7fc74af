package io.rangelog.broker;

import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.broker.cluster.proto.BrokerChecks;
import io.rangelog.broker.cluster.proto.MemoryLimits;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.broker.dataplane.leader.LeaderTotals;
import io.rangelog.broker.dataplane.produce.AdmissionDelays;
import io.rangelog.broker.dataplane.producerstate.table.ProducerBudget;
import io.rangelog.broker.dataplane.replica.ReplicaStore;
import io.rangelog.broker.dataplane.replica.repair.RepairBudget;
import io.rangelog.broker.proto.BrokerReport;
import io.rangelog.protocol.proto.BrokerDelays;
import io.rangelog.protocol.proto.Placement;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.LoopUsage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the data plane's counters into the broker's gossiped load and its planner report. */
final class LoadSampler {
  private static final Logger LOG = LoggerFactory.getLogger(LoadSampler.class);

  /** The rates are means over this many ticks. */
  private static final int WINDOW_TICKS = 10;

  /** The utilization and the backlog use a shorter window, so that saturation shows early. */
  private static final int RECENT_TICKS = 5;

  private static final int MIN_BACKLOG_TICKS = 2;
  private static final long BACKLOG_DELAY_NANOS = 40_000_000;

  /** A client states the age of its records from 200 ms on. */
  private static final long MIN_WAIT_NANOS = 200_000_000;

  /** The log's thread waits for a core before a write, and again after its sync. */
  private static final int CPU_WAITS_PER_WRITE = 2;

  /** The last two components are of one tick. The others are totals since the process started. */
  private record Sample(
      long timeNanos,
      long recordCount,
      long appendedBytes,
      long deliveredBytes,
      LoopUsage usage,
      List<LoopUsage> ioUsages,
      long writeDelayNanos,
      long backlogTickCount,
      double ledLoad,
      AdmissionDelays.Tick admission,
      long commitDelayNanos) {}

  private final DataContext context;
  private final List<EventLoop> ioLoops;
  private final LeaderTotals totals;
  private final ReplicaStore replicas;
  private final DeliveryService delivery;
  private final ProducerBudget producerBudget;
  private final List<Sample> samples = new ArrayList<>();
  private final BacklogLog backlogLog = new BacklogLog(LOG::info);
  private volatile boolean hasBacklog;
  private volatile BrokerReport report = BrokerReport.getDefaultInstance();
  private volatile BrokerLoad load = BrokerLoad.NONE;

  LoadSampler(
      DataContext context,
      List<EventLoop> ioLoops,
      LeaderTotals totals,
      ReplicaStore replicas,
      DeliveryService delivery,
      ProducerBudget producerBudget) {
    this.producerBudget = producerBudget;
    this.context = context;
    this.ioLoops = ioLoops;
    this.totals = totals;
    this.replicas = replicas;
    this.delivery = delivery;
    samples.add(
        new Sample(
            context.loop().getMonotonicNanos(),
            0,
            0,
            0,
            context.loop().getUsage(),
            readIoUsages(),
            0,
            0,
            0,
            new AdmissionDelays.Tick(-1, false, false),
            0));
  }

  /** Any thread may call this. */
  BrokerLoad getLoad() {
    return load;
  }

  /** Any thread may call this. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Any thread may call this. */
  BrokerReport getReport() {
    return report;
  }

  void onTick(AdmissionDelays.Tick admission) {
    Sample last = samples.getLast();
    Sample current = takeSample(last, admission);
    if (admission.medianNanos() >= MIN_WAIT_NANOS) {
      totals.addBacklogTick();
    }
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
            computeUtilization(recent, current),
            BrokerChecks.getDefaultInstance(),
            MemoryLimits.getDefaultInstance());
    report = createReport(recent, samples.subList(samples.indexOf(recent) + 1, samples.size()));
    updateRepairBudget(last, current);
    backlogLog.addSample(
        current.timeNanos(),
        admission.medianNanos(),
        current.commitDelayNanos(),
        delivery.getStatistics().laggingSubscriptionCount(),
        load);
  }

  private List<LoopUsage> readIoUsages() {
    return ioLoops.stream().map(EventLoop::getUsage).toList();
  }

  /** Every record passes the data loop and an I/O loop, so the busiest one is the limit. */
  private static List<LoopUsage> listUsages(Sample start, Sample end) {
    List<LoopUsage> usages = new ArrayList<>(List.of(end.usage().subtract(start.usage())));
    for (int index = 0; index < end.ioUsages().size(); index++) {
      usages.add(end.ioUsages().get(index).subtract(start.ioUsages().get(index)));
    }
    return usages;
  }

  private static BrokerUtilization computeUtilization(Sample start, Sample end) {
    return listUsages(start, end).stream()
        .map(BrokerUtilization::fromUsage)
        .max(Comparator.comparingInt(BrokerUtilization::percent))
        .orElseThrow();
  }

  private BrokerReport createReport(Sample start, List<Sample> ticks) {
    Sample end = ticks.getLast();
    double seconds = Math.max(1, end.timeNanos() - start.timeNanos()) / 1e9;
    long admissionNanos = computeMedian(ticks, sample -> sample.admission().medianNanos());
    long commitNanos = computeMedian(ticks, Sample::commitDelayNanos);
    List<AdmissionDelays.Tick> queuedTicks =
        ticks.stream().map(Sample::admission).filter(AdmissionDelays.Tick::isQueued).toList();
    boolean isQueued = 2 * queuedTicks.size() > ticks.size();
    Placement.Resource bottleneck = Placement.Resource.NONE;
    if (load.utilization().isSaturated()) {
      bottleneck = Placement.Resource.CPU;
    } else if (isQueued) {
      bottleneck =
          queuedTicks.getLast().isDiskLimited() ? Placement.Resource.DISK : Placement.Resource.CPU;
    }
    double busyFraction =
        listUsages(start, end).stream().mapToDouble(LoopUsage::getBusyFraction).max().orElseThrow();
    return BrokerReport.newBuilder()
        .setLedLoad((end.ledLoad() - start.ledLoad()) / seconds)
        .setDelayNanos(admissionNanos + commitNanos)
        .setCommitDelayNanos(commitNanos)
        .setBusyPercent((int) Math.round(100 * busyFraction))
        .setBottleneck(bottleneck)
        .setUtilizationPercent(load.utilization().percent())
        .build();
  }

  /** Returns the median of the values that are not negative, or 0. */
  private static long computeMedian(List<Sample> ticks, ToLongFunction<Sample> getValue) {
    long[] values =
        ticks.stream().mapToLong(getValue).filter(value -> value >= 0).sorted().toArray();
    return values.length == 0 ? 0 : values[values.length / 2];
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

  private Sample takeSample(Sample last, AdmissionDelays.Tick admission) {
    LoopUsage usage = context.loop().getUsage();
    long queueingNanos = usage.subtract(last.usage()).getQueueingDelayNanos();
    long delayNanos = queueingNanos + totals.getCommitDelays().getTickDelayNanos();
    // A broker without streams rarely has a write waiting, but its disk must still look slow.
    long writeDelayNanos =
        Math.max(context.storage().getWriteDelayNanos(), context.storage().getLastCommitNanos());
    // A slow disk loses all its streams, which a host that withholds CPU time must not cause.
    writeDelayNanos -=
        Math.min(CPU_WAITS_PER_WRITE * queueingNanos, Math.max(0, writeDelayNanos - 1));
    return new Sample(
        context.loop().getMonotonicNanos(),
        totals.getAppendedRecordCount(),
        replicas.getAppendedBytes(),
        delivery.getDeliveredBytes(),
        usage,
        readIoUsages(),
        last.writeDelayNanos() + writeDelayNanos,
        last.backlogTickCount()
            + (admission.isQueued() || delayNanos >= BACKLOG_DELAY_NANOS ? 1 : 0),
        totals.getAppendedLoad(),
        admission,
        delayNanos);
  }
}
