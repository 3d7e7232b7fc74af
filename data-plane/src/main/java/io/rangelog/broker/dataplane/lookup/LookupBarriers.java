package io.rangelog.broker.dataplane.lookup;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.leader.StreamLeader;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Commits one barrier for all lookups of a batch that have the same leader. On the data loop. */
final class LookupBarriers {
  interface LeaderFinder {
    @Nullable StreamLeader findLeader(long topicId, long keyHash);
  }

  /** Every record of {@code intervals} that was acknowledged earlier is at or below it. */
  record Barrier(long streamId, IntervalSet intervals, long position) {}

  /** {@code callback} gets null if this broker cannot commit a barrier for the key. */
  record Request(long topicId, long keyHash, Consumer<@Nullable Barrier> callback) {}

  /** The requests that wait for one barrier. Instances compare by identity. */
  private static final class Batch {
    private final StreamLeader leader;
    private final EventLoop callbackLoop;
    private final List<Request> requests = new ArrayList<>();

    Batch(StreamLeader leader, EventLoop callbackLoop) {
      this.leader = leader;
      this.callbackLoop = callbackLoop;
    }
  }

  private final EventLoop dataLoop;
  private final LeaderFinder leaders;
  private final Set<Batch> uncommittedBatches = new LinkedHashSet<>();
  private boolean isCheckScheduled;

  LookupBarriers(EventLoop dataLoop, LeaderFinder leaders) {
    this.dataLoop = dataLoop;
    this.leaders = leaders;
  }

  /** Runs the callback of each request exactly once, on {@code callbackLoop}. */
  void appendBarriers(List<Request> requests, EventLoop callbackLoop) {
    Map<StreamLeader, Batch> batchesByLeader = new LinkedHashMap<>();
    for (Request request : requests) {
      StreamLeader leader = leaders.findLeader(request.topicId(), request.keyHash());
      if (leader == null || leader.isStalled()) {
        callbackLoop.execute(() -> request.callback().accept(null));
      } else {
        batchesByLeader
            .computeIfAbsent(leader, _ -> new Batch(leader, callbackLoop))
            .requests
            .add(request);
      }
    }
    for (Batch batch : batchesByLeader.values()) {
      uncommittedBatches.add(batch);
      batch.leader.appendBarrier(
          (intervals, position) ->
              finishBatch(batch, new Barrier(batch.leader.getStreamId(), intervals, position)));
    }
    scheduleCheck();
  }

  private void finishBatch(Batch batch, @Nullable Barrier barrier) {
    if (uncommittedBatches.remove(batch)) {
      List<Request> requests = List.copyOf(batch.requests);
      batch.requests.clear();
      batch.callbackLoop.execute(
          () -> requests.forEach(request -> request.callback().accept(barrier)));
    }
  }

  /** A stalled leader may never commit, and a stopped one drops its callbacks. */
  private void scheduleCheck() {
    if (isCheckScheduled || uncommittedBatches.isEmpty()) {
      return;
    }
    isCheckScheduled = true;
    dataLoop.schedule(
        DataPlaneConfig.TICK_NANOS,
        () -> {
          isCheckScheduled = false;
          uncommittedBatches.stream()
              .filter(batch -> batch.leader.isStalled())
              .toList()
              .forEach(batch -> finishBatch(batch, null));
          scheduleCheck();
        });
  }
}
