package io.rangelog.client.produce;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.Routes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the connections that hold records of one topic for a broker that no longer leads their
 * keys. A broker rejects only the records that reach it, which can take minutes on a slow link.
 */
final class OutdatedRouteDetector {
  private static final long REJECTION_TIMEOUT_NANOS = 2_000_000_000;

  private long lastCheckNanos;

  /** The misrouted records of the previous check. */
  private Set<PendingRecord> misroutedRecords = Set.of();

  /**
   * Replaces each connection that still holds a record that the previous check found misrouted. A
   * timely broker has rejected it by then, and its connection keeps the other records.
   */
  void replaceOutdatedConnections(
      TopicSender topic,
      Routes freshRoutes,
      List<ClientProduceConnection> connections,
      long nowNanos) {
    if (!misroutedRecords.isEmpty() && nowNanos - lastCheckNanos < REJECTION_TIMEOUT_NANOS) {
      return;
    }
    lastCheckNanos = nowNanos;
    IntervalMap<String> leaderAddresses = new IntervalMap<>();
    for (Routes.Run run : freshRoutes.getRunsList()) {
      if (!run.getLeaderAddress().isEmpty()) {
        leaderAddresses.put(HashInterval.fromProto(run.getInterval()), run.getLeaderAddress());
      }
    }
    Set<PendingRecord> previousRecords = misroutedRecords;
    misroutedRecords = new HashSet<>();
    for (ClientProduceConnection connection : connections) {
      PendingRecord misrouted =
          connection
              .streamRecords()
              .filter(
                  record -> {
                    String address = leaderAddresses.get(record.keyHash);
                    return record.producer.topic == topic
                        && address != null
                        && !address.equals(connection.getAddress());
                  })
              .findFirst()
              .orElse(null);
      if (misrouted != null && previousRecords.contains(misrouted)) {
        connection.changePath();
      } else if (misrouted != null) {
        misroutedRecords.add(misrouted);
      }
    }
  }
}
