package io.rangelog.bench.group;

import io.rangelog.bench.group.GroupBenchMessages.Join;
import io.rangelog.bench.group.GroupBenchMessages.Status;
import io.rangelog.bench.group.GroupBenchMessages.Update;
import io.rangelog.bench.measure.RangeMonitor.TimedSeal;
import io.rangelog.bench.measure.RunClock;
import io.rangelog.bench.measure.Timeline;
import io.rangelog.bench.scenario.GeneratorShare;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process's membership in a run. Only the run's main thread uses it. */
public final class GeneratorGroup implements Closeable {
  private static final Duration EXCHANGE_INTERVAL = Duration.ofMillis(100);

  /** The time for every process to learn the start time, before it passes. */
  private static final Duration START_DELAY = Duration.ofSeconds(1);

  private final GeneratorShare share;
  private final RunClock clock;
  private final CoordinatorLink link;
  private final String topicSuffix;
  private final List<Timeline.Sample> unsentSamples = new ArrayList<>();
  private final List<TimedSeal> newSeals = new ArrayList<>();
  private int sealCount;
  private int round = -1;
  private @Nullable String unsentContribution;
  private @Nullable List<String> contributions = List.of();
  private long lastExchangeNanos;
  private boolean isStopped;

  private GeneratorGroup(
      GeneratorShare share, RunClock clock, CoordinatorLink link, String topicSuffix) {
    this.share = share;
    this.clock = clock;
    this.link = link;
    this.topicSuffix = topicSuffix;
    lastExchangeNanos = clock.getLocalNanos();
  }

  public static GeneratorGroup createSingleProcess() {
    CoordinatorLink link = new CoordinatorLink.Local(new Coordinator(1), () -> {});
    return new GeneratorGroup(GeneratorShare.WHOLE, new RunClock(), link, "");
  }

  /**
   * Listens as generator 0, which must have created the topics.
   *
   * @param scenario the JSON that the other processes must have too
   */
  public static GeneratorGroup startCoordinator(
      InetSocketAddress address,
      int count,
      String scenario,
      String topicSuffix,
      RunClock clock,
      Consumer<String> log)
      throws IOException {
    Coordinator coordinator = new Coordinator(count);
    Join expected = new Join(GroupBenchMessages.VERSION, 0, count, scenario);
    CoordinatorServer server =
        new CoordinatorServer(address, coordinator, expected, topicSuffix, clock, log);
    CoordinatorLink link = new CoordinatorLink.Local(coordinator, server);
    return new GeneratorGroup(new GeneratorShare(0, count), clock, link, topicSuffix);
  }

  /** Connects to generator 0. The topics exist when this returns. */
  public static GeneratorGroup joinCoordinator(
      InetSocketAddress address, GeneratorShare share, String scenario, RunClock clock)
      throws IOException, InterruptedException {
    Join join = new Join(GroupBenchMessages.VERSION, share.index(), share.count(), scenario);
    CoordinatorLink.Remote link = CoordinatorLink.Remote.connectLink(address, join, clock);
    return new GeneratorGroup(share, clock, link, link.topicSuffix());
  }

  public GeneratorShare getShare() {
    return share;
  }

  public RunClock getClock() {
    return clock;
  }

  public String getTopicSuffix() {
    return topicSuffix;
  }

  /** Returns null except in generator 0. */
  public @Nullable Coordinator getCoordinator() {
    return link instanceof CoordinatorLink.Local local ? local.coordinator() : null;
  }

  /** Waits until every process has called this, and returns at time 0 of the clock. */
  public void startClock() throws IOException, InterruptedException {
    if (share.count() == 1) {
      clock.start(clock.getReferenceNanos());
      return;
    }
    sendStatus(0, false);
    long readyNanos = clock.getReferenceNanos();
    startRound(readyNanos);
    while (!isRoundComplete()) {
      Thread.sleep(EXCHANGE_INTERVAL);
      sendStatus(0, false);
      requireAllMembers(clock.getReferenceNanos() - readyNanos);
    }
    long lastReadyNanos = getContributions(Long.class).stream().reduce(readyNanos, Math::max);
    clock.start(lastReadyNanos + START_DELAY.toNanos());
    while (clock.getNanos() < -EXCHANGE_INTERVAL.toNanos()) {
      sendStatus(0, false);
      Thread.sleep(EXCHANGE_INTERVAL.dividedBy(2));
    }
    clock.sleepUntil(Duration.ZERO);
  }

  /** Starts or ends the period that {@link #getClockErrorNanos} covers. */
  public void setMeasuring(boolean isMeasuring) {
    if (link instanceof CoordinatorLink.Remote remote) {
      remote.estimator().setMeasuring(isMeasuring);
    }
  }

  /** Returns a bound on the difference between this process's clock and that of generator 0. */
  public long getClockErrorNanos() {
    return link instanceof CoordinatorLink.Remote remote
        ? remote.estimator().getMaxErrorNanos()
        : 0;
  }

  public void submitSample(Timeline.Sample sample) {
    unsentSamples.add(sample);
  }

  /** Contributes to the next round; the previous one must be complete. */
  public void startRound(Object contribution) {
    round++;
    unsentContribution = MessageSocket.MAPPER.writeValueAsString(contribution);
    contributions = null;
  }

  public boolean isRoundComplete() {
    return contributions != null;
  }

  /** Returns the other processes' values of the round, which must be complete. */
  public <T> List<T> getContributions(Class<T> type) {
    return Objects.requireNonNull(contributions).stream()
        .map(json -> MessageSocket.MAPPER.readValue(json, type))
        .toList();
  }

  /** Sends what was submitted and receives updates, over a network at most ten times a second. */
  public void exchangeStatus(long violationCount) throws IOException {
    if (link instanceof CoordinatorLink.Local
        || clock.getLocalNanos() - lastExchangeNanos >= EXCHANGE_INTERVAL.toNanos()) {
      sendStatus(violationCount, false);
    }
  }

  /** Sends what was submitted, without waiting for the round. */
  public void leaveGroup(long violationCount) throws IOException {
    sendStatus(violationCount, true);
  }

  public List<TimedSeal> takeNewSeals() {
    List<TimedSeal> seals = List.copyOf(newSeals);
    newSeals.clear();
    return seals;
  }

  /** Returns whether generator 0 has ended the load early. */
  public boolean isStopped() {
    return isStopped;
  }

  @Override
  public void close() throws IOException {
    link.close();
  }

  private void sendStatus(long violationCount, boolean isLast) throws IOException {
    int awaitedRound = isRoundComplete() ? -1 : round;
    Update update =
        link.exchangeStatus(
            new Status(
                unsentSamples,
                violationCount,
                sealCount,
                awaitedRound,
                unsentContribution,
                isLast));
    lastExchangeNanos = clock.getLocalNanos();
    unsentSamples.clear();
    unsentContribution = null;
    newSeals.addAll(update.seals());
    sealCount += update.seals().size();
    isStopped = update.isStopped();
    if (update.contributions() != null) {
      contributions = update.contributions();
    }
  }

  private void requireAllMembers(long waitedNanos) throws IOException {
    Coordinator coordinator = getCoordinator();
    if (coordinator == null) {
      return;
    }
    if (!coordinator.getFailures().isEmpty()) {
      throw new IOException("before the start, " + coordinator.getFailures().getFirst());
    }
    List<Integer> missingIndexes = coordinator.listMissingIndexes();
    if (waitedNanos > MessageSocket.TIMEOUT.toNanos() && !missingIndexes.isEmpty()) {
      throw new IOException(
          "workers " + missingIndexes + " did not join within " + MessageSocket.TIMEOUT);
    }
  }
}
