package io.rangelog.broker.policy;

import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.replicaset.BrokerLocation;
import io.rangelog.protocol.proto.BrokerMode;

/**
 * A registered broker as the policies see it.
 *
 * @param suspected whether it failed as a leader a short time ago
 * @param downNanos how long it has been down: 0 while it is alive, and {@link Long#MAX_VALUE} once
 *     it is declared lost
 */
public record BrokerState(
    BrokerLocation location,
    boolean alive,
    boolean suspected,
    BrokerLoad load,
    BrokerMode mode,
    long downNanos) {
  /** Creates the state of a broker that has a machine to itself. */
  public BrokerState(
      int brokerId,
      String rack,
      boolean alive,
      boolean suspected,
      BrokerLoad load,
      BrokerMode mode,
      long downNanos) {
    this(new BrokerLocation(brokerId, rack), alive, suspected, load, mode, downNanos);
  }

  /** Creates the state of an active broker that has a machine to itself. */
  public BrokerState(int brokerId, String rack, boolean alive, boolean suspected, BrokerLoad load) {
    this(brokerId, rack, alive, suspected, load, BrokerMode.ACTIVE, /* downNanos= */ 0);
  }

  BrokerState withSuspicion() {
    return new BrokerState(location, alive, /* suspected= */ true, load, mode, downNanos);
  }

  public int brokerId() {
    return location.brokerId();
  }

  public String rack() {
    return location.rack();
  }
}
