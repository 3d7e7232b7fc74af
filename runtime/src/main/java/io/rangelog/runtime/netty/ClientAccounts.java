package io.rangelog.runtime.netty;

import io.rangelog.runtime.HeapBudget;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the connections and buffered bytes of each client, across loops. Above a byte limit, the
 * client loses the connection whose buffered bytes have not moved for longest, which is a stalled
 * one if there is any. Thread-safe.
 */
final class ClientAccounts {
  private static final int TOTAL_LIMIT_FACTOR = 2;
  private static final int PACED_FRAME_DIVISOR = 4;
  private static final int PRIORITY_POOL_DIVISOR = 8;

  /**
   * Of the total limit. The rest is for responses, and for priority, waiting and stalled frames.
   */
  private static final int RESERVED_PERCENT = 75;

  /** Bounds the state of all clients' connections, which unlike a buffer does not drain. */
  static final long MAX_STATE_BYTES = HeapBudget.getBaseBytes() / 4;

  private static final class Account {
    final String clientName;

    /** The leases with buffered bytes, least recently changed first. */
    final Set<Lease> bufferingLeases = new LinkedHashSet<>();

    final Set<Lease> statefulLeases = new LinkedHashSet<>();

    int connectionCount;
    long stateBytes;
    long bufferedBytes;

    Account(String clientName) {
      this.clientName = clientName;
    }
  }

  private final ClientLimits limits;
  private final FramePacer pacer;
  private final Map<String, Account> accountsByName = new HashMap<>();
  private long totalBufferedBytes;
  private long totalStateBytes;

  ClientAccounts(ClientLimits limits) {
    this.limits = limits;
    this.pacer =
        new FramePacer(
            limits.maxBufferedBytes() / PACED_FRAME_DIVISOR,
            limits.maxBufferedBytes() * TOTAL_LIMIT_FACTOR * RESERVED_PERCENT / 100,
            limits.maxBufferedBytes() / PRIORITY_POOL_DIVISOR);
  }

  /**
   * Returns null if the client is at its connection limit.
   *
   * @param evictor receives the reason to close the connection, on any thread; must not block
   */
  synchronized @Nullable Lease acquireLease(String clientName, Consumer<String> evictor) {
    Account account = accountsByName.computeIfAbsent(clientName, Account::new);
    if (account.connectionCount >= limits.maxConnectionCount()) {
      return null;
    }
    account.connectionCount++;
    return new Lease(account, evictor);
  }

  private void evictWhileOverLimit(Account changedAccount) {
    while (changedAccount.bufferedBytes > limits.maxBufferedBytes()) {
      evictOldestLease(changedAccount);
    }
    while (totalBufferedBytes / TOTAL_LIMIT_FACTOR > limits.maxBufferedBytes()) {
      evictOldestLease(
          Collections.max(
              accountsByName.values(), Comparator.comparingLong(account -> account.bufferedBytes)));
    }
  }

  private void evictOldestLease(Account account) {
    String reason =
        String.format(
            "%s has %d bytes of incomplete requests and unread responses, and all clients have %d;"
                + " the limit is %d per client, and %d times that in total",
            account.clientName,
            account.bufferedBytes,
            totalBufferedBytes,
            limits.maxBufferedBytes(),
            TOTAL_LIMIT_FACTOR);
    Lease lease = account.bufferingLeases.iterator().next();
    lease.release();
    lease.evictor.accept(reason);
  }

  private void evictLargestState() {
    Account account =
        Collections.max(accountsByName.values(), Comparator.comparingLong(each -> each.stateBytes));
    String reason =
        String.format(
            "%s has %d bytes of subscriptions and unconfirmed rejections, and all clients have %d;"
                + " the limit is %d",
            account.clientName, account.stateBytes, totalStateBytes, MAX_STATE_BYTES);
    Lease lease =
        Collections.max(account.statefulLeases, Comparator.comparingLong(each -> each.stateBytes));
    lease.release();
    lease.evictor.accept(reason);
  }

  /** One connection's part of its client's account. */
  final class Lease {
    private final Account account;
    private final Consumer<String> evictor;
    private long bufferedBytes;
    private long stateBytes;
    private boolean released;

    private Lease(Account account, Consumer<String> evictor) {
      this.account = account;
      this.evictor = evictor;
    }

    FramePacer.Permit createPermit(
        int sizeBytes, boolean hasPriority, Consumer<FramePacer.Permit> onGranted) {
      return pacer.new Permit(account.clientName, sizeBytes, hasPriority, onGranted);
    }

    void setBufferedBytes(long sizeBytes) {
      synchronized (ClientAccounts.this) {
        if (released) {
          return;
        }
        account.bufferedBytes += sizeBytes - bufferedBytes;
        totalBufferedBytes += sizeBytes - bufferedBytes;
        boolean grew = sizeBytes > bufferedBytes;
        bufferedBytes = sizeBytes;
        account.bufferingLeases.remove(this);
        if (sizeBytes > 0) {
          account.bufferingLeases.add(this);
        }
        if (grew) {
          evictWhileOverLimit(account);
        }
      }
    }

    void setStateBytes(long sizeBytes) {
      synchronized (ClientAccounts.this) {
        if (released) {
          return;
        }
        account.stateBytes += sizeBytes - stateBytes;
        totalStateBytes += sizeBytes - stateBytes;
        boolean grew = sizeBytes > stateBytes;
        stateBytes = sizeBytes;
        if (sizeBytes > 0) {
          account.statefulLeases.add(this);
        } else {
          account.statefulLeases.remove(this);
        }
        while (grew && totalStateBytes > MAX_STATE_BYTES) {
          evictLargestState();
        }
      }
    }

    /** May be called repeatedly. */
    void release() {
      synchronized (ClientAccounts.this) {
        if (released) {
          return;
        }
        setBufferedBytes(0);
        setStateBytes(0);
        released = true;
        if (--account.connectionCount == 0) {
          accountsByName.remove(account.clientName);
        }
      }
    }
  }
}
