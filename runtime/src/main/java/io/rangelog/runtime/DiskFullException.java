package io.rangelog.runtime;

import java.io.IOException;

/**
 * A write or a file creation found no space. Unlike a failed fsync, this loses nothing that was
 * written earlier, so the same write may be repeated.
 */
public final class DiskFullException extends IOException {
  private static final long serialVersionUID = 1;

  public DiskFullException(String message) {
    super(message);
  }
}
