package io.rangelog.runtime;

/**
 * A timeout that counts the ticks of a repeating timer. A pause of this process counts as one tick,
 * so it is never mistaken for the silence of a peer.
 */
public final class TickDeadline {
  private final long tickNanos;
  private long timeoutNanos;
  private long elapsedNanos;

  public TickDeadline(long tickNanos, long timeoutNanos) {
    this.tickNanos = tickNanos;
    this.timeoutNanos = timeoutNanos;
  }

  public void onTick() {
    elapsedNanos += tickNanos;
  }

  public boolean hasExpired() {
    return hasExpired(0);
  }

  public boolean hasExpired(long extensionNanos) {
    return elapsedNanos >= timeoutNanos + extensionNanos;
  }

  public void restart() {
    elapsedNanos = 0;
  }

  public void restart(long newTimeoutNanos) {
    timeoutNanos = newTimeoutNanos;
    restart();
  }
}
