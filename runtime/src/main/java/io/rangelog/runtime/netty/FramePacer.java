package io.rangelog.runtime.netty;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits the large frames that a listener's clients send at the same time. If all were read at
 * once, they would exceed the limit of {@link ClientAccounts}, and each would be evicted before it
 * is complete. The others wait in their sockets, and clients take turns. Thread-safe.
 *
 * <p>A permit has a short <i>turn</i>, which limits how fast frames start, and a <i>reservation</i>
 * of memory, which lasts while its frame advances.
 */
final class FramePacer {
  static final int MIN_FRAME_BYTES = 64 << 10;

  /** A slower frame continues without its turn, so a slow client delays others only briefly. */
  static final long TURN_NANOS = 1_000_000_000;

  /**
   * A frame that receives less than {@link #MIN_PROGRESS_BYTES} in this time is stalled. It
   * continues without its permit, so later frames may evict it.
   */
  static final long PROGRESS_INTERVAL_NANOS = 3_000_000_000L;

  static final int MIN_PROGRESS_BYTES = 4 << 10;

  private final long maxTurnBytes;
  private final long maxReservedBytes;

  /** In the order of the clients' next turns. */
  private final Map<String, Set<Permit>> waitingPermitsByClient = new LinkedHashMap<>();

  private final Map<String, Long> reservedBytesByClient = new HashMap<>();
  private long turnBytes;
  private long reservedBytes;

  FramePacer(long maxTurnBytes, long maxReservedBytes) {
    this.maxTurnBytes = maxTurnBytes;
    this.maxReservedBytes = maxReservedBytes;
  }

  /** A client reserves no more than it leaves free, so it cannot exclude the other clients. */
  private boolean canGrantPermit(String clientName) {
    return turnBytes < maxTurnBytes
        && reservedBytesByClient.getOrDefault(clientName, 0L) < maxReservedBytes - reservedBytes;
  }

  private @Nullable String findNextClient() {
    return turnBytes >= maxTurnBytes || reservedBytes >= maxReservedBytes
        ? null
        : waitingPermitsByClient.keySet().stream()
            .filter(this::canGrantPermit)
            .findFirst()
            .orElse(null);
  }

  private void grantWaitingPermits() {
    String clientName;
    while ((clientName = findNextClient()) != null) {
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
    private boolean hasTurn;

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
        if (canGrantPermit(clientName)) {
          markGranted();
        } else {
          waitingPermitsByClient
              .computeIfAbsent(clientName, name -> new LinkedHashSet<>())
              .add(this);
        }
        return granted;
      }
    }

    /** Keeps the reservation. May be called repeatedly. */
    void endTurn() {
      synchronized (FramePacer.this) {
        turnBytes -= hasTurn ? sizeBytes : 0;
        hasTurn = false;
        grantWaitingPermits();
      }
    }

    /** Ends the grant or the wait. May be called repeatedly. */
    void release() {
      synchronized (FramePacer.this) {
        if (granted) {
          addReservedBytes(-sizeBytes);
        }
        granted = false;
        waitingPermitsByClient.computeIfPresent(
            clientName,
            (name, permits) -> permits.remove(this) && permits.isEmpty() ? null : permits);
        endTurn();
      }
    }

    private void markGranted() {
      granted = true;
      hasTurn = true;
      turnBytes += sizeBytes;
      addReservedBytes(sizeBytes);
    }

    private void addReservedBytes(long deltaBytes) {
      reservedBytes += deltaBytes;
      reservedBytesByClient.merge(
          clientName, deltaBytes, (old, delta) -> old + delta == 0 ? null : old + delta);
    }
  }
}
