package io.rangelog.runtime.netty;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the large frames that a listener's clients send at the same time. If all were read at
 * once, they would exceed the limit of {@link ClientAccounts}, and each would be evicted before it
 * is complete. The others wait in their sockets, and clients take turns. Thread-safe.
 *
 * <p>A permit has a short <i>turn</i>, which limits how fast frames start, and a <i>reservation</i>
 * of memory, which lasts while its frame advances.
 *
 * <p>A <i>priority</i> frame is expected to complete quickly. It waits in a separate queue, and
 * uses a separate pool when slow frames have exhausted the shared one.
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

  /** A frame up to this size has priority even if its connection is not known to be fast. */
  static final int MAX_SMALL_FRAME_BYTES = 256 << 10;

  /** A waiting frame gets priority if its first {@link #MIN_FRAME_BYTES} arrive in this time. */
  static final long PROBE_NANOS = 250_000_000;

  private record QueueKey(String clientName, boolean hasPriority) {}

  private static final class ReservationPool {
    private final LongSupplier getMaxReservedBytes;
    private final Map<String, Long> reservedBytesByClient = new HashMap<>();
    private long reservedBytes;

    ReservationPool(LongSupplier getMaxReservedBytes) {
      this.getMaxReservedBytes = getMaxReservedBytes;
    }

    /** A client reserves no more than it leaves free, so it cannot exclude the other clients. */
    boolean canReserve(String clientName) {
      return reservedBytesByClient.getOrDefault(clientName, 0L)
          < getMaxReservedBytes.getAsLong() - reservedBytes;
    }

    void addReservedBytes(String clientName, long deltaBytes) {
      reservedBytes += deltaBytes;
      reservedBytesByClient.merge(
          clientName, deltaBytes, (old, delta) -> old + delta == 0 ? null : old + delta);
    }
  }

  private final long maxTurnBytes;
  private final ReservationPool sharedPool;
  private final ReservationPool priorityPool;

  /** In the order of the queues' next turns, so priority frames cannot starve the others. */
  private final Map<QueueKey, Set<Permit>> waitingPermitsByQueue = new LinkedHashMap<>();

  private long turnBytes;

  /** The suppliers must not block. A larger pool takes effect at the next end of a permit. */
  FramePacer(
      long maxTurnBytes, LongSupplier getSharedPoolBytes, LongSupplier getPriorityPoolBytes) {
    this.maxTurnBytes = maxTurnBytes;
    this.sharedPool = new ReservationPool(getSharedPoolBytes);
    this.priorityPool = new ReservationPool(getPriorityPoolBytes);
  }

  private boolean canGrantPermit(QueueKey queueKey) {
    return turnBytes < maxTurnBytes
        && (sharedPool.canReserve(queueKey.clientName())
            || (queueKey.hasPriority() && priorityPool.canReserve(queueKey.clientName())));
  }

  private @Nullable QueueKey findNextQueue() {
    return turnBytes >= maxTurnBytes
        ? null
        : waitingPermitsByQueue.keySet().stream()
            .filter(this::canGrantPermit)
            .findFirst()
            .orElse(null);
  }

  private void grantWaitingPermits() {
    QueueKey queueKey;
    while ((queueKey = findNextQueue()) != null) {
      Set<Permit> permits = Objects.requireNonNull(waitingPermitsByQueue.remove(queueKey));
      Permit permit = permits.iterator().next();
      permits.remove(permit);
      if (!permits.isEmpty()) {
        waitingPermitsByQueue.put(queueKey, permits);
      }
      permit.markGranted();
      permit.onGranted.accept(permit);
    }
  }

  /** The right to read one frame. */
  final class Permit {
    private final QueueKey queueKey;
    private final int sizeBytes;
    private final Consumer<Permit> onGranted;

    /** Null unless the permit is granted. */
    private @Nullable ReservationPool pool;

    private boolean hasTurn;

    /**
     * {@code onGranted} runs on any thread after {@link #tryAcquire} has failed, and must not
     * block.
     */
    Permit(String clientName, int sizeBytes, boolean hasPriority, Consumer<Permit> onGranted) {
      this.queueKey = new QueueKey(clientName, hasPriority);
      this.sizeBytes = sizeBytes;
      this.onGranted = onGranted;
    }

    /** Returns whether the permit is granted at once. Otherwise it waits for its turn. */
    boolean tryAcquire() {
      synchronized (FramePacer.this) {
        if (canGrantPermit(queueKey)) {
          markGranted();
        } else {
          waitingPermitsByQueue.computeIfAbsent(queueKey, key -> new LinkedHashSet<>()).add(this);
        }
        return pool != null;
      }
    }

    /** Returns whether slow frames block this one, and would not if it had priority. */
    boolean wouldGainFromPriority() {
      synchronized (FramePacer.this) {
        return !queueKey.hasPriority()
            && !sharedPool.canReserve(queueKey.clientName())
            && priorityPool.canReserve(queueKey.clientName());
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
        if (pool != null) {
          pool.addReservedBytes(queueKey.clientName(), -sizeBytes);
        }
        pool = null;
        waitingPermitsByQueue.computeIfPresent(
            queueKey, (key, permits) -> permits.remove(this) && permits.isEmpty() ? null : permits);
        endTurn();
      }
    }

    private void markGranted() {
      hasTurn = true;
      turnBytes += sizeBytes;
      pool = sharedPool.canReserve(queueKey.clientName()) ? sharedPool : priorityPool;
      pool.addReservedBytes(queueKey.clientName(), sizeBytes);
    }
  }
}
