package io.rangelog.broker.cluster.replicaset;

import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.protocol.proto.BrokerEndpoint;

/** The failure domains of a broker. */
public record BrokerLocation(int brokerId, String rack, String machineId) {
  /** Creates the location of a broker that has a machine to itself. */
  public BrokerLocation(int brokerId, String rack) {
    this(brokerId, rack, "broker " + brokerId);
  }

  /** Without a registered machine ID, the host of the advertised address stands for it. */
  public static BrokerLocation fromRegistration(Registration broker) {
    BrokerEndpoint endpoint = broker.getEndpoint();
    String address = endpoint.getAddress();
    int portIndex = address.lastIndexOf(':');
    String host = portIndex < 0 ? address : address.substring(0, portIndex);
    return new BrokerLocation(
        endpoint.getBrokerId(),
        endpoint.getRack(),
        broker.getMachineId().isEmpty() ? host : broker.getMachineId());
  }
}
