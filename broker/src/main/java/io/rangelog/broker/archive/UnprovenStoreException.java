package io.rangelog.broker.archive;

import java.io.IOException;

/** The {@link StoreVerdict} does not permit a call. */
final class UnprovenStoreException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean pending;

  UnprovenStoreException(StoreVerdict verdict) {
    super(verdict.error());
    pending = verdict.access() == StoreVerdict.Access.PENDING;
  }

  boolean isPending() {
    return pending;
  }
}
