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
 *
 * <p>The capacity of a small heap is below the need of the largest requests, which would never be
 * admitted. While they run, they use the heap that the other budgets leave free instead.
 */
final class StateBudget {
  /** This much of each reservation is always granted. The limit on consumers bounds the sum. */
  static final long FREE_BYTES = 16 << 10;

  /** Holds the largest body, and is a token's share with the default heap. */
  private static final long LARGE_REQUEST_CAPACITY_BYTES = 90 << 20;

  /** Frees memory whose holder waits for its caller. */
  interface Evictor {
    /** Closes one holder of a matching session, and returns whether there was one. */
    boolean evictHolder(Predicate<Session> filter);
  }

  private final long capacityBytes;
  private final SharedHeapBudget.Account account;
  private final SharedHeapBudget heapBudget;
  private final SharedHeapBudget.Account largeRequestAccount;
  private final Evictor evictor;
  private final Map<Session, Long> bytesBySession = new HashMap<>();

  StateBudget(long capacityBytes, SharedHeapBudget heapBudget, Evictor evictor) {
    this.capacityBytes = capacityBytes;
    this.account = heapBudget.createAccount(1);
    this.heapBudget = heapBudget;
    this.largeRequestAccount = heapBudget.createAccount(1);
    this.evictor = evictor;
  }

  /** The bytes of one request, consumer or worker. */
  final class Reservation implements AutoCloseable {
    private final Session session;
    private final boolean isLargeRequest;
    private volatile long chargedBytes;
    private volatile boolean isClosed;

    private Reservation(Session session, boolean isLargeRequest) {
      this.isLargeRequest = isLargeRequest;
      this.session = session;
    }

    /** Returns false, and keeps the present size, if {@code sizeBytes} does not fit. */
    boolean tryResize(long sizeBytes) {
      long newChargedBytes = Math.max(0, sizeBytes - FREE_BYTES);
      while (newChargedBytes != chargedBytes && !tryCharge(newChargedBytes)) {
        // The evictor takes its own lock, and closes reservations under it.
        boolean isTokenFull = exceedsTokenLimit(newChargedBytes);
        if (isLargeRequest
            || newChargedBytes > account.computeLimitBytes(capacityBytes)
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
        if (isLargeRequest) {
          return tryChargeLargeRequest(newChargedBytes);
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

    private boolean tryChargeLargeRequest(long newChargedBytes) {
      long addedBytes = newChargedBytes - chargedBytes;
      if (addedBytes > 0
          && largeRequestAccount.getUsedBytes() + addedBytes
              > largeRequestAccount.computeLimitBytes(LARGE_REQUEST_CAPACITY_BYTES)) {
        return false;
      }
      largeRequestAccount.addUsedBytes(addedBytes);
      chargedBytes = newChargedBytes;
      return true;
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
    return resizeOrThrow(new Reservation(session, /* isLargeRequest= */ false), sizeBytes);
  }

  /** Like {@link #reserveBytes}, for a reservation that ends with its request's response. */
  Reservation reserveRequestBytes(Session session, long sizeBytes) {
    long tokenBytes = capacityBytes / 4 * 3;
    // The other half is for the consumer that the request opens.
    boolean isLargeRequest =
        heapBudget.isMeasured()
            && tokenBytes < LARGE_REQUEST_CAPACITY_BYTES
            && sizeBytes > tokenBytes / 2;
    return resizeOrThrow(new Reservation(session, isLargeRequest), sizeBytes);
  }

  private static Reservation resizeOrThrow(Reservation reservation, long sizeBytes) {
    if (!reservation.tryResize(sizeBytes)) {
      throw createOverloadError();
    }
    return reservation;
  }

  long getUsedBytes() {
    return account.getUsedBytes();
  }
}
