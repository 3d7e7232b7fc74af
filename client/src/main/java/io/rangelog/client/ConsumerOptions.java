package io.rangelog.client;

/**
 * Settings of one consumer.
 *
 * @param stopAtEnd return every record that was acknowledged before the consumer was created, no
 *     record that was sent after that, and then report {@link Consumer#isAtEnd}
 * @param prefetchBytes the approximate limit of fetched records that were not polled yet
 */
public record ConsumerOptions(boolean stopAtEnd, long prefetchBytes) {
  public ConsumerOptions {
    if (prefetchBytes < 1) {
      throw new IllegalArgumentException("prefetchBytes must be positive, but is " + prefetchBytes);
    }
  }

  /** Returns options that read forever and prefetch 16 MiB. */
  public static ConsumerOptions createDefault() {
    return new ConsumerOptions(false, 16 << 20);
  }

  public ConsumerOptions withStopAtEnd(boolean newStopAtEnd) {
    return new ConsumerOptions(newStopAtEnd, prefetchBytes);
  }

  public ConsumerOptions withPrefetchBytes(long newPrefetchBytes) {
    return new ConsumerOptions(stopAtEnd, newPrefetchBytes);
  }
}
