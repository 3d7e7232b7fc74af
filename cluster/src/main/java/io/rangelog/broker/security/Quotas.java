package io.rangelog.broker.security;

/** The bytes per second that a token name may produce and consume on each broker; 0 is no limit. */
public record Quotas(long produceRate, long consumeRate) {
  public static final Quotas NONE = new Quotas(0, 0);

  /** A record of the maximum size then pauses its connection for about 10 s. */
  private static final long MIN_RATE = 100_000;

  public Quotas {
    for (long rate : new long[] {produceRate, consumeRate}) {
      if (rate != 0 && rate < MIN_RATE) {
        throw new IllegalArgumentException(
            "a rate must be at least %d bytes per second, but is %d".formatted(MIN_RATE, rate));
      }
    }
  }
}
