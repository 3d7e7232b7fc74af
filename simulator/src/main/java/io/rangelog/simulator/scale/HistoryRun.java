package io.rangelog.simulator.scale;

import com.sun.management.ThreadMXBean;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.coordinator.shard.TopicShard;
import io.rangelog.broker.metadata.Effects;
import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulator.observation.Hosts;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Measures what a long history costs a shard's control loop. Times are the thread's CPU time, and
 * allocated bytes are their repeatable counterpart. The coordinator's brokers never answer.
 */
final class HistoryRun {
  private static final int SHARD = 0;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The cost of one uninterrupted task of the control loop. */
  record TaskCost(long cpuNanos, long allocatedBytes) {
    static TaskCost readTotals() {
      return new TaskCost(
          THREADS.getCurrentThreadCpuTime(), THREADS.getCurrentThreadAllocatedBytes());
    }

    static TaskCost measureTask(Runnable task) {
      TaskCost start = readTotals();
      task.run();
      TaskCost end = readTotals();
      return new TaskCost(end.cpuNanos - start.cpuNanos, end.allocatedBytes - start.allocatedBytes);
    }

    TaskCost computeMax(TaskCost other) {
      return new TaskCost(
          Math.max(cpuNanos, other.cpuNanos), Math.max(allocatedBytes, other.allocatedBytes));
    }

    @Override
    public String toString() {
      return "%4d ms %4d MB".formatted(cpuNanos / 1_000_000, allocatedBytes / 1_000_000);
    }
  }

  /**
   * The costs for one member.
   *
   * @param restore the longest task of the restore of a snapshot
   * @param takeover the longest task in the first 2 s of a new coordinator
   * @param rackLoss the longest task from a rack loss until repair has started
   */
  record Report(
      long heapBytes, TaskCost restore, TaskCost snapshot, TaskCost takeover, TaskCost rackLoss) {}

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("coordinator").createLoop("control");
  private final TopicShard shard =
      new TopicShard(SHARD, CoordinatorConfig.createDefault(), RangeBudget.createDefault(), loop);
  private boolean rackLost;

  static byte[] createSnapshot(int closedStreamCount) {
    return createSnapshot(closedStreamCount, /* isArchived= */ false);
  }

  static byte[] createSnapshot(int closedStreamCount, boolean isArchived) {
    return SyntheticHistory.createSnapshot(
        ShardIds.createId(SHARD, 1), closedStreamCount, isArchived);
  }

  /** Restores {@code snapshot}, takes a snapshot, starts a coordinator and fails a rack. */
  Report measureShard(byte[] snapshot) {
    long emptyHeapBytes = measureLiveHeapBytes();
    loop.execute(() -> shard.loadSnapshot(snapshot));
    TaskCost restoreCost = measureLongestTask(2);
    long heapBytes = measureLiveHeapBytes() - emptyHeapBytes;
    TaskCost snapshotCost = TaskCost.measureTask(shard::createSnapshot);
    loop.execute(() -> shard.startCoordinator(new Context()));
    TaskCost takeoverCost = measureLongestTask(2);
    rackLost = true;
    return new Report(heapBytes, restoreCost, snapshotCost, takeoverCost, measureLongestTask(65));
  }

  private TaskCost measureLongestTask(int seconds) {
    long endNanos = scheduler.getNowNanos() + TimeUnit.SECONDS.toNanos(seconds);
    TaskCost maxCost = new TaskCost(0, 0);
    while (scheduler.getNowNanos() < endNanos) {
      long eventCount = scheduler.getEventCount();
      maxCost =
          maxCost.computeMax(
              TaskCost.measureTask(
                  () ->
                      scheduler.runUntil(
                          () -> scheduler.getEventCount() > eventCount,
                          endNanos - scheduler.getNowNanos())));
    }
    return maxCost;
  }

  private static long measureLiveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private final class Context implements ShardContext<Effects> {
    @Override
    public FeatureVersion getFeatureVersion() {
      return FeatureVersion.NEWEST;
    }

    @Override
    public EventLoop getLoop() {
      return loop;
    }

    @Override
    public List<BrokerInfo> getBrokers() {
      return IntStream.range(0, SyntheticHistory.BROKER_COUNT)
          .mapToObj(this::describeBroker)
          .toList();
    }

    @Override
    public void propose(byte[] command, Consumer<Effects> onApplied) {
      confirmLeadership(() -> onApplied.accept(shard.apply(command)));
    }

    @Override
    public void confirmLeadership(Runnable callback) {
      loop.schedule(TimeUnit.MILLISECONDS.toNanos(1), callback);
    }

    @Override
    public void sendReports(int targetShard, StreamReports reports) {}

    @Override
    public void sendCommands(int brokerId, StreamCommands commands) {}

    private BrokerInfo describeBroker(int brokerId) {
      int rack = ScaleCluster.getRack(brokerId);
      return new BrokerInfo(
          BrokerEndpoint.newBuilder()
              .setBrokerId(brokerId)
              .setAddress(Hosts.formatBrokerAddress(brokerId))
              .setRack("rack" + rack)
              .build(),
          SyntheticHistory.getDiskId(brokerId),
          SyntheticHistory.getDiskId(brokerId),
          /* alive= */ !rackLost || rack != 0,
          /* downNanos= */ 0,
          BrokerLoad.NONE,
          BrokerMode.ACTIVE,
          DeclaredLosses.NONE,
          List.of());
    }
  }
}
