package io.rangelog.client.consume;

import io.rangelog.client.consume.SourceTable.Source;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Moves a consumer to its preferred replicas, at random intervals and when a replay begins or ends.
 * Failovers would otherwise leave a restarted broker without consumers.
 */
final class ReplicaRebalancer {
  private static final long MIN_INTERVAL_NANOS = 10_000_000_000L;
  private static final long MAX_INTERVAL_NANOS = 30_000_000_000L;

  private final EventLoop loop;
  private final SourceTable sources;
  private final ReadReplicaSelector selector;
  private final LagMeter lagMeter;
  private final ReplicaProbe.Factory probeFactory;
  private final HeavySessionBalancer loadBalancer;
  private final List<ReplicaProbe> probes = new ArrayList<>();
  private long nextProbeNanos;

  ReplicaRebalancer(
      EventLoop loop,
      SourceTable sources,
      ReadReplicaSelector selector,
      LagMeter lagMeter,
      ReplicaProbe.Factory probeFactory) {
    this.loop = loop;
    this.sources = sources;
    this.selector = selector;
    this.lagMeter = lagMeter;
    this.probeFactory = probeFactory;
    this.loadBalancer = new HeavySessionBalancer(loop, sources, selector, probeFactory);
  }

  void scheduleProbes() {
    long intervalNanos = loop.getRandom().nextLong(MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    nextProbeNanos = loop.getMonotonicNanos() + intervalNanos;
  }

  void onTick() {
    boolean wasReplaying = lagMeter.isReplaying();
    lagMeter.onTick();
    if (lagMeter.isReplaying() != wasReplaying || loop.getMonotonicNanos() - nextProbeNanos >= 0) {
      scheduleProbes();
      cancelProbes();
      ReplicaProbe.Scope scope =
          lagMeter.isReplaying() ? ReplicaProbe.Scope.HANDSHAKE : ReplicaProbe.Scope.SAMPLE;
      groupSourcesByTarget()
          .forEach((address, moved) -> probes.add(probeFactory.startProbe(address, moved, scope)));
    }
    if (!probes.isEmpty()) {
      probes.forEach(ReplicaProbe::onTick);
      probes.stream().filter(ReplicaProbe::isFinished).toList().forEach(this::finishProbe);
    }
    loadBalancer.onTick();
  }

  void cancelProbes() {
    probes.forEach(ReplicaProbe::close);
    probes.clear();
    loadBalancer.cancelProbes();
  }

  private Map<String, Map<Source, IntervalSet>> groupSourcesByTarget() {
    Map<String, Map<Source, IntervalSet>> groups = new LinkedHashMap<>();
    sources
        .groupUnfinishedSources(source -> !loadBalancer.controlsSource(source))
        .forEach(
            (source, intervals) -> {
              Optional<String> target = selector.findPreferredAddress(source.route());
              if (target.isPresent() && source.isReadElsewhere(target.get())) {
                groups
                    .computeIfAbsent(target.get(), unused -> new LinkedHashMap<>())
                    .put(source, intervals);
              }
            });
    return groups;
  }

  private void finishProbe(ReplicaProbe probe) {
    sources.moveSources(probe.getAddress(), probe::servesSource);
    probes.remove(probe);
    probe.close();
  }
}
