package io.rangelog.runtime;

import java.io.IOException;

/**
 * An {@link ObjectStore} has answered a read of one object with an error, as after a bad sector or
 * a transition to cold storage. The object's bytes may be intact.
 */
public final class UnreadableObjectException extends IOException {
  private static final long serialVersionUID = 1;

  public UnreadableObjectException(String key, String reason) {
    super("object " + key + " is unreadable: " + reason);
  }
}
