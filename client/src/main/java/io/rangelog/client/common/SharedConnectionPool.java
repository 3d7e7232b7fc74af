package io.rangelog.client.common;

import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedConnection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The connections that the consumers of one loop share. Each closes with its last session. Lagging
 * sessions have connections of their own, because a live one would wait behind their backlog.
 */
public final class SharedConnectionPool {
  /** One connection, whose sessions are either all lagging or all live. */
  public final class Entry {
    private final String address;
    private final Hello hello;
    private final @Nullable RelayLink relay;
    private final SharedConnection connection;
    private final Set<Connection> sessions = new HashSet<>();
    private boolean lagging;
    private long backlogBytes;
    private long deliveredBytes;

    private Entry(String address, Hello hello, boolean lagging, @Nullable RelayLink relay) {
      this.relay = relay;
      this.address = address;
      this.hello = hello;
      this.lagging = lagging;
      this.connection = new SharedConnection(loop, relay == null ? network : relay, address, hello);
    }

    public SharedConnection getConnection() {
      return connection;
    }

    public Connection openSession(ConnectionHandler handler) {
      Connection session = connection.openSession(handler);
      sessions.add(session);
      return session;
    }

    public void closeSession(Connection session) {
      sessions.remove(session);
      session.close();
    }

    /** Returns whether a session may stay. A lone one does unless another connection has room. */
    public boolean tryKeepSession(boolean isSessionLagging) {
      if (lagging != isSessionLagging
          && relay == null
          && sessions.size() == 1
          && findEntry(address, hello, isSessionLagging, /* relay= */ null).isEmpty()) {
        lagging = isSessionLagging;
      }
      return lagging == isSessionLagging;
    }

    public void addDelivery(int sizeBytes, boolean isBacklog) {
      deliveredBytes += sizeBytes;
      backlogBytes += isBacklog ? sizeBytes : 0;
    }

    /** Returns the uncompressed size of all sessions' deliveries. */
    public long getDeliveredBytes() {
      return deliveredBytes;
    }

    /** Returns the size of all deliveries that were already old when they arrived. */
    public long getBacklogBytes() {
      return backlogBytes;
    }
  }

  private static final long BACKOFF_MEMORY_NANOS = 60_000_000_000L;

  private final EventLoop loop;
  private final Network network;
  private final ReplicaRankings rankings;
  private final List<Entry> entries = new ArrayList<>();
  private final TimeoutBackoff backoff = new TimeoutBackoff();
  private @Nullable RelayLink latestRelay;
  private long lastSlowTransferNanos;

  SharedConnectionPool(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
    this.rankings = new ReplicaRankings(() -> loop.getRandom().nextLong());
  }

  public ReplicaRankings getRankings() {
    return rankings;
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

  /** Returns the latest link to a relay, which may be closed. */
  public Optional<RelayLink> getRelay() {
    return Optional.ofNullable(latestRelay);
  }

  public void setRelay(RelayLink relay) {
    latestRelay = relay;
  }

  /**
   * Returns a connection on which the caller must open a session at once.
   *
   * @param relay a link that is not closed, or null for a direct connection
   */
  public Entry getOrConnect(
      String address, Hello hello, boolean lagging, @Nullable RelayLink relay) {
    entries.removeIf(entry -> entry.connection.isClosed());
    return findEntry(address, hello, lagging, relay)
        .orElseGet(
            () -> {
              Entry entry = new Entry(address, hello, lagging, relay);
              entries.add(entry);
              return entry;
            });
  }

  private Optional<Entry> findEntry(
      String address, Hello hello, boolean lagging, @Nullable RelayLink relay) {
    return entries.stream()
        .filter(entry -> entry.lagging == lagging && entry.connection.canOpenSession())
        .filter(entry -> entry.address.equals(address) && entry.hello.equals(hello))
        .filter(entry -> entry.relay == relay)
        .findFirst();
  }
}
