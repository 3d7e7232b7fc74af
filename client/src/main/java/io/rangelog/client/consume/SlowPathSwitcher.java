package io.rangelog.client.consume;

import io.rangelog.client.common.RelayLink;
import io.rangelog.client.common.Ticker;
import io.rangelog.client.consume.SourceTable.Source;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.DeliveryStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Leaves a replica or relay whose deliveries are late, if another path is clearly better. A
 * <i>trial</i> reads the same records from both for a second, and compares their positions. A limit
 * that both paths share, such as a slow leader or the client's own network, thus moves nothing
 * (journal/replica-selection.md).
 */
final class SlowPathSwitcher {
  private static final int TICKS_PER_SECOND = (int) (1_000_000_000 / Ticker.INTERVAL_NANOS);
  private static final int TRIAL_TICK_COUNT = TICKS_PER_SECOND;

  /** The trial's first ticks are left out, in which the probe catches up. */
  private static final int SAMPLE_COUNT = TRIAL_TICK_COUNT / 2;

  /** Two healthy replicas differ by up to a flush interval. */
  private static final long MIN_LEAD_NANOS = 50_000_000;

  // The pause after a trial, which doubles unless the consumer has moved.
  private static final int MIN_PAUSE_TICK_COUNT = TICKS_PER_SECOND;
  private static final int MAX_PAUSE_TICK_COUNT = 64 * TICKS_PER_SECOND;

  /**
   * Consumers that start behind often do so together. Their broker redirects them a few at a time
   * if it is saturated, and must get the time for that.
   */
  private static final int CATCH_UP_TICK_COUNT = 10 * TICKS_PER_SECOND;

  /** With this many measured sessions, the consumer can tell a general overload without a trial. */
  private static final int MIN_COMPARED_SESSION_COUNT = 3;

  private static final class Trial {
    private final ReplicaConnection session;
    private final ReplicaProbe probe;
    private final long usualBytesPerSecond;
    private long startSocketBytes;
    private long meanLeadNanos;

    Trial(ReplicaConnection session, ReplicaProbe probe) {
      this.session = session;
      this.probe = probe;
      this.usualBytesPerSecond = session.getPathMeter().getSocketBytesPerSecond();
      addSample();
    }

    void addSample() {
      if (probe.getOpenTickCount() == 0) {
        startSocketBytes = session.getPathMeter().getSocketBytes();
      } else if (probe.getOpenTickCount() > TRIAL_TICK_COUNT - SAMPLE_COUNT) {
        meanLeadNanos += probe.computeLeadNanos() / SAMPLE_COUNT;
      }
    }

    boolean isProbeBetter() {
      // The other path halves the delay, or reads a backlog twice as fast.
      long requiredLeadNanos =
          Math.min(session.getPathMeter().getDelayNanos() / 2, probe.computeConsumerAdvanceNanos());
      // Behind a common bottleneck, the probe only gets what it takes from the session's socket.
      long displacedBytes =
          usualBytesPerSecond - (session.getPathMeter().getSocketBytes() - startSocketBytes);
      return meanLeadNanos >= Math.max(MIN_LEAD_NANOS, requiredLeadNanos)
          && displacedBytes < probe.getDeliveredBytes() / 2
          && !isLimitedByQuota(session);
    }
  }

  private final SourceTable sources;
  private final ReadReplicaSelector selector;
  private final ReplicaProbe.Factory probeFactory;
  private @Nullable Trial trial;
  private int pauseTickCount = MIN_PAUSE_TICK_COUNT;
  private long remainingTickCount;
  private int catchUpTickCount;
  private String lastProbedAddress = "";

  SlowPathSwitcher(
      SourceTable sources, ReadReplicaSelector selector, ReplicaProbe.Factory probeFactory) {
    this.sources = sources;
    this.selector = selector;
    this.probeFactory = probeFactory;
  }

  /** The application is the limit, so the delays say nothing about the paths. */
  void onBackpressure() {
    cancelTrial();
    remainingTickCount = Math.max(remainingTickCount, 2L * TICKS_PER_SECOND);
  }

  void onTick() {
    if (trial != null) {
      continueTrial(trial);
    } else if (catchUpTickCount < CATCH_UP_TICK_COUNT) {
      boolean isLive =
          sources.getConnections().stream().anyMatch(each -> each.getPathMeter().isLive());
      catchUpTickCount = isLive ? CATCH_UP_TICK_COUNT : catchUpTickCount + 1;
    } else if (--remainingTickCount <= 0) {
      if (remainingTickCount < -pauseTickCount) {
        pauseTickCount = MIN_PAUSE_TICK_COUNT;
      }
      findSlowSession().ifPresent(this::startTrial);
    }
  }

  void cancelTrial() {
    if (trial != null) {
      trial.probe.close();
      trial = null;
      remainingTickCount = pauseTickCount;
      pauseTickCount = Math.min(2 * pauseTickCount, MAX_PAUSE_TICK_COUNT);
    }
  }

  private Optional<ReplicaConnection> findSlowSession() {
    return sources.getConnections().stream()
        .filter(session -> session.getPathMeter().isSlow() && !isLimitedByQuota(session))
        .max(Comparator.comparingLong(session -> session.getPathMeter().getDelayNanos()))
        .filter(session -> session.getRelay() != null || isOutlier(session));
  }

  private static boolean isLimitedByQuota(ReplicaConnection session) {
    return session.getStatus().filter(DeliveryStatus::getIsLimitedByQuota).isPresent();
  }

  private boolean isOutlier(ReplicaConnection session) {
    long[] delays =
        sources.getConnections().stream()
            .mapToLong(each -> each.getPathMeter().getDelayNanos())
            .filter(delayNanos -> delayNanos > 0)
            .sorted()
            .toArray();
    return delays.length < MIN_COMPARED_SESSION_COUNT
        || session.getPathMeter().getDelayNanos() >= 2 * delays[delays.length / 3];
  }

  private void startTrial(ReplicaConnection session) {
    Optional<String> target =
        suspectsRelay(session)
            ? Optional.of(session.getAddress())
            : sources
                .groupUnfinishedSources(source -> source.connection() == session)
                .keySet()
                .stream()
                .flatMap(source -> selectTarget(source, session.getAddress()).stream())
                .findFirst();
    if (target.isEmpty()) {
      return;
    }
    lastProbedAddress = target.get();
    Map<Source, IntervalSet> probed =
        sources.groupUnfinishedSources(
            source -> source.connection() == session && source.hasReplica(target.get()));
    trial =
        new Trial(session, probeFactory.startProbe(target.get(), probed, ReplicaProbe.Scope.FULL));
  }

  /** A slow relay delays all sessions. With few of them, trials alternate between the causes. */
  private boolean suspectsRelay(ReplicaConnection session) {
    RelayLink relay = session.getRelay();
    return relay != null
        && !relay.getAddress().equals(session.getAddress())
        && (!isOutlier(session)
            || (sources.getConnections().size() < MIN_COMPARED_SESSION_COUNT
                && !lastProbedAddress.equals(session.getAddress())));
  }

  /** Successive trials alternate between the other replicas. */
  private Optional<String> selectTarget(Source source, String slowAddress) {
    return selector
        .findAlternativeAddress(source.route(), List.of(slowAddress, lastProbedAddress))
        .or(() -> selector.findAlternativeAddress(source.route(), List.of(slowAddress)));
  }

  private void continueTrial(Trial current) {
    ReplicaProbe probe = current.probe;
    probe.onTick();
    if (probe.hasFailed() || !sources.getConnections().contains(current.session)) {
      cancelTrial();
      return;
    }
    current.addSample();
    if (probe.getOpenTickCount() == TRIAL_TICK_COUNT) {
      if (current.isProbeBetter()) {
        leavePath(current.session, probe);
        pauseTickCount = MIN_PAUSE_TICK_COUNT;
      }
      cancelTrial();
    }
  }

  private void leavePath(ReplicaConnection session, ReplicaProbe probe) {
    boolean isSourceSlow = !probe.getAddress().equals(session.getAddress());
    if (isSourceSlow) {
      selector.avoidAddress(session.getAddress());
      sources.moveSources(
          probe.getAddress(),
          source -> source.connection() == session && probe.servesSource(source));
    }
    RelayLink relay = session.getRelay();
    if (relay != null && (!isSourceSlow || relay.getAddress().equals(session.getAddress()))) {
      relay.fail("a direct connection is faster");
    }
  }
}
