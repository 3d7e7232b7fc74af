package io.rangelog.gateway.http;

/**
 * The bytes by which small requests may exceed the limit that the free heap sets for one budget.
 * Large requests can fill that limit for as long as they wait for an unavailable topic.
 * Thread-safe.
 */
public final class SmallRequestReserve {
  private static final long MAX_REQUEST_BYTES = 1 << 20;
  private static final long CAPACITY_BYTES = 4 << 20;

  private long usedBytes;

  public Reservation createReservation() {
    return new Reservation();
  }

  /** The part of the reserve that one request holds. Not thread-safe. */
  public final class Reservation {
    private long sizeBytes;

    private Reservation() {}

    /** Returns false, and keeps the size, if the request is too large or the reserve is full. */
    public boolean tryResize(long requestBytes) {
      synchronized (SmallRequestReserve.this) {
        long newUsedBytes = usedBytes - sizeBytes + requestBytes;
        if (requestBytes > MAX_REQUEST_BYTES || newUsedBytes > CAPACITY_BYTES) {
          return false;
        }
        usedBytes = newUsedBytes;
        sizeBytes = requestBytes;
        return true;
      }
    }

    public void releaseBytes() {
      if (sizeBytes > 0) {
        tryResize(0);
      }
    }
  }
}
