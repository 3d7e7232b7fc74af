package io.rangelog.client.control;

import io.rangelog.protocol.proto.CallerKey;
import java.util.concurrent.CompletableFuture;

/**
 * Ties a change to the remote caller for whom a listener makes it. The listener's own call does not
 * end when that caller gives up, so its retries alone could apply the change at any later time. It
 * is no part of the public API.
 */
public interface CallGuard {
  /** Returns the key that the caller's copies of the request share, or 0 for a random one. */
  long getIdempotencyKey();

  /** Returns the ticket that an earlier copy has received, or 0. */
  long getTicket();

  /** Returns what an earlier copy has received in {@link #setCallerKey}. */
  default CallerKey getCallerKey() {
    return CallerKey.getDefaultInstance();
  }

  /** Precedes each {@link #checkTicket} of a call with an idempotency key. */
  default void setCallerKey(CallerKey callerKey) {}

  /**
   * Completes, on any thread and never exceptionally, with whether the call may use the new {@code
   * ticket}. Otherwise the call fails with {@code CLOSED}.
   */
  CompletableFuture<Boolean> checkTicket(long ticket);
}
