package io.rangelog.broker.dataplane.produce;

import io.rangelog.runtime.Connection;
import java.util.ArrayList;
import java.util.List;

/**
 * Charges one connection's requests to its token. A pause follows each request, so every new
 * connection would send one for free. Its first request therefore waits if the token is in debt.
 */
final class ProduceQuota {
  private final Connection connection;
  private final List<byte[]> heldRequests = new ArrayList<>(0);
  private boolean hasCharged;

  /** Outlasts a held request that is dropped for its send time, and then covers its repeat. */
  private int prepaidBytes;

  ProduceQuota(Connection connection) {
    this.connection = connection;
  }

  /** Returns whether the next request must wait for {@link #takeHeldRequests}. */
  boolean mustHoldRequest() {
    return !heldRequests.isEmpty() || (!hasCharged && connection.chargeQuota(0) > 0);
  }

  boolean hasHeldRequests() {
    return !heldRequests.isEmpty();
  }

  /** Returns the pause that starts now, or 0 for a request that was read before the pause. */
  long holdRequest(byte[] payload) {
    heldRequests.add(payload);
    connection.setRetainedBytes(heldRequests.stream().mapToLong(held -> held.length).sum());
    if (hasCharged) {
      return 0;
    }
    hasCharged = true;
    prepaidBytes = payload.length;
    return connection.chargeQuota(payload.length);
  }

  List<byte[]> takeHeldRequests() {
    List<byte[]> requests = List.copyOf(heldRequests);
    if (!requests.isEmpty()) {
      heldRequests.clear();
      connection.setRetainedBytes(0);
    }
    return requests;
  }

  /** Returns the pause that must follow an admitted request. */
  long chargeRequest(int sizeBytes) {
    int unpaidBytes = Math.max(0, sizeBytes - prepaidBytes);
    prepaidBytes -= sizeBytes - unpaidBytes;
    hasCharged = true;
    return unpaidBytes == 0 ? 0 : connection.chargeQuota(unpaidBytes);
  }
}
