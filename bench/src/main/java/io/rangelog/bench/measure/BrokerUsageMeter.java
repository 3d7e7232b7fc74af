package io.rangelog.bench.measure;

import io.rangelog.bench.driver.BrokerControl;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Samples each local broker's CPU time and disk reads at the end of every window. */
public final class BrokerUsageMeter {
  /** The totals of each broker since its first start, in the order of the broker IDs. */
  public record Sample(double seconds, List<BrokerControl.Usage> brokers) {}

  private final List<Sample> samples = new CopyOnWriteArrayList<>();

  /** Runs until the thread is interrupted. A broker that is being stopped delays a sample. */
  public void sampleUsage(BrokerControl brokers, RunClock clock, Duration window) {
    try {
      while (true) {
        clock.sleepUntil(window.multipliedBy(clock.getNanos() / window.toNanos() + 1));
        List<BrokerControl.Usage> usage = brokers.listUsage();
        samples.add(new Sample(Timeline.convertToSeconds(clock.getNanos()), usage));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      if (!Thread.currentThread().isInterrupted()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public List<Sample> getSamples() {
    return samples;
  }
}
