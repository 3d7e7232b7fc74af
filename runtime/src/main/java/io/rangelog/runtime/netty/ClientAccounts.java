package io.rangelog.runtime.netty;

import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.SharedHeapBudget;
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
  private static final int TOTAL_LIMIT_FACTOR = MemoryBudgets.ALL_CLIENTS_FACTOR;
  private static final int PACED_FRAME_DIVISOR = 4;
  private static final int PRIORITY_POOL_DIVISOR = 16;

  /** ZGC rounds an array of 4 MiB up to 6 MiB. */
  private static final double LARGE_ARRAY_FACTOR = 1.5;

  /** While the heap is exhausted, a client with this many connections gets no further one. */
  private static final int LARGE_ACCOUNT_CONNECTION_COUNT = 64;

  /**
   * Of the total limit. The rest is for responses, and for priority, waiting and stalled frames.
   */
  private static final int RESERVED_PERCENT = 75;

  private static final class Account {
    final String clientName;

    /** The leases with buffered bytes, least recently changed first. */
    final Set<Lease> bufferingLeases = new LinkedHashSet<>();

    final Set<Lease> statefulLeases = new LinkedHashSet<>();

    int connectionCount;
    long stateBytes;
    long bufferedBytes;
    long requestBytes;

    Account(String clientName) {
      this.clientName = clientName;
    }
  }

  private final ClientLimits limits;
  private final FramePacer pacer;
  private final Map<String, Account> accountsByName = new HashMap<>();
  private long totalBufferedBytes;

  private final SharedHeapBudget heapBudget;

  /** The part of the buffered bytes that is on the heap. Unsent responses are off the heap. */
  private final SharedHeapBudget.Account requestAccount;

  private final SharedHeapBudget.Account stateAccount;

  ClientAccounts(ClientLimits limits) {
    this.limits = limits;
    this.heapBudget = limits.memory().sharedHeap();
    this.requestAccount = heapBudget.createAccount(LARGE_ARRAY_FACTOR);
    this.stateAccount = heapBudget.createAccount(1);
    this.pacer =
        new FramePacer(
            limits.maxBufferedBytes() / PACED_FRAME_DIVISOR,
            () -> computeMaxRequestBytes() * RESERVED_PERCENT / 100,
            () -> computeMaxRequestBytes() / PRIORITY_POOL_DIVISOR);
  }

  /** Returns whether the heap has room for the state of another connection of the client. */
  synchronized boolean hasHeapForConnection(String clientName) {
    Account account = accountsByName.get(clientName);
    return account == null
        || account.connectionCount < LARGE_ACCOUNT_CONNECTION_COUNT
        || !heapBudget.isExhausted();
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

  private long computeMaxRequestBytes() {
    return requestAccount.computeLimitBytes(limits.maxBufferedBytes() * TOTAL_LIMIT_FACTOR);
  }

  private void evictRequestsAboveHeapLimit() {
    long maxBytes = computeMaxRequestBytes();
    while (requestAccount.getUsedBytes() > maxBytes) {
      Account account =
          Collections.max(
              accountsByName.values(), Comparator.comparingLong(each -> each.requestBytes));
      String reason =
          String.format(
              "%s has %d bytes of incomplete requests, and all clients have %d; the heap has room for %d",
              account.clientName, account.requestBytes, requestAccount.getUsedBytes(), maxBytes);
      Lease lease =
          account.bufferingLeases.stream()
              .filter(each -> each.requestBytes > 0)
              .findFirst()
              .orElseThrow();
      lease.release();
      lease.evictor.accept(reason);
    }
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

  private void evictLargestState(long maxBytes) {
    Account account =
        Collections.max(accountsByName.values(), Comparator.comparingLong(each -> each.stateBytes));
    String reason =
        String.format(
            "%s has %d bytes of subscriptions and unconfirmed rejections, and all clients have %d;"
                + " the limit is %d",
            account.clientName, account.stateBytes, stateAccount.getUsedBytes(), maxBytes);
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
    private long requestBytes;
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
      setBufferedBytes(sizeBytes, /* newRequestBytes= */ 0);
    }

    /**
     * {@code newRequestBytes} is the part of {@code sizeBytes} that an incomplete request takes.
     */
    void setBufferedBytes(long sizeBytes, long newRequestBytes) {
      synchronized (ClientAccounts.this) {
        if (released) {
          return;
        }
        account.bufferedBytes += sizeBytes - bufferedBytes;
        totalBufferedBytes += sizeBytes - bufferedBytes;
        boolean grew = sizeBytes > bufferedBytes;
        bufferedBytes = sizeBytes;
        boolean hasRequestGrown = newRequestBytes > requestBytes;
        account.requestBytes += newRequestBytes - requestBytes;
        requestAccount.addUsedBytes(newRequestBytes - requestBytes);
        requestBytes = newRequestBytes;
        account.bufferingLeases.remove(this);
        if (sizeBytes > 0) {
          account.bufferingLeases.add(this);
        }
        if (grew) {
          evictWhileOverLimit(account);
        }
        if (hasRequestGrown) {
          evictRequestsAboveHeapLimit();
        }
      }
    }

    void setStateBytes(long sizeBytes) {
      synchronized (ClientAccounts.this) {
        if (released) {
          return;
        }
        account.stateBytes += sizeBytes - stateBytes;
        stateAccount.addUsedBytes(sizeBytes - stateBytes);
        boolean grew = sizeBytes > stateBytes;
        stateBytes = sizeBytes;
        if (sizeBytes > 0) {
          account.statefulLeases.add(this);
        } else {
          account.statefulLeases.remove(this);
        }
        long maxBytes =
            stateAccount.computeElasticLimitBytes(
                limits.memory().getConnectionStateBytes(),
                limits.memory().getMaxConnectionStateBytes());
        while (grew && stateAccount.getUsedBytes() > maxBytes) {
          evictLargestState(maxBytes);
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
