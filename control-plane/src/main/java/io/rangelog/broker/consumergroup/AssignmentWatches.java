package io.rangelog.broker.consumergroup;

import io.rangelog.protocol.GroupLimits;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupResponse;
import io.rangelog.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Holds at most one request per worker until its generation changes. The answer is only a hint to
 * send a heartbeat early, so it needs no confirmation of the leadership.
 */
final class AssignmentWatches {
  private record Watch(
      GroupRequest.Watch request,
      Consumer<GroupResponse.Builder> responder,
      EventLoop.Timer timer) {}

  private final EventLoop loop;
  private final GroupTable table;
  private final Map<GroupKey, Map<Long, Watch>> watchesByGroup = new HashMap<>();

  AssignmentWatches(EventLoop loop, GroupTable table) {
    this.loop = loop;
    this.table = table;
  }

  void addWatch(
      GroupKey key, GroupRequest.Watch request, Consumer<GroupResponse.Builder> responder) {
    long workerId = request.getWorkerId();
    answerWatch(key, workerId);
    EventLoop.Timer timer =
        loop.schedule(GroupLimits.MAX_WATCH_TIME.toNanos(), () -> answerWatch(key, workerId));
    watchesByGroup
        .computeIfAbsent(key, _ -> new LinkedHashMap<>())
        .put(workerId, new Watch(request, responder, timer));
    if (hasChanged(key, request)) {
      answerWatch(key, workerId);
    }
  }

  void answerChangedWatches(GroupKey key) {
    for (Watch watch : List.copyOf(watchesByGroup.getOrDefault(key, Map.of()).values())) {
      if (hasChanged(key, watch.request())) {
        answerWatch(key, watch.request().getWorkerId());
      }
    }
  }

  private void answerWatch(GroupKey key, long workerId) {
    Map<Long, Watch> watches = watchesByGroup.get(key);
    Watch watch = watches == null ? null : watches.remove(workerId);
    if (watch != null) {
      watchesByGroup.remove(key, Map.of());
      watch.timer().cancel();
      watch
          .responder()
          .accept(
              GroupResponse.newBuilder().setAssignmentChanged(hasChanged(key, watch.request())));
    }
  }

  private boolean hasChanged(GroupKey key, GroupRequest.Watch request) {
    Group group = table.findGroup(key);
    GroupMember worker = group == null ? null : group.findWorker(request.getWorkerId());
    return worker == null || worker.generation() != request.getGeneration();
  }
}
