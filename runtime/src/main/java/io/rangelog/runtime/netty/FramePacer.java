package io.rangelog.runtime.netty;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Limits the large frames that a listener's clients send at the same time. If all were read at
 * once, they would exceed the limit of {@link ClientAccounts}, and each would be evicted before it
 * is complete. The others wait in their sockets, and clients take turns. Thread-safe.
 */
final class FramePacer {
  static final int MIN_FRAME_BYTES = 64 << 10;

  /**
   * A slower frame continues without its permit, so a stalled client delays others only briefly.
   */
  static final long PERMIT_NANOS = 1_000_000_000;

  private final long capacityBytes;

  /** In the order of the clients' next turns. */
  private final Map<String, Set<Permit>> waitingPermitsByClient = new LinkedHashMap<>();

  private long grantedBytes;

  FramePacer(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  private void grantWaitingPermits() {
    while (grantedBytes < capacityBytes && !waitingPermitsByClient.isEmpty()) {
      String clientName = waitingPermitsByClient.keySet().iterator().next();
      Set<Permit> permits = Objects.requireNonNull(waitingPermitsByClient.remove(clientName));
      Permit permit = permits.iterator().next();
      permits.remove(permit);
      if (!permits.isEmpty()) {
        waitingPermitsByClient.put(clientName, permits);
      }
      permit.markGranted();
      permit.onGranted.accept(permit);
    }
  }

  /** The right to read one frame. */
  final class Permit {
    private final String clientName;
    private final int sizeBytes;
    private final Consumer<Permit> onGranted;
    private boolean granted;

    /**
     * {@code onGranted} runs on any thread after {@link #tryAcquire} has failed, and must not
     * block.
     */
    Permit(String clientName, int sizeBytes, Consumer<Permit> onGranted) {
      this.clientName = clientName;
      this.sizeBytes = sizeBytes;
      this.onGranted = onGranted;
    }

    /** Returns whether the permit is granted at once. Otherwise it waits for its turn. */
    boolean tryAcquire() {
      synchronized (FramePacer.this) {
        if (grantedBytes < capacityBytes) {
          markGranted();
        } else {
          waitingPermitsByClient
              .computeIfAbsent(clientName, name -> new LinkedHashSet<>())
              .add(this);
        }
        return granted;
      }
    }

    /** Ends the grant or the wait. May be called repeatedly. */
    void release() {
      synchronized (FramePacer.this) {
        grantedBytes -= granted ? sizeBytes : 0;
        granted = false;
        waitingPermitsByClient.computeIfPresent(
            clientName,
            (name, permits) -> permits.remove(this) && permits.isEmpty() ? null : permits);
        grantWaitingPermits();
      }
    }

    private void markGranted() {
      granted = true;
      grantedBytes += sizeBytes;
    }
  }
}
