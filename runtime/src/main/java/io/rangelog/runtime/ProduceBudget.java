package io.rangelog.runtime;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the heap of produce requests, from their arrival until each record has its outcome.
 * Thread-safe.
 *
 * <p>Records that wait for an unavailable key cannot be evicted, so their owners must never take
 * everything. While a fraction f of the limit is free, one owner may hold f * f of it. However much
 * N stalled owners send, another can then still hold about 1 / (N * N) of the limit.
 *
 * <p>A tenant, such as a token, can have any number of owners. Each of them counts half of the
 * others' bytes again, so further owners are admitted only while their tenant holds less than two
 * thirds of the limit.
 */
public final class ProduceBudget {
  /** This part of the capacity is available however full the heap is. */
  private static final int MIN_LIMIT_DIVISOR = 6;

  private final long capacityBytes;
  private final SharedHeapBudget.Account account;
  private final Map<Object, Long> bytesByOwner = new HashMap<>();
  private final Map<Object, Long> bytesByTenant = new HashMap<>();
  private long limitBytes;

  public ProduceBudget(long capacityBytes, SharedHeapBudget heapBudget) {
    this.capacityBytes = capacityBytes;
    this.account = heapBudget.createAccount(1);
  }

  /** A request does not fit now, and can be repeated. */
  public static final class ExhaustedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private ExhaustedException(String message) {
      super(message);
    }
  }

  /** The bytes of one request. */
  public final class Reservation implements AutoCloseable {
    private final Object owner;
    private final Object tenant;
    private long sizeBytes;

    private Reservation(Object owner, Object tenant) {
      this.tenant = tenant;
      this.owner = owner;
    }

    public void shrinkTo(long maxSizeBytes) {
      setSizeBytes(Math.min(sizeBytes, maxSizeBytes));
    }

    @Override
    public void close() {
      setSizeBytes(0);
    }

    private void setSizeBytes(long newSizeBytes) {
      synchronized (ProduceBudget.this) {
        account.addUsedBytes(newSizeBytes - sizeBytes);
        bytesByOwner.merge(owner, newSizeBytes - sizeBytes, Long::sum);
        bytesByOwner.remove(owner, 0L);
        bytesByTenant.merge(tenant, newSizeBytes - sizeBytes, Long::sum);
        bytesByTenant.remove(tenant, 0L);
        sizeBytes = newSizeBytes;
      }
    }
  }

  /** Reserves for an owner that is its own tenant. */
  public Reservation reserveBytes(Object owner, long sizeBytes) {
    return reserveBytes(owner, /* tenant= */ owner, sizeBytes);
  }

  /**
   * Throws {@link ExhaustedException} if {@code owner}, whose tenant is fixed, would hold too much.
   */
  public synchronized Reservation reserveBytes(Object owner, Object tenant, long sizeBytes) {
    long usedBytes = account.getUsedBytes();
    long heapLimitBytes =
        Math.max(
            account.computeLimitBytes(capacityBytes),
            account.scaleMinimum(capacityBytes / MIN_LIMIT_DIVISOR));
    // Other buffers must not take all the room that stalled owners have left.
    limitBytes = Math.max(heapLimitBytes, Math.min(limitBytes, usedBytes + usedBytes / 2));
    long heldBytes = bytesByOwner.getOrDefault(owner, 0L);
    long siblingBytes = bytesByTenant.getOrDefault(tenant, 0L) - heldBytes;
    double freeBytes = Math.max(0, limitBytes - usedBytes - siblingBytes / 2);
    long allowedBytes = (long) (freeBytes * freeBytes / limitBytes);
    if (heldBytes + sizeBytes > allowedBytes) {
      throw new ExhaustedException(
          "the request needs %d bytes of memory; this token's requests to the topic hold %d, and may now hold %d"
              .formatted(sizeBytes, heldBytes, allowedBytes));
    }
    Reservation reservation = new Reservation(owner, tenant);
    reservation.setSizeBytes(sizeBytes);
    // In a small heap, one request can take the whole limit.
    limitBytes = Math.min(Math.max(sizeBytes + sizeBytes / 4, limitBytes), capacityBytes);
    return reservation;
  }
}
