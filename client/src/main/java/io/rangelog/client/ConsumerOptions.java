package io.rangelog.client;

/**
 * Settings of one consumer.
 *
 * @param stopAtEnd return every record that was acknowledged before the consumer was created, no
 *     record that was sent after that, and then report {@link Consumer#isAtEnd}
 * @param prefetchBytes the approximate limit of fetched records that were not polled yet
 * @param compression ask brokers for LZ4-compressed deliveries. JSON events then take half to a
 *     third of the network bytes. It is off by default because each consumer pays 0.1 to 0.3
 *     microseconds of CPU per record, and small or incompressible deliveries gain nothing. Turn it
 *     on when the brokers' network is the limit. See journal/compression.md.
 */
public record ConsumerOptions(boolean stopAtEnd, long prefetchBytes, boolean compression) {
  public ConsumerOptions {
    if (prefetchBytes < 1) {
      throw new IllegalArgumentException("prefetchBytes must be positive, but is " + prefetchBytes);
    }
  }

  /** Returns options that read forever and prefetch 16 MiB. */
  public static ConsumerOptions createDefault() {
    return new ConsumerOptions(false, 16 << 20, false);
  }

  public ConsumerOptions withStopAtEnd(boolean newStopAtEnd) {
    return new ConsumerOptions(newStopAtEnd, prefetchBytes, compression);
  }

  public ConsumerOptions withPrefetchBytes(long newPrefetchBytes) {
    return new ConsumerOptions(stopAtEnd, newPrefetchBytes, compression);
  }

  public ConsumerOptions withCompression(boolean newCompression) {
    return new ConsumerOptions(stopAtEnd, prefetchBytes, newCompression);
  }
}
