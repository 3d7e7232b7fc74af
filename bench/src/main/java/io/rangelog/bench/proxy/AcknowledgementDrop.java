package io.rangelog.bench.proxy;

import io.rangelog.protocol.FrameType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Discards the acknowledgements of some brokers, while requests and heartbeats pass. At the end it
 * closes the affected connections, so their clients resend records that are already stored.
 */
public final class AcknowledgementDrop extends NetworkFault {
  private final List<Integer> brokerIndexes;
  private final Set<ProxiedConnection> affectedConnections = new HashSet<>();
  private boolean isFinished;

  public AcknowledgementDrop(List<Integer> brokerIndexes) {
    this.brokerIndexes = brokerIndexes;
  }

  @Override
  synchronized boolean discardsResponse(ProxiedConnection connection, ProxiedFrame frame) {
    if (!isFinished
        && frame.getType() == FrameType.PRODUCE_ACKNOWLEDGEMENT
        && brokerIndexes.contains(connection.getBrokerIndex())) {
      affectedConnections.add(connection);
    }
    return frame.getType() != FrameType.HEARTBEAT && affectedConnections.contains(connection);
  }

  @Override
  synchronized boolean finishFault(FaultProxy proxy) {
    isFinished = true;
    affectedConnections.forEach(ProxiedConnection::close);
    return !affectedConnections.isEmpty();
  }
}
