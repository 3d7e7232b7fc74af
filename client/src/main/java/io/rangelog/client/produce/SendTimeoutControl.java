package io.rangelog.client.produce;

/** What each producer also implements for the command line. It is no part of the public API. */
public interface SendTimeoutControl {
  /**
   * Restarts the send timeout of a record for as long as it awaits its first transmission to a
   * leader that acknowledges other records. A record thus does not time out behind earlier ones,
   * however slow their link is. Thread-safe.
   */
  void excludeQueueTime();
}
