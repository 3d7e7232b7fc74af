package io.rangelog.runtime.netty;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the sockets of a process, so that they never take the file descriptors that storage needs.
 * As the sockets approach the limit, it first refuses the accounts that already hold many, then all
 * clients, and last other brokers. An account is one client's connections of one kind, so leaked
 * consumers do not keep out producers or an operator. Thread-safe.
 */
public final class SocketBudget {
  /** Shared by all runtimes and HTTP servers, as descriptors are. Only a broker sets a limit. */
  public static final SocketBudget PROCESS = new SocketBudget();

  // In sixteenths of the limit.
  private static final int LARGE_ACCOUNT_SHARE = 1;
  private static final int HANDSHAKES_PER_HOST_SHARE = 1;
  private static final int LARGE_ACCOUNT_ADMISSION_SHARE = 10;
  private static final int CLIENT_ADMISSION_SHARE = 13;

  private final Map<String, Integer> socketCountsByAccount = new HashMap<>();
  private int maxSocketCount = Integer.MAX_VALUE;
  private int socketCount;
  private long refusalCount;

  SocketBudget() {}

  public synchronized void setMaxSocketCount(int count) {
    maxSocketCount = count;
  }

  public synchronized int getMaxSocketCount() {
    return maxSocketCount;
  }

  public synchronized int getSocketCount() {
    return socketCount;
  }

  public synchronized long getRefusalCount() {
    return refusalCount;
  }

  /** Returns whether clients that hold many connections get no further ones. */
  public synchronized boolean isLow() {
    return socketCount >= computeShare(LARGE_ACCOUNT_ADMISSION_SHARE);
  }

  /** Counts {@code channel} until it closes. Returns false if the caller must close it. */
  public synchronized boolean tryAddSocket(Channel channel) {
    if (socketCount >= maxSocketCount) {
      refusalCount++;
      return false;
    }
    socketCount++;
    channel.closeFuture().addListener(ignored -> removeSocket());
    return true;
  }

  /** Assigns a counted socket to a client's account. Returns false if the caller must close it. */
  public synchronized boolean tryAdmitClient(Channel channel, String accountName) {
    boolean isLarge =
        socketCountsByAccount.getOrDefault(accountName, 0) >= computeShare(LARGE_ACCOUNT_SHARE);
    if (socketCount
        > computeShare(isLarge ? LARGE_ACCOUNT_ADMISSION_SHARE : CLIENT_ADMISSION_SHARE)) {
      refusalCount++;
      return false;
    }
    socketCountsByAccount.merge(accountName, 1, Integer::sum);
    channel.closeFuture().addListener(ignored -> removeClientSocket(accountName));
    return true;
  }

  public synchronized String describeShortage() {
    return String.format(
        "the broker is short of file descriptors, with %d of at most %d sockets open: close unused consumers and clients, or raise its limit (ulimit -n)",
        socketCount, maxSocketCount);
  }

  synchronized int getMaxHandshakeCountPerHost() {
    return computeShare(HANDSHAKES_PER_HOST_SHARE);
  }

  private synchronized void removeSocket() {
    socketCount--;
  }

  private synchronized void removeClientSocket(String accountName) {
    socketCountsByAccount.computeIfPresent(
        accountName, (unused, count) -> count == 1 ? null : count - 1);
  }

  private int computeShare(int sixteenths) {
    return maxSocketCount / 16 * sixteenths;
  }
}
