package io.rangelog.broker.security;

import java.util.HashMap;
import java.util.Map;

/** Bounds the requests of each token name that wait on this broker. Thread-safe. */
final class PendingBytes {
  /** Half of what the request router holds, so that one client cannot fill it. */
  static final long MAX_BYTES = 16 << 20;

  /** Added to the size of each request, so that the byte limit also bounds their count. */
  private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

  private final Map<String, Long> bytesByTokenName = new HashMap<>();

  /** Returns false, and reserves nothing, if the token name is at its limit. */
  synchronized boolean reserveBytes(String tokenName, int requestBytes) {
    long totalBytes =
        bytesByTokenName.getOrDefault(tokenName, 0L) + requestBytes + REQUEST_OVERHEAD_BYTES;
    if (totalBytes > MAX_BYTES) {
      return false;
    }
    bytesByTokenName.put(tokenName, totalBytes);
    return true;
  }

  synchronized void releaseBytes(String tokenName, int requestBytes) {
    long releasedBytes = (long) requestBytes + REQUEST_OVERHEAD_BYTES;
    bytesByTokenName.computeIfPresent(
        tokenName, (_, bytes) -> bytes == releasedBytes ? null : bytes - releasedBytes);
  }
}
