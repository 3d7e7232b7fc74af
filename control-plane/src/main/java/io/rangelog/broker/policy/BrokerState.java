package io.rangelog.broker.policy;

import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.protocol.proto.BrokerMode;

/**
 * A registered broker as the policies see it.
 *
 * @param suspected whether it failed as a leader a short time ago
 * @param downNanos how long it has been down: 0 while it is alive, and {@link Long#MAX_VALUE} once
 *     it is declared lost
 */
public record BrokerState(
    int brokerId,
    String rack,
    boolean alive,
    boolean suspected,
    BrokerLoad load,
    BrokerMode mode,
    long downNanos) {
  /** Creates the state of an active broker. */
  public BrokerState(int brokerId, String rack, boolean alive, boolean suspected, BrokerLoad load) {
    this(brokerId, rack, alive, suspected, load, BrokerMode.ACTIVE, /* downNanos= */ 0);
  }
}
