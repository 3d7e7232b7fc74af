package io.rangelog.runtime.netty;

import io.rangelog.runtime.MemoryBudgets;

/**
 * What clients may occupy on a listener. A client is a token name or, without tokens, an address.
 *
 * @param maxHandshakeCount unauthenticated connections from one address; all addresses together get
 *     twice as many
 * @param maxConnectionCount authenticated connections of one client
 * @param maxBufferedBytes incomplete requests and unsent responses of one client; all clients
 *     together get twice as much
 * @param memory bounds the state of all connections, and shares the heap with other budgets
 */
public record ClientLimits(
    int maxHandshakeCount, int maxConnectionCount, long maxBufferedBytes, MemoryBudgets memory) {
  /** Bounds the payload of a frame from a client. */
  public static final int MAX_REQUEST_BYTES = 4 << 20;

  public ClientLimits {
    if (maxHandshakeCount < 1 || maxConnectionCount < 1) {
      throw new IllegalArgumentException(
          String.format(
              "the handshake limit %d and the connection limit %d must be positive",
              maxHandshakeCount, maxConnectionCount));
    }
    if (maxBufferedBytes < MAX_REQUEST_BYTES) {
      throw new IllegalArgumentException(
          String.format(
              "the buffer limit of %d bytes is below the largest request, %d bytes",
              maxBufferedBytes, MAX_REQUEST_BYTES));
    }
  }

  public ClientLimits(int maxHandshakeCount, int maxConnectionCount, long maxBufferedBytes) {
    this(maxHandshakeCount, maxConnectionCount, maxBufferedBytes, MemoryBudgets.createDefault());
  }

  /** The JVM's limit on direct memory, which holds the responses, equals that of its heap. */
  public static ClientLimits createDefault() {
    return new ClientLimits(
        4096,
        16_384,
        Math.max(MAX_REQUEST_BYTES, MemoryBudgets.createDefault().computeClientBufferBytes(0)));
  }
}
