package io.rangelog.client.produce;

import io.rangelog.client.produce.RouteTable.Route;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.Routes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Finds the connections that hold records of one topic for a broker that no longer leads their
 * keys. A broker rejects only the records that reach it, which can take minutes on a slow link.
 */
final class OutdatedRouteDetector {
  private static final long REJECTION_TIMEOUT_NANOS = 2_000_000_000;

  private long lastCheckNanos;

  /** The oldest misrouted record of each connection at the previous check. */
  private Map<String, PendingRecord> misroutedRecordsByAddress = Map.of();

  /**
   * Returns the addresses whose connections still hold the record that the previous check found
   * misrouted. A timely broker has rejected it by then, and its connection keeps the other records.
   */
  List<String> findOutdatedAddresses(
      Routes freshRoutes, RouteTable routes, KeyQueues queues, long nowNanos) {
    if (!misroutedRecordsByAddress.isEmpty()
        && nowNanos - lastCheckNanos < REJECTION_TIMEOUT_NANOS) {
      return List.of();
    }
    lastCheckNanos = nowNanos;
    Map<String, PendingRecord> previousRecords = misroutedRecordsByAddress;
    Map<String, PendingRecord> records = new LinkedHashMap<>();
    for (Routes.Run run : freshRoutes.getRunsList()) {
      String leaderAddress = run.getLeaderAddress();
      for (IntervalMap.Entry<Route> entry :
          routes.listEntries(HashInterval.fromProto(run.getInterval()))) {
        String address = entry.value().address();
        if (entry.value().usesConnection()
            && !leaderAddress.isEmpty()
            && !leaderAddress.equals(address)) {
          for (KeyQueue queue : queues.isolateQueues(entry.interval())) {
            PendingRecord oldest = queue.getOldestRecord();
            if (oldest != null && (queue.isBound() || oldest.inFlight)) {
              records.merge(address, oldest, BinaryOperator.minBy(PendingRecord.SEND_ORDER));
            }
          }
        }
      }
    }
    List<String> outdatedAddresses =
        records.keySet().stream()
            .filter(address -> records.get(address) == previousRecords.get(address))
            .toList();
    outdatedAddresses.forEach(records::remove);
    misroutedRecordsByAddress = records;
    return outdatedAddresses;
  }
}
