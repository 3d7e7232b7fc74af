package io.rangelog.gateway.api;

import io.rangelog.gateway.api.ClientPool.Session;
import io.rangelog.gateway.http.HttpException;
import io.rangelog.runtime.SharedHeapBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Bounds what polls, streams and workers hold while they wait: their cursors, their filters, and
 * the records that they have encoded. It also holds the JSON bodies of running requests. A token
 * gets at most three quarters of it. Thread-safe.
 */
final class StateBudget {
  /** This much of each reservation is always granted. The limit on consumers bounds the sum. */
  static final long FREE_BYTES = 16 << 10;

  /** Frees memory whose holder waits for its caller. */
  interface Evictor {
    /** Closes one holder of a matching session, and returns whether there was one. */
    boolean evictHolder(Predicate<Session> filter);
  }

  private final long capacityBytes;
  private final SharedHeapBudget.Account account;
  private final Evictor evictor;
  private final Map<Session, Long> bytesBySession = new HashMap<>();

  StateBudget(long capacityBytes, SharedHeapBudget heapBudget, Evictor evictor) {
    this.capacityBytes = capacityBytes;
    this.account = heapBudget.createAccount(1);
    this.evictor = evictor;
  }

  /** The bytes of one request, consumer or worker. */
  final class Reservation implements AutoCloseable {
    private final Session session;
    private volatile long chargedBytes;
    private volatile boolean isClosed;

    private Reservation(Session session) {
      this.session = session;
    }

    /** Returns false, and keeps the present size, if {@code sizeBytes} does not fit. */
    boolean tryResize(long sizeBytes) {
      long newChargedBytes = Math.max(0, sizeBytes - FREE_BYTES);
      while (newChargedBytes != chargedBytes && !tryCharge(newChargedBytes)) {
        // The evictor takes its own lock, and closes reservations under it.
        boolean isTokenFull = exceedsTokenLimit(newChargedBytes);
        if (newChargedBytes > account.computeLimitBytes(capacityBytes)
            || !evictor.evictHolder(holder -> !isTokenFull || holder.equals(session))) {
          return false;
        }
      }
      return true;
    }

    boolean isCharged() {
      return chargedBytes > 0;
    }

    @Override
    public void close() {
      synchronized (StateBudget.this) {
        tryCharge(0);
        isClosed = true;
      }
    }

    private boolean tryCharge(long newChargedBytes) {
      synchronized (StateBudget.this) {
        if (isClosed) {
          return true;
        }
        long addedBytes = newChargedBytes - chargedBytes;
        if (addedBytes > 0
            && (account.getUsedBytes() + addedBytes > account.computeLimitBytes(capacityBytes)
                || exceedsTokenLimit(newChargedBytes))) {
          return false;
        }
        account.addUsedBytes(addedBytes);
        bytesBySession.merge(session, addedBytes, Long::sum);
        bytesBySession.remove(session, 0L);
        chargedBytes = newChargedBytes;
        return true;
      }
    }

    private boolean exceedsTokenLimit(long newChargedBytes) {
      synchronized (StateBudget.this) {
        return session.hasToken()
            && bytesBySession.getOrDefault(session, 0L) + newChargedBytes - chargedBytes
                > account.computeLimitBytes(capacityBytes) / 4 * 3;
      }
    }
  }

  static HttpException createOverloadError() {
    return HttpException.createOverloaded(
        "the cursors, filters, bodies and encoded records of waiting requests and workers fill the limit");
  }

  /** Throws OVERLOADED if {@code sizeBytes} does not fit. */
  Reservation reserveBytes(Session session, long sizeBytes) {
    Reservation reservation = new Reservation(session);
    if (!reservation.tryResize(sizeBytes)) {
      throw createOverloadError();
    }
    return reservation;
  }

  long getUsedBytes() {
    return account.getUsedBytes();
  }
}
