package io.rangelog.client.consume;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.consume.SourceTable.Source;
import io.rangelog.protocol.IntervalSet;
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

  private final LoopContext context;
  private final ConsumerOptions options;
  private final FetchProgress progress;
  private final SourceTable sources;
  private final ReadReplicaSelector selector;
  private final LagMeter lagMeter;
  private final List<ReplicaProbe> probes = new ArrayList<>();
  private long nextProbeNanos;

  ReplicaRebalancer(
      LoopContext context,
      ConsumerOptions options,
      FetchProgress progress,
      SourceTable sources,
      ReadReplicaSelector selector,
      LagMeter lagMeter) {
    this.context = context;
    this.options = options;
    this.progress = progress;
    this.sources = sources;
    this.selector = selector;
    this.lagMeter = lagMeter;
  }

  void scheduleProbes() {
    long intervalNanos =
        context.loop().getRandom().nextLong(MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    nextProbeNanos = context.loop().getMonotonicNanos() + intervalNanos;
  }

  void onTick() {
    boolean wasReplaying = lagMeter.isReplaying();
    lagMeter.onTick();
    if (lagMeter.isReplaying() != wasReplaying
        || context.loop().getMonotonicNanos() - nextProbeNanos >= 0) {
      scheduleProbes();
      cancelProbes();
      groupSourcesByTarget().forEach(this::startProbe);
    }
    if (!probes.isEmpty()) {
      probes.forEach(ReplicaProbe::onTick);
      probes.stream().filter(ReplicaProbe::isFinished).toList().forEach(this::finishProbe);
    }
  }

  void cancelProbes() {
    probes.forEach(ReplicaProbe::close);
    probes.clear();
  }

  private Map<String, Map<Source, IntervalSet>> groupSourcesByTarget() {
    Map<String, Map<Source, IntervalSet>> groups = new LinkedHashMap<>();
    Map<Source, IntervalSet> current =
        sources.groupSources(progress.getUnfinishedIntervals(), source -> true);
    current.forEach(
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

  private void startProbe(String address, Map<Source, IntervalSet> moved) {
    probes.add(
        new ReplicaProbe(
            progress,
            moved,
            /* needsDelivery= */ !lagMeter.isReplaying(),
            listener ->
                new ReplicaConnection(context, address, options, lagMeter.copy(), listener)));
  }

  private void finishProbe(ReplicaProbe probe) {
    String address = probe.getAddress();
    Map<Source, IntervalSet> moved =
        sources.groupSources(
            progress.getUnfinishedIntervals(),
            source ->
                source.isReadElsewhere(address)
                    && probe.servesStream(source.route().getStreamId()));
    sources.unsubscribeIntervals(
        moved.values().stream().reduce(IntervalSet.EMPTY, IntervalSet::union));
    moved.forEach(
        (source, intervals) -> sources.subscribeAt(address, intervals, source.route(), List.of()));
    probes.remove(probe);
    probe.close();
  }
}
