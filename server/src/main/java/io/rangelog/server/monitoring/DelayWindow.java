package io.rangelog.server.monitoring;

import io.rangelog.protocol.proto.BrokerDelays;
import io.rangelog.protocol.proto.BrokerDelays.Cause;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Keeps the delay samples of the last seconds, and selects their main cause. Thread-safe. */
final class DelayWindow {
  static final Duration LENGTH = Duration.ofSeconds(10);

  /** A shorter delay is no cause. */
  static final Duration MIN_DELAY = Duration.ofMillis(40);

  /** Each cause also lengthens the samples of those after it, so it takes precedence over them. */
  private static final List<Cause> CAUSES =
      List.of(Cause.PAUSE, Cause.CPU, Cause.DISK, Cause.NETWORK);

  /** A cause loses its precedence to a delay that is more than this many times as long. */
  private static final int PRECEDENCE_FACTOR = 3;

  private static final int MAX_SLOW_PEER_COUNT = 4;
  private static final int NO_PEER = -1;

  private record Sample(long endNanos, Cause cause, int delayMillis, int peerId) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private long lastPauseEndNanos;

  DelayWindow(long nowNanos) {
    lastPauseEndNanos = nowNanos;
  }

  synchronized void addPause(long nowNanos, long pauseNanos) {
    // Another thread may have resumed first, and added a sample that includes the pause.
    samples.removeIf(sample -> nowNanos - sample.endNanos() < pauseNanos);
    addSample(nowNanos, Cause.PAUSE, pauseNanos, NO_PEER);
    lastPauseEndNanos = nowNanos;
  }

  synchronized void addCpuDelay(long nowNanos, long delayNanos) {
    if (delayNanos <= nowNanos - lastPauseEndNanos) {
      addSample(nowNanos, Cause.CPU, delayNanos, NO_PEER);
    }
  }

  /** {@code ageNanos} is of a write in progress. Only the time since the last pause counts. */
  synchronized void addWriteAge(long nowNanos, long ageNanos) {
    addSample(nowNanos, Cause.DISK, Math.min(ageNanos, nowNanos - lastPauseEndNanos), NO_PEER);
  }

  synchronized void addRoundTrip(long nowNanos, long roundTripNanos, int peerId) {
    if (roundTripNanos <= nowNanos - lastPauseEndNanos) {
      addSample(nowNanos, Cause.NETWORK, roundTripNanos, peerId);
    }
  }

  /** Reports the longest pause, and the second-longest sample of each other cause. */
  synchronized BrokerDelays summarizeDelays(long nowNanos) {
    samples.removeIf(sample -> nowNanos - sample.endNanos() > LENGTH.toNanos());
    List<Integer> millis = CAUSES.stream().map(this::findDelayMillis).toList();
    BrokerDelays.Builder delays =
        BrokerDelays.newBuilder()
            .setMainCause(selectMainCause(millis))
            .setPauseMillis(millis.get(0))
            .setCpuMillis(millis.get(1))
            .setDiskMillis(millis.get(2))
            .setNetworkMillis(millis.get(3));
    if (delays.getMainCause() == Cause.NETWORK) {
      samples.stream()
          .filter(
              sample -> sample.peerId() != NO_PEER && sample.delayMillis() >= MIN_DELAY.toMillis())
          .map(Sample::peerId)
          .distinct()
          .limit(MAX_SLOW_PEER_COUNT)
          .sorted()
          .forEach(delays::addSlowPeerIds);
    }
    return delays.build();
  }

  private static Cause selectMainCause(List<Integer> millis) {
    long minMillis = Math.max(MIN_DELAY.toMillis(), Collections.max(millis) / PRECEDENCE_FACTOR);
    for (int i = 0; i < CAUSES.size(); i++) {
      if (millis.get(i) >= minMillis) {
        return CAUSES.get(i);
      }
    }
    return Cause.NONE;
  }

  private int findDelayMillis(Cause cause) {
    return samples.stream()
        .filter(sample -> sample.cause() == cause)
        .map(Sample::delayMillis)
        .sorted(Comparator.reverseOrder())
        .skip(cause == Cause.PAUSE ? 0 : 1)
        .findFirst()
        .orElse(0);
  }

  private void addSample(long nowNanos, Cause cause, long delayNanos, int peerId) {
    int delayMillis = Math.clamp(TimeUnit.NANOSECONDS.toMillis(delayNanos), 0, Integer.MAX_VALUE);
    if (delayMillis > 0) {
      samples.add(new Sample(nowNanos, cause, delayMillis, peerId));
    }
  }
}
