package io.rangelog.broker.dataplane.common;

import io.rangelog.broker.proto.ArchiveStatus;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.ShardIds;
import io.rangelog.runtime.CoalescedTask;
import java.util.Map;
import java.util.TreeMap;

/** Sends the stream reports of one loop pass as one message per coordinator. */
public final class ReportSender {
  private final DataContext context;
  private final Map<Integer, StreamReports.Builder> reportsByShard = new TreeMap<>();
  private final CoalescedTask flushTask;

  public ReportSender(DataContext context) {
    this.context = context;
    this.flushTask = new CoalescedTask(context.loop(), this::flushReports);
  }

  public void send(LeaderStatus status) {
    getReports(status.getStreamId()).addLeaderStatuses(status);
  }

  public void send(ReplicaStatus status) {
    getReports(status.getStreamId()).addReplicaStatuses(status);
  }

  public void send(ArchiveStatus status) {
    getReports(status.getStreamId()).addArchiveStatuses(status);
  }

  public void send(CopyList list) {
    getReports(list.getFloorId()).addCopyLists(list);
  }

  private StreamReports.Builder getReports(long streamId) {
    flushTask.request();
    return reportsByShard.computeIfAbsent(
        ShardIds.getShard(streamId), _ -> StreamReports.newBuilder().setSender(context.identity()));
  }

  private void flushReports() {
    reportsByShard.forEach(
        (shard, reports) -> context.controlPlane().sendReports(shard, reports.build()));
    reportsByShard.clear();
  }
}
