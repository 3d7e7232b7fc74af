package io.rangelog.client.produce;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides on which connections named producers may report their acknowledged spans. A restore from
 * a backup drops acknowledged records, and a report of those would make their resends duplicates.
 * It also restarts every broker, so spans stay valid while a known leader process still runs.
 *
 * <p>A connection is <i>verified</i> if it leads to the process that its address had before. At an
 * address that is new to the client, it is verified by a <i>witness</i>: a verified connection that
 * answers a later request. In all other cases, the client forgets its spans.
 */
final class LeaderProcesses {
  /** A client may send nothing to the leaders that could be witnesses. */
  private static final long WITNESS_TIMEOUT_NANOS = 2_000_000_000;

  private record NewProcess(long processId, long openNanos) {}

  private final Runnable forgetSpans;
  private final Map<String, Long> processIdsByAddress = new HashMap<>();

  /** The connections that await a witness, the oldest first. */
  private final Map<ClientProduceConnection, NewProcess> newProcesses = new LinkedHashMap<>();

  LeaderProcesses(Runnable forgetSpans) {
    this.forgetSpans = forgetSpans;
  }

  /** {@code processId} is 0 if the leader does not name its process. */
  void onProcessId(ClientProduceConnection connection, long processId, long nowNanos) {
    Long previousId = processIdsByAddress.get(connection.getAddress());
    if (processId != 0 && previousId != null && previousId == processId) {
      connection.markVerified();
      return;
    }
    newProcesses.put(connection, new NewProcess(processId, nowNanos));
    if (processId == 0 || previousId != null || processIdsByAddress.isEmpty()) {
      forgetSpansAndVerifyAll();
    }
  }

  /** {@code sendNanos} is the time at which {@code connection} sent a request that is answered. */
  void onAnswer(ClientProduceConnection connection, long sendNanos) {
    if (connection.isVerified()) {
      while (!newProcesses.isEmpty() && sendNanos - getOldestOpenNanos() > 0) {
        verifyOldestConnection();
      }
    }
  }

  void onClose(ClientProduceConnection connection) {
    newProcesses.remove(connection);
  }

  void onTick(long nowNanos) {
    if (!newProcesses.isEmpty() && nowNanos - getOldestOpenNanos() > WITNESS_TIMEOUT_NANOS) {
      forgetSpansAndVerifyAll();
    }
  }

  private void forgetSpansAndVerifyAll() {
    forgetSpans.run();
    while (!newProcesses.isEmpty()) {
      verifyOldestConnection();
    }
  }

  private long getOldestOpenNanos() {
    return newProcesses.values().iterator().next().openNanos();
  }

  private void verifyOldestConnection() {
    Map.Entry<ClientProduceConnection, NewProcess> oldest =
        newProcesses.entrySet().iterator().next();
    ClientProduceConnection connection = oldest.getKey();
    processIdsByAddress.put(connection.getAddress(), oldest.getValue().processId());
    newProcesses.remove(connection);
    connection.markVerified();
  }
}
