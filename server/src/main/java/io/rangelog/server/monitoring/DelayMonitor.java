package io.rangelog.server.monitoring;

import io.rangelog.broker.Broker;
import io.rangelog.protocol.proto.BrokerDelays;
import io.rangelog.protocol.proto.BrokerDelays.Cause;
import io.rangelog.runtime.LatencyStage;
import io.rangelog.runtime.netty.LoopMetrics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures whether pauses, the CPU, the disk or the network delay this process, and publishes and
 * logs the result. It runs on its own threads, so the data path does no work for it. See
 * journal/delay-diagnosis.md.
 */
public final class DelayMonitor implements MetricSource {
  private static final Logger LOG = LoggerFactory.getLogger(DelayMonitor.class);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(25);
  private static final int SAMPLES_PER_REPORT = 20;
  private static final Duration MIN_LOGGED_PAUSE = Duration.ofMillis(100);
  private static final Duration CAUSE_LOG_INTERVAL = Duration.ofMinutes(1);
  private static final Path SCHEDULER_STATISTICS_FILE = Path.of("/proc/thread-self/schedstat");

  private final Broker broker;
  private final DelayWindow window = new DelayWindow(System.nanoTime());
  private final DoubleAdder pausedSeconds = new DoubleAdder();
  private final Map<Cause, Long> lastLogNanosByCause = new EnumMap<>(Cause.class);
  private final double[] upperBoundsSeconds = LoopMetrics.getUpperBoundsSeconds();
  private long[] loopDelayCounts = LoopMetrics.PROCESS.getBucketCounts(LatencyStage.LOOP_DELAY);
  private long totalRunQueueNanos;
  private volatile BrokerDelays delays = BrokerDelays.getDefaultInstance();

  private DelayMonitor(Broker broker) {
    this.broker = broker;
  }

  /** Measures until the process ends. */
  public static DelayMonitor startMonitoring(Broker broker, int brokerId) {
    DelayMonitor monitor = new DelayMonitor(broker);
    RoundTripProber prober = new RoundTripProber(broker.createProbe(), brokerId, monitor.window);
    Thread.ofPlatform().name("delay-monitor").daemon().start(monitor::runSampling);
    Thread.ofPlatform().name("round-trip-prober").daemon().start(prober::runProbes);
    return monitor;
  }

  BrokerDelays getDelays() {
    return delays;
  }

  double getPausedSeconds() {
    return pausedSeconds.sum();
  }

  private void runSampling() {
    long previousNanos = System.nanoTime();
    for (long sampleCount = 1; ; sampleCount++) {
      LockSupport.parkNanos(SAMPLE_INTERVAL.toNanos());
      // These are read before the clock, so that a pause which they include is detected first.
      long writeAgeNanos = broker.getWriteDelayNanos();
      long loopDelayNanos = takeMaxLoopDelayNanos();
      long nowNanos = System.nanoTime();
      long runQueueNanos = takeRunQueueNanos();
      // A thread that is late without having waited for a core was stopped, with its process.
      long pauseNanos = nowNanos - previousNanos - SAMPLE_INTERVAL.toNanos() - runQueueNanos;
      previousNanos = nowNanos;
      if (pauseNanos >= DelayWindow.MIN_DELAY.toNanos()) {
        recordPause(nowNanos, pauseNanos);
      }
      window.addCpuDelay(nowNanos, Math.max(runQueueNanos, loopDelayNanos));
      window.addWriteAge(nowNanos, writeAgeNanos);
      if (sampleCount % SAMPLES_PER_REPORT == 0) {
        publishDelays(nowNanos);
      }
    }
  }

  private void recordPause(long nowNanos, long pauseNanos) {
    window.addPause(nowNanos, pauseNanos);
    pausedSeconds.add(pauseNanos / 1e9);
    if (pauseNanos >= MIN_LOGGED_PAUSE.toNanos()) {
      LOG.warn(
          "The process was paused for about {} ms, by a signal, the JVM, swapping or the hypervisor",
          TimeUnit.NANOSECONDS.toMillis(pauseNanos));
    }
  }

  private void publishDelays(long nowNanos) {
    BrokerDelays current = window.summarizeDelays(nowNanos);
    delays = current;
    broker.publishDelays(current);
    Cause cause = current.getMainCause();
    Long lastLogNanos = lastLogNanosByCause.get(cause);
    if (cause != Cause.NONE
        && (lastLogNanos == null || nowNanos - lastLogNanos >= CAUSE_LOG_INTERVAL.toNanos())) {
      lastLogNanosByCause.put(cause, nowNanos);
      // The first use of the JSON writer would take half a second of a broker that is saturated.
      LOG.warn(
          "Delays in the last {} s: main cause {}; pause {} ms, CPU {} ms, disk {} ms, network {} ms; slow peers {}",
          DelayWindow.LENGTH.toSeconds(),
          cause,
          current.getPauseMillis(),
          current.getCpuMillis(),
          current.getDiskMillis(),
          current.getNetworkMillis(),
          current.getSlowPeerIdsList());
    }
  }

  /** Returns a lower bound of the longest timer delay of any loop since the previous call. */
  private long takeMaxLoopDelayNanos() {
    long[] previousCounts = loopDelayCounts;
    loopDelayCounts = LoopMetrics.PROCESS.getBucketCounts(LatencyStage.LOOP_DELAY);
    for (int bucket = loopDelayCounts.length - 1; bucket > 0; bucket--) {
      if (loopDelayCounts[bucket] > previousCounts[bucket]) {
        return Math.round(upperBoundsSeconds[bucket - 1] * 1e9);
      }
    }
    return 0;
  }

  /** Returns how long this thread has waited for a core since the previous call. */
  private long takeRunQueueNanos() {
    long previousNanos = totalRunQueueNanos;
    totalRunQueueNanos = readRunQueueNanos(SCHEDULER_STATISTICS_FILE).orElse(previousNanos);
    return totalRunQueueNanos - previousNanos;
  }

  /** Without Linux's format of {@code statisticsFile}, a wait for a core counts as a pause. */
  static OptionalLong readRunQueueNanos(Path statisticsFile) {
    try {
      String[] fields = Files.readString(statisticsFile).split(" ", -1);
      return fields.length < 2 ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(fields[1]));
    } catch (IOException | NumberFormatException _) {
      return OptionalLong.empty();
    }
  }

  @Override
  public void addMetrics(BrokerMetrics metrics) {
    metrics.addDelays(getDelays(), getPausedSeconds());
  }
}
