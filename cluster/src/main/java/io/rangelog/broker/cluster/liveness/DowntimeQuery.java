package io.rangelog.broker.cluster.liveness;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.DowntimeRequest;
import io.rangelog.broker.cluster.proto.DowntimeResponse;
import io.rangelog.broker.cluster.proto.DowntimeResponse.Downtime;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Sender;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Asks peers for the downtime of brokers that were already unreachable when this process started. A
 * coordinator on a new process would otherwise restart the repair delay. A lost response can only
 * prolong it.
 */
public final class DowntimeQuery {
  private final LocalBroker local;
  private final BrokerDirectory directory;
  private final Map<Long, List<DowntimeResponse>> responsesByRequestId = new HashMap<>();

  DowntimeQuery(LocalBroker local, BrokerDirectory directory) {
    this.local = local;
    this.directory = directory;
  }

  /** Asks {@code peerIds}, and applies the responses that arrive within the peer timeout. */
  public void queryPeers(List<Integer> peerIds) {
    if (directory.listDowntimes().stream().noneMatch(Downtime::getLowerBound)) {
      return;
    }
    long requestId = LocalBroker.createRandomId(local.getLoop());
    responsesByRequestId.put(requestId, new ArrayList<>());
    DowntimeRequest request = DowntimeRequest.newBuilder().setRequestId(requestId).build();
    for (int peerId : peerIds) {
      if (peerId != local.getBrokerId()) {
        directory.send(peerId, PeerFrame.newBuilder().setDowntimeRequest(request));
      }
    }
    local
        .getLoop()
        .schedule(local.getTimeouts().peerTimeoutNanos(), () -> applyResponses(requestId));
  }

  public void onRequest(Sender sender, DowntimeRequest request) {
    DowntimeResponse.Builder response =
        DowntimeResponse.newBuilder()
            .setRequestId(request.getRequestId())
            .addAllDowntimes(directory.listDowntimes());
    directory.sendResponse(sender, PeerFrame.newBuilder().setDowntimeResponse(response));
  }

  public void onResponse(DowntimeResponse response) {
    List<DowntimeResponse> responses = responsesByRequestId.get(response.getRequestId());
    if (responses != null) {
      responses.add(response);
    }
  }

  /**
   * Returns the longest downtime that any response reports, but at most the time since any
   * responder last reached the disk. One partitioned peer thus cannot shorten a wait.
   */
  static long computeDowntimeNanos(List<DowntimeResponse> responses, long diskId) {
    long longestNanos = 0;
    long limitNanos = Long.MAX_VALUE;
    for (DowntimeResponse response : responses) {
      Downtime downtime =
          response.getDowntimesList().stream()
              .filter(entry -> entry.getDiskId() == diskId)
              .findFirst()
              .orElse(Downtime.getDefaultInstance());
      longestNanos = Math.max(longestNanos, downtime.getDurationNanos());
      if (!downtime.getLowerBound()) {
        limitNanos = Math.min(limitNanos, downtime.getDurationNanos());
      }
    }
    return Math.min(longestNanos, limitNanos);
  }

  private void applyResponses(long requestId) {
    List<DowntimeResponse> responses = requireNonNull(responsesByRequestId.remove(requestId));
    directory.extendDowntimes(diskId -> computeDowntimeNanos(responses, diskId));
  }
}
