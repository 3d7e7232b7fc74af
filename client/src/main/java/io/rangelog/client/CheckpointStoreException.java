package io.rangelog.client;

/** A poll could not claim its keys in the checkpoint store. The next poll tries again. */
public final class CheckpointStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CheckpointStoreException(String message, Throwable cause) {
    super(message, cause);
  }
}
