package io.rangelog.bench.driver;

import io.rangelog.bench.proxy.FaultProxy;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/** The further faults that a local Rangelog cluster supports. Thread-safe. */
public interface FaultControl extends BrokerControl {
  /** Deletes the data directory of a broker that is not running. */
  void wipeBroker(int brokerIndex) throws IOException;

  void setFsyncDelay(int brokerIndex, Duration delay) throws IOException;

  /** Lets the broker's current process run for only {@code share} of the time; 1 is no limit. */
  void setCpuShare(int brokerIndex, double share) throws IOException, InterruptedException;

  /** Returns when every running broker serves, and every shard has a coordinator. */
  void waitUntilReady() throws IOException, InterruptedException;

  /** Returns the broker index of each shard's coordinator, where one is known. */
  Map<Integer, Integer> getCoordinatorsByShard();

  /** Returns the proxy, which sees traffic only if the scenario needs it. */
  FaultProxy getProxy();
}
