package io.rangelog.client.consume;

import io.rangelog.client.common.Ticker;
import io.rangelog.client.consume.SourceTable.Source;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Moves each session that is a large share of its broker's deliveries to the least loaded of the
 * equally suitable replicas. Random rankings spread many small sessions evenly, but not a few large
 * ones (journal/replica-selection.md).
 *
 * <p>A round asks the present brokers for their load, then probes the alternatives, and then moves.
 * Rounds begin at random times, so that consumers see each other's moves.
 */
final class HeavySessionBalancer {
  private static final long MIN_HEAVY_BYTES_PER_SECOND = 256 << 10;
  private static final int HEAVY_SHARE_DIVISOR = 32;

  /** Two measurements of equal loads can differ by this share. */
  private static final int LOAD_NOISE_DIVISOR = 20;

  // The longest time until the next round, which doubles after each round without a move.
  private static final int MIN_INTERVAL_TICK_COUNT = (int) (8_000_000_000L / Ticker.INTERVAL_NANOS);
  private static final int MAX_INTERVAL_TICK_COUNT = 4 * MIN_INTERVAL_TICK_COUNT;

  private static final int STATUS_TICK_COUNT = 3;

  private final EventLoop loop;
  private final SourceTable sources;
  private final ReadReplicaSelector selector;
  private final ReplicaProbe.Factory probeFactory;
  private final List<ReplicaProbe> probes = new ArrayList<>();
  private int intervalTickCount = MIN_INTERVAL_TICK_COUNT;

  /** Until the probes start, or 0 if no round is scheduled. */
  private int remainingTickCount;

  HeavySessionBalancer(
      EventLoop loop,
      SourceTable sources,
      ReadReplicaSelector selector,
      ReplicaProbe.Factory probeFactory) {
    this.loop = loop;
    this.sources = sources;
    this.selector = selector;
    this.probeFactory = probeFactory;
  }

  /** Returns whether the load, and not the consumer's ranking, chooses the source's replica. */
  boolean controlsSource(Source source) {
    ReplicaConnection connection = source.connection();
    return connection != null
        && hasHeavyRate(connection)
        && connection.getStatus().stream()
            .allMatch(
                status -> getRate(connection) >= status.getBytesPerSecond() / HEAVY_SHARE_DIVISOR)
        && connection.supportsStatus()
        && selector.listSuitableAddresses(source.route()).contains(connection.getAddress());
  }

  void onTick() {
    if (!probes.isEmpty()) {
      probes.forEach(ReplicaProbe::onTick);
      if (probes.stream().allMatch(ReplicaProbe::isFinished)) {
        finishRound();
      }
    } else if (remainingTickCount == 0) {
      if (sources.getConnections().stream().anyMatch(HeavySessionBalancer::hasHeavyRate)) {
        remainingTickCount = loop.getRandom().nextInt(intervalTickCount / 4, intervalTickCount);
      }
    } else if (--remainingTickCount == STATUS_TICK_COUNT) {
      sources.getConnections().stream()
          .filter(HeavySessionBalancer::hasHeavyRate)
          .forEach(ReplicaConnection::requestStatus);
    } else if (remainingTickCount == 0) {
      intervalTickCount = Math.min(2 * intervalTickCount, MAX_INTERVAL_TICK_COUNT);
      startProbes();
    }
  }

  void cancelProbes() {
    probes.forEach(ReplicaProbe::close);
    probes.clear();
  }

  private void startProbes() {
    Map<String, Map<Source, IntervalSet>> sourcesByAddress = new LinkedHashMap<>();
    sources
        .groupUnfinishedSources(this::controlsSource)
        .forEach(
            (source, intervals) -> {
              for (String address : selector.listSuitableAddresses(source.route())) {
                if (source.isReadElsewhere(address)) {
                  sourcesByAddress
                      .computeIfAbsent(address, unused -> new LinkedHashMap<>())
                      .put(source, intervals);
                }
              }
            });
    sourcesByAddress.forEach(
        (address, probed) ->
            probes.add(
                probeFactory.startProbe(address, probed, ReplicaProbe.Scope.SAMPLE_AND_STATUS)));
  }

  private void finishRound() {
    Map<String, Long> loadsByAddress = new HashMap<>();
    for (ReplicaProbe probe : probes) {
      probe
          .getStatus()
          .ifPresent(status -> loadsByAddress.put(probe.getAddress(), status.getBytesPerSecond()));
    }
    for (ReplicaConnection connection : List.copyOf(sources.getConnections())) {
      connection
          .getStatus()
          .ifPresent(
              status -> {
                loadsByAddress.putIfAbsent(connection.getAddress(), status.getBytesPerSecond());
                balanceSession(connection, loadsByAddress);
              });
    }
    cancelProbes();
  }

  /** Moves the session's streams if that lowers the higher one of the two loads. */
  private void balanceSession(ReplicaConnection connection, Map<String, Long> loadsByAddress) {
    Set<Source> own =
        sources.groupUnfinishedSources(source -> source.connection() == connection).keySet();
    List<Source> movable = own.stream().filter(this::controlsSource).toList();
    Optional<ReplicaProbe> target =
        probes.stream()
            .filter(probe -> probe.getStatus().isPresent())
            .filter(probe -> movable.stream().anyMatch(probe::servesSource))
            .min(Comparator.comparing(probe -> loadsByAddress.get(probe.getAddress())));
    if (target.isEmpty()) {
      return;
    }
    String address = target.get().getAddress();
    List<Source> moved = movable.stream().filter(target.get()::servesSource).toList();
    long movedRate = getRate(connection) * moved.size() / own.size();
    long load = Objects.requireNonNull(loadsByAddress.get(connection.getAddress()));
    long gain = load - Objects.requireNonNull(loadsByAddress.get(address)) - movedRate;
    if (gain > Math.max(movedRate / 2, load / LOAD_NOISE_DIVISOR)) {
      sources.moveSources(address, moved::contains);
      loadsByAddress.merge(connection.getAddress(), -movedRate, Long::sum);
      loadsByAddress.merge(address, movedRate, Long::sum);
      intervalTickCount = MIN_INTERVAL_TICK_COUNT;
    }
  }

  private static boolean hasHeavyRate(ReplicaConnection connection) {
    return getRate(connection) >= MIN_HEAVY_BYTES_PER_SECOND;
  }

  private static long getRate(ReplicaConnection connection) {
    return connection.getPathMeter().getSessionBytesPerSecond();
  }
}
