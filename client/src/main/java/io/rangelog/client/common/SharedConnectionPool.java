package io.rangelog.client.common;

import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedConnection;
import java.util.ArrayList;
import java.util.List;

/** The connections that the consumers of one loop share. Each closes with its last session. */
public final class SharedConnectionPool {
  private record Entry(String address, Hello hello, SharedConnection connection) {}

  private static final long BACKOFF_MEMORY_NANOS = 60_000_000_000L;

  private final EventLoop loop;
  private final Network network;
  private final List<Entry> entries = new ArrayList<>();
  private final TimeoutBackoff backoff = new TimeoutBackoff();
  private long lastSlowTransferNanos;

  SharedConnectionPool(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /** Returns the backoff of all connections, which ends when no transfer has been slow for long. */
  public TimeoutBackoff getBackoff() {
    if (loop.getMonotonicNanos() - lastSlowTransferNanos > BACKOFF_MEMORY_NANOS) {
      backoff.reset();
    }
    return backoff;
  }

  /** A connection has timed out, and the next one must repeat its transfer. */
  public void onTransferTimeout(long connectionStartNanos) {
    getBackoff().addFailure(connectionStartNanos, loop.getMonotonicNanos());
    onSlowTransfer();
  }

  public void onSlowTransfer() {
    lastSlowTransferNanos = loop.getMonotonicNanos();
  }

  /** Returns a connection on which the caller must open a session at once. */
  public SharedConnection getOrConnect(String address, Hello hello) {
    entries.removeIf(entry -> entry.connection().isClosed());
    for (Entry entry : entries) {
      if (entry.address().equals(address)
          && entry.hello().equals(hello)
          && entry.connection().canOpenSession()) {
        return entry.connection();
      }
    }
    SharedConnection connection = new SharedConnection(loop, network, address, hello);
    entries.add(new Entry(address, hello, connection));
    return connection;
  }
}
