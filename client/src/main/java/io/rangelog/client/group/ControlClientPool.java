package io.rangelog.client.group;

import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.Limits;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Spreads the workers of a client over control connections. A broker stops reading a connection
 * with too many unanswered requests, and heartbeats that wait behind those would expire their
 * sessions. Used on the loop.
 */
final class ControlClientPool {
  /** A worker has two requests in flight, and as many are left for retries and other calls. */
  private static final int MAX_WORKERS_PER_CLIENT = Limits.MAX_UNANSWERED_CONTROL_REQUESTS / 4;

  private final GroupContext context;
  private final Map<ControlClient, Integer> workerCounts = new LinkedHashMap<>();

  ControlClientPool(GroupContext context) {
    this.context = context;
    workerCounts.put(context.control(), 0);
  }

  ControlClient acquireClient() {
    ControlClient client =
        workerCounts.entrySet().stream()
            .filter(entry -> entry.getValue() < MAX_WORKERS_PER_CLIENT)
            .map(Map.Entry::getKey)
            .findFirst()
            .orElseGet(() -> new ControlClient(context.loopContext()));
    workerCounts.merge(client, 1, Integer::sum);
    return client;
  }

  void releaseClient(ControlClient client) {
    if (workerCounts.merge(client, -1, Integer::sum) == 0 && !client.equals(context.control())) {
      workerCounts.remove(client);
      client.close();
    }
  }

  /** Also ends the requests of workers that are still joining. */
  void closeClients() {
    workerCounts.keySet().forEach(ControlClient::close);
  }
}
