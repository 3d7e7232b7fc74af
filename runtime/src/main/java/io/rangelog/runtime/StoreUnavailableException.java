package io.rangelog.runtime;

import java.io.IOException;

/** An {@link ObjectStore} is unreachable or overloaded, so the same request may succeed later. */
public final class StoreUnavailableException extends IOException {
  private static final long serialVersionUID = 1;

  public StoreUnavailableException(String message) {
    super(message);
  }
}
