package io.rangelog.broker.archive;

import java.io.IOException;

/** The {@link StoreProbeResult} does not permit a call, or is about another store. */
final class UnprovenStoreException extends IOException {
  private static final long serialVersionUID = 1;

  private final StoreProbeResult.Access access;

  UnprovenStoreException(StoreProbeResult.Access access, String message) {
    super(message);
    this.access = access;
  }

  boolean isPending() {
    return access == StoreProbeResult.Access.PENDING;
  }
}
