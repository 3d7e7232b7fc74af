package io.rangelog.broker.cluster;

/**
 * A broker's measured load over all topics.
 *
 * @param writeDelayNanos the recent time for a write to become durable
 * @param draining whether the broker is about to stop, and should lead and follow nothing
 */
public record BrokerLoad(
    long ledRecordsPerSecond,
    long replicatedBytesPerSecond,
    long deliveredBytesPerSecond,
    int ledStreamCount,
    long writeDelayNanos,
    boolean draining) {
  public static final BrokerLoad NONE = new BrokerLoad(0, 0, 0, 0, 0, false);

  public BrokerLoad withDraining() {
    return new BrokerLoad(
        ledRecordsPerSecond,
        replicatedBytesPerSecond,
        deliveredBytesPerSecond,
        ledStreamCount,
        writeDelayNanos,
        true);
  }
}
