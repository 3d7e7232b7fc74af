package io.rangelog.client.common;

import io.rangelog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The known broker addresses, and which of them failed recently. All of it is a hint. */
public final class BrokerDirectory {
  private static final long SUSPICION_NANOS = 3_000_000_000L;
  private static final int MAX_ADDRESS_COUNT = 4096;

  private final EventLoop loop;
  private final List<String> bootstrapAddresses;
  private final Set<String> addresses;
  private final Map<String, Long> failureNanosByAddress = new LinkedHashMap<>();
  private long suspicionCount;

  BrokerDirectory(EventLoop loop, List<String> bootstrapAddresses) {
    this.loop = loop;
    this.bootstrapAddresses = bootstrapAddresses;
    this.addresses = new LinkedHashSet<>(bootstrapAddresses);
  }

  public void addAddress(String address) {
    if (!address.isEmpty() && addresses.size() < MAX_ADDRESS_COUNT) {
      addresses.add(address);
    }
  }

  /** Forgets an address at which a broker of another cluster listens, until a response names it. */
  public void removeForeignAddress(String address) {
    addresses.remove(address);
  }

  /** Returns false if every address has turned out to belong to another cluster. */
  public boolean hasAddresses() {
    return !addresses.isEmpty();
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
  public String selectAddress(String avoidedAddress) {
    List<String> candidates = addresses.stream().filter(address -> !isSuspected(address)).toList();
    if (candidates.isEmpty()) {
      // A bootstrap address may lead to the client's cluster again, such as a name of several
      // hosts.
      candidates =
          Stream.concat(addresses.stream(), bootstrapAddresses.stream()).distinct().toList();
    }
    if (candidates.size() > 1) {
      candidates = candidates.stream().filter(address -> !address.equals(avoidedAddress)).toList();
    }
    return candidates.get(loop.getRandom().nextInt(candidates.size()));
  }
}
