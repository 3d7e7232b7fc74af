package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.ScopeChange;
import io.rangelog.protocol.HashInterval;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Computes where the span of {@code DATA_LOST} starts for each lost run of a topic. A cursor that
 * has passed a loss meets only the lost run at which its keys were reopened, so that run's span
 * includes the earlier ones of the same incident.
 */
public final class LossSpans {
  private final Map<Run, Long> startPositionsByRun = new HashMap<>();

  public LossSpans(Topic topic) {
    List<Run> lostRuns = topic.getLostRuns();
    Map<Long, List<Run>> runsByStart =
        lostRuns.stream().collect(Collectors.groupingBy(Run::startPosition));
    Map<Long, List<ScopeChange>> changesByStart =
        topic.producerScopes.changes.stream()
            .collect(Collectors.groupingBy(ScopeChange::getStartPosition));
    for (Run run : lostRuns.reversed()) {
      // The scope that starts after the run names the losses for which its keys were reopened.
      long lossPosition =
          changesByStart.getOrDefault(run.endPosition(), List.of()).stream()
              .filter(
                  change -> HashInterval.fromProto(change.getInterval()).overlaps(run.interval()))
              .mapToLong(ScopeChange::getLossPosition)
              .reduce(run.startPosition(), Math::min);
      // A consumer passes adjacent lost runs with one error.
      startPositionsByRun.put(
          run,
          runsByStart.getOrDefault(run.endPosition(), List.of()).stream()
              .filter(next -> next.interval().overlaps(run.interval()))
              .mapToLong(this::getStartPosition)
              .reduce(topic.getUnprovenStart(run, lossPosition), Math::min));
    }
  }

  /** Returns a position below each record that {@code lostRun} stands for. */
  public long getStartPosition(Run lostRun) {
    return startPositionsByRun.getOrDefault(lostRun, lostRun.startPosition());
  }
}
