package io.rangelog.broker.coordinator;

import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.metadata.Effects;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.Command;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Proposes the changes of one loop pass as one Raft command, stamped with the shard's clocks. */
public final class ChangeProposer {
  private static final int TARGET_COMMAND_BYTES = 512 << 10;

  private final ShardContext<Effects> context;
  private final EventLoop loop;
  private final Consumer<Effects> effectsListener;
  private final CoalescedTask flushTask;

  /** The time between the last committed command and the start of this term is not counted. */
  private final long elapsedOffsetNanos;

  private List<Change> changes = new ArrayList<>();
  private List<Runnable> callbacks = new ArrayList<>();
  private int sizeBytes;

  ChangeProposer(
      ShardContext<Effects> context,
      EventLoop loop,
      long committedElapsedNanos,
      Consumer<Effects> effectsListener) {
    this.context = context;
    this.loop = loop;
    this.effectsListener = effectsListener;
    this.flushTask = new CoalescedTask(loop, this::flush);
    this.elapsedOffsetNanos = committedElapsedNanos - loop.getMonotonicNanos();
  }

  public long getElapsedNanos() {
    return loop.getMonotonicNanos() + elapsedOffsetNanos;
  }

  /** Returns the version whose changes may be proposed. */
  public FeatureVersion getFeatureVersion() {
    return context.getFeatureVersion();
  }

  public void propose(Change.Builder change) {
    propose(change, () -> {});
  }

  /** {@code onApplied} runs whether or not the change's precondition held. */
  public void propose(Change.Builder change, Runnable onApplied) {
    changes.add(change.build());
    callbacks.add(onApplied);
    sizeBytes += changes.getLast().getSerializedSize();
    if (sizeBytes >= TARGET_COMMAND_BYTES) {
      flush();
    } else {
      flushTask.request();
    }
  }

  /** Runs {@code callback} once the metadata is known to be current. */
  public void confirmLeadership(Runnable callback) {
    context.confirmLeadership(callback);
  }

  private void flush() {
    if (changes.isEmpty()) {
      return;
    }
    Command command =
        Command.newBuilder()
            .setFormatVersion(ShardMetadata.getFormatVersion(context.getFeatureVersion()))
            .setElectionCount(context.getElectionCount())
            .setElapsedNanos(getElapsedNanos())
            .setWallClockNanos(loop.getWallClockNanos())
            .addAllChanges(changes)
            .build();
    List<Runnable> commandCallbacks = callbacks;
    changes = new ArrayList<>();
    callbacks = new ArrayList<>();
    sizeBytes = 0;
    context.propose(
        command.toByteArray(),
        effects -> {
          commandCallbacks.forEach(Runnable::run);
          effectsListener.accept(effects);
        });
  }
}
