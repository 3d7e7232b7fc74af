package io.rangelog.runtime;

import java.io.IOException;

/** An {@link ObjectStore} has answered that it has no object with the requested key. */
public final class MissingObjectException extends IOException {
  private static final long serialVersionUID = 1;

  public MissingObjectException(String key) {
    super("object " + key + " does not exist");
  }
}
