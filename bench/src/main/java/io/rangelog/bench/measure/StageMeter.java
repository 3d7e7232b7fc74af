package io.rangelog.bench.measure;

import io.rangelog.bench.scenario.PeakPeriod;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reads the stage counts of this process and of brokers at both ends of the peak period. */
public final class StageMeter {
  private static final int SCRAPE_TIMEOUT_MILLIS = 10_000;

  /** The counts of the peak period. {@code brokers} is the sum over {@code brokerCount} brokers. */
  public record Sample(StageCounts clients, StageCounts brokers, int brokerCount) {}

  private final RunClock clock;
  private final PeakPeriod peak;
  private final List<URI> metricsUrls;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final CountDownLatch loadEnded = new CountDownLatch(1);
  private final Future<StageCounts> clientCounts;
  private final List<Future<StageCounts>> brokerCounts;

  /** Starts to measure. {@code clock} must have started. */
  public StageMeter(RunClock clock, PeakPeriod peak, List<URI> metricsUrls) {
    this.clock = clock;
    this.peak = peak;
    this.metricsUrls = metricsUrls;
    clientCounts = executor.submit(() -> measurePeak(StageCounts::readOwnProcess));
    brokerCounts =
        metricsUrls.stream().map(url -> executor.submit(() -> measureBroker(url))).toList();
  }

  /** Ends the period unless it has ended. A broker that cannot be measured is left out. */
  public Sample finishMeasurement(Consumer<String> failureListener) {
    loadEnded.countDown();
    executor.close();
    StageCounts sum = StageCounts.ZERO;
    int brokerCount = 0;
    for (int i = 0; i < metricsUrls.size(); i++) {
      Future<StageCounts> counts = brokerCounts.get(i);
      if (counts.state() == Future.State.SUCCESS) {
        sum = sum.addCounts(counts.resultNow());
        brokerCount++;
      } else {
        failureListener.accept(
            "the stage latencies omit the broker at %s, which was not up for the whole peak (%s)"
                .formatted(metricsUrls.get(i).getAuthority(), counts.exceptionNow().getMessage()));
      }
    }
    return new Sample(clientCounts.resultNow(), sum, brokerCount);
  }

  private StageCounts measureBroker(URI url) throws Exception {
    // A broker loads classes for its first scrape, which must not fall into the peak period.
    var _ = scrapeMetrics(url);
    return measurePeak(() -> scrapeMetrics(url));
  }

  private StageCounts measurePeak(Callable<StageCounts> reader) throws Exception {
    var _ = loadEnded.await(peak.startNanos() - clock.getNanos(), TimeUnit.NANOSECONDS);
    StageCounts start = reader.call();
    var _ = loadEnded.await(peak.endNanos() - clock.getNanos(), TimeUnit.NANOSECONDS);
    StageCounts difference = reader.call().subtractCounts(start);
    if (difference.hasNegativeCount()) {
      throw new IOException("the process restarted in the peak period");
    }
    return difference;
  }

  private static StageCounts scrapeMetrics(URI url) throws IOException {
    URLConnection connection = url.toURL().openConnection();
    connection.setConnectTimeout(SCRAPE_TIMEOUT_MILLIS);
    connection.setReadTimeout(SCRAPE_TIMEOUT_MILLIS);
    try (InputStream input = connection.getInputStream()) {
      return StageCounts.parseMetrics(new String(input.readAllBytes(), StandardCharsets.UTF_8));
    }
  }
}
