package io.rangelog.broker.consumergroup;

import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.consumergroup.proto.GroupChange;
import io.rangelog.broker.consumergroup.proto.GroupCommand;
import io.rangelog.protocol.proto.OutboxProgress;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MemoryBudgets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Batches the changes and reads of all groups of a shard. An idle shard starts a Raft round at
 * once, and a busy one at a fixed interval, so the rounds and their fsyncs do not grow with the
 * count of workers. The intervals follow the wall clock, so all shards share packets and fsyncs.
 */
final class GroupProposer {
  private static final long FLUSH_INTERVAL_NANOS = 20_000_000;

  /**
   * Readers wait for a commit with outputs, so it has a shorter interval. That applies only while
   * no round is pending, so a slow shard gets fewer rounds. See journal/pipeline-speed.md.
   */
  private static final long OUTPUT_FLUSH_INTERVAL_NANOS = 4_000_000;

  /** Keeps a command, and the unapplied log, far below Raft's limits for the shard's topics. */
  private static final long MAX_UNAPPLIED_BYTES = MemoryBudgets.UNAPPLIED_GROUP_BYTES_PER_SHARD;

  private final ShardContext<List<Outcome>> context;
  private final EventLoop loop;
  private final LongSupplier getMaxStateBytes;
  private final Consumer<GroupKey> onKeysMoved;
  private GroupCommand.Builder command = GroupCommand.newBuilder();
  private List<Consumer<Outcome>> changeCallbacks = new ArrayList<>();
  private List<Runnable> readCallbacks = new ArrayList<>();
  private EventLoop.@Nullable Timer flushTimer;
  private long timerIntervalNanos;
  private long lastFlushNanos;
  private long lastFlushWallClockNanos;
  private boolean hasOutputCommit;
  private int pendingRoundCount;
  private long unappliedBytes;

  GroupProposer(
      ShardContext<List<Outcome>> context,
      LongSupplier getMaxStateBytes,
      Consumer<GroupKey> onKeysMoved) {
    this.getMaxStateBytes = getMaxStateBytes;
    this.onKeysMoved = onKeysMoved;
    this.context = context;
    this.loop = context.getLoop();
    this.lastFlushNanos = loop.getMonotonicNanos() - FLUSH_INTERVAL_NANOS;
  }

  boolean isFull() {
    return unappliedBytes > MAX_UNAPPLIED_BYTES;
  }

  /** {@code onApplied} runs after the whole command, so it may see later changes too. */
  void proposeChange(GroupChange.Builder builder, Consumer<Outcome> onApplied) {
    GroupChange change = builder.build();
    int sizeBytes = change.getSerializedSize();
    unappliedBytes += sizeBytes;
    command.addChanges(change);
    OutboxProgress outbox = change.getHeartbeat().getOutbox();
    hasOutputCommit |= outbox.getCommittedCount() > outbox.getPublishedCount();
    changeCallbacks.add(
        outcome -> {
          unappliedBytes -= sizeBytes;
          onApplied.accept(outcome);
          if (!change.hasHeartbeat()
              || change.getHeartbeat().getRelease()
              || change.getHeartbeat().getLeave()) {
            onKeysMoved.accept(GroupKey.fromChange(change));
          }
        });
    scheduleFlush();
  }

  /** Proposes a command without changes, which tells the state machine the time. */
  void proposeClock() {
    context.propose(encodeCommand(GroupCommand.newBuilder()), _ -> {});
  }

  /** Runs {@code callback} once a majority has confirmed this leadership after the call. */
  void confirmLeadership(Runnable callback) {
    readCallbacks.add(callback);
    scheduleFlush();
  }

  void stop() {
    hasOutputCommit = false;
    cancelFlush();
  }

  private void cancelFlush() {
    if (flushTimer != null) {
      flushTimer.cancel();
    }
  }

  private void scheduleFlush() {
    long intervalNanos =
        hasOutputCommit && pendingRoundCount == 0
            ? OUTPUT_FLUSH_INTERVAL_NANOS
            : FLUSH_INTERVAL_NANOS;
    if (flushTimer == null || intervalNanos < timerIntervalNanos) {
      cancelFlush();
      timerIntervalNanos = intervalNanos;
      long dueNanos =
          lastFlushNanos + intervalNanos - Math.floorMod(lastFlushWallClockNanos, intervalNanos);
      flushTimer = loop.schedule(Math.max(0, dueNanos - loop.getMonotonicNanos()), this::flush);
    }
  }

  private void flush() {
    flushTimer = null;
    hasOutputCommit = false;
    lastFlushWallClockNanos = loop.getWallClockNanos();
    lastFlushNanos = loop.getMonotonicNanos();
    List<Runnable> reads = readCallbacks;
    readCallbacks = new ArrayList<>();
    if (changeCallbacks.isEmpty()) {
      context.confirmLeadership(() -> reads.forEach(Runnable::run));
      return;
    }
    List<Consumer<Outcome>> callbacks = changeCallbacks;
    changeCallbacks = new ArrayList<>();
    pendingRoundCount++;
    context.propose(
        encodeCommand(command),
        outcomes -> {
          pendingRoundCount--;
          if (hasOutputCommit) {
            scheduleFlush();
          }
          for (int i = 0; i < callbacks.size(); i++) {
            callbacks.get(i).accept(outcomes.get(i));
          }
          reads.forEach(Runnable::run);
        });
    command = GroupCommand.newBuilder();
  }

  private byte[] encodeCommand(GroupCommand.Builder builder) {
    builder.setMaxStateBytes(getMaxStateBytes.getAsLong());
    builder.setRemembersSlices(true);
    return builder.setWallClockMillis(loop.getWallClockNanos() / 1_000_000).build().toByteArray();
  }
}
