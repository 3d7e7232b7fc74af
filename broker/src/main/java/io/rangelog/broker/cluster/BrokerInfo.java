package io.rangelog.broker.cluster;

import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerMode;

/**
 * What this broker currently believes about a registered broker. All of it is a hint.
 *
 * @param incarnation of the latest known process, or 0 if none is known
 * @param alive whether it is believed to run, with a confirmed disk
 * @param downNanos how long it has not been alive, or 0; may include what peers observed before
 *     this process started
 */
public record BrokerInfo(
    BrokerEndpoint endpoint,
    long diskId,
    long incarnation,
    boolean alive,
    long downNanos,
    BrokerLoad load,
    BrokerMode mode) {
  public int getBrokerId() {
    return endpoint.getBrokerId();
  }
}
