package io.rangelog.client.control;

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

  /**
   * Completes, on any thread and never exceptionally, with whether the call may use the new {@code
   * ticket}. Otherwise the call fails with {@code CLOSED}.
   */
  CompletableFuture<Boolean> checkTicket(long ticket);
}
