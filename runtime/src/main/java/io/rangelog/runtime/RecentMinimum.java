package io.rangelog.runtime;

/** The lowest sample of the last one to two periods, which are counted in ticks. */
public final class RecentMinimum {
  private final TickDeadline periodDeadline;
  private long periodMinimum = Long.MAX_VALUE;
  private long previousMinimum = Long.MAX_VALUE;

  public RecentMinimum(long tickNanos, long periodNanos) {
    periodDeadline = new TickDeadline(tickNanos, periodNanos);
  }

  public void addSample(long value) {
    periodMinimum = Math.min(periodMinimum, value);
  }

  /** Returns by how much {@code value} exceeds the minimum, or 0 if there is no lower sample. */
  public long computeExcess(long value) {
    return value - Math.min(value, Math.min(periodMinimum, previousMinimum));
  }

  public void onTick() {
    periodDeadline.onTick();
    if (periodDeadline.hasExpired()) {
      periodDeadline.restart();
      previousMinimum = periodMinimum;
      periodMinimum = Long.MAX_VALUE;
    }
  }
}
