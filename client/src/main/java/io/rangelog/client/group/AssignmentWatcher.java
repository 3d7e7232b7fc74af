package io.rangelog.client.group;

import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.GroupLimits;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.runtime.EventLoop;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request at the coordinator that returns when a worker's keys change. Heartbeats find the
 * same change up to a second later, so a failure is only retried. Used on the loop.
 */
final class AssignmentWatcher {
  private final EventLoop loop;
  private final ControlClient control;
  private final GroupId group;
  private final LongConsumer onGenerationEnded;
  private ControlRequest.@Nullable Builder pendingRequest;
  private long nextWatchNanos;
  private boolean failing;

  AssignmentWatcher(
      EventLoop loop, ControlClient control, GroupId group, LongConsumer onGenerationEnded) {
    this.loop = loop;
    this.control = control;
    this.group = group;
    this.onGenerationEnded = onGenerationEnded;
    this.nextWatchNanos = loop.getMonotonicNanos();
  }

  /** Sends a request, unless one is pending or has failed recently. */
  void watchGeneration(long workerId, long generation) {
    if (pendingRequest != null || loop.getMonotonicNanos() - nextWatchNanos < 0) {
      return;
    }
    GroupRequest.Builder body = GroupRequest.newBuilder();
    body.getWatchBuilder().setWorkerId(workerId).setGeneration(generation);
    pendingRequest = group.createRequest(body);
    control.sendRequest(
        pendingRequest,
        response -> {
          pendingRequest = null;
          failing = false;
          if (response.getGroupResponse().getAssignmentChanged()) {
            onGenerationEnded.accept(generation);
          }
        },
        error -> {
          pendingRequest = null;
          failing = true;
          nextWatchNanos = loop.getMonotonicNanos() + GroupLimits.MAX_WATCH_TIME.toNanos();
        });
  }

  /** Returns whether the last request failed, as all do until an upgrade is finalized. */
  boolean isFailing() {
    return failing;
  }

  void stop() {
    if (pendingRequest != null) {
      control.cancelLookup(pendingRequest);
    }
  }
}
