package io.rangelog.client.common;

import io.rangelog.runtime.EventLoop;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The known broker addresses, which all loops of a client share, and which of them failed recently
 * on this loop. All of it is a hint.
 */
public final class BrokerAddressCache {
  private static final long SUSPICION_NANOS = 3_000_000_000L;
  private static final int MAX_ADDRESS_COUNT = 4096;

  private final EventLoop loop;
  private final List<String> bootstrapAddresses;
  private final Set<String> addresses;
  private final Map<String, Long> failureNanosByAddress = new LinkedHashMap<>();
  private final SlowBrokers slowBrokers;
  private long suspicionCount;

  BrokerAddressCache(EventLoop loop, List<String> bootstrapAddresses) {
    this(
        loop,
        bootstrapAddresses,
        Collections.synchronizedSet(new LinkedHashSet<>(bootstrapAddresses)));
  }

  private BrokerAddressCache(
      EventLoop loop, List<String> bootstrapAddresses, Set<String> addresses) {
    this.loop = loop;
    this.bootstrapAddresses = bootstrapAddresses;
    this.addresses = addresses;
    this.slowBrokers = new SlowBrokers(loop::getMonotonicNanos);
  }

  public SlowBrokers getSlowBrokers() {
    return slowBrokers;
  }

  BrokerAddressCache createForLoop(EventLoop otherLoop) {
    return new BrokerAddressCache(otherLoop, bootstrapAddresses, addresses);
  }

  public void addAddress(String address) {
    if (!address.isEmpty() && addresses.size() < MAX_ADDRESS_COUNT) {
      addresses.add(address);
    }
  }

  /**
   * Forgets an address at which a broker of another cluster listens, until a response names it. A
   * bootstrap address stays, because it may be the only way back to the cluster.
   */
  public void removeForeignAddress(String address) {
    if (!bootstrapAddresses.contains(address)) {
      addresses.remove(address);
    }
  }

  public List<String> listAddresses() {
    return List.copyOf(addresses);
  }

  public boolean hasOnlyAddresses(Set<String> candidates) {
    return candidates.containsAll(List.copyOf(addresses));
  }

  /** Records a failure that may be silent, and may include other brokers such as a rack. */
  public void markSuspected(String address) {
    if (!isSuspected(address)) {
      suspicionCount++;
    }
    markDisconnected(address);
  }

  /** Suspects a broker that closed an open connection, which says nothing about other brokers. */
  public void markDisconnected(String address) {
    long nowNanos = loop.getMonotonicNanos();
    failureNanosByAddress.values().removeIf(nanos -> nowNanos - nanos > SUSPICION_NANOS);
    failureNanosByAddress.put(address, nowNanos);
  }

  /** Returns how often {@link #markSuspected} has named a broker that was not suspected. */
  public long getSuspicionCount() {
    return suspicionCount;
  }

  public void markReachable(String address) {
    failureNanosByAddress.remove(address);
  }

  public boolean isSuspected(String address) {
    Long failureNanos = failureNanosByAddress.get(address);
    return failureNanos != null && loop.getMonotonicNanos() - failureNanos <= SUSPICION_NANOS;
  }

  /** Returns a random address; if possible, one that is neither suspected nor avoided. */
  public String selectAddress(Set<String> avoidedAddresses) {
    List<String> knownAddresses = List.copyOf(addresses);
    List<String> candidates =
        knownAddresses.stream().filter(address -> !isSuspected(address)).toList();
    if (candidates.isEmpty()) {
      candidates = knownAddresses;
    }
    if (!avoidedAddresses.containsAll(candidates)) {
      candidates = candidates.stream().filter(each -> !avoidedAddresses.contains(each)).toList();
    }
    return candidates.get(loop.getRandom().nextInt(candidates.size()));
  }
}
