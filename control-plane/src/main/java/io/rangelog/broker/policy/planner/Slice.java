package io.rangelog.broker.policy.planner;

import io.rangelog.broker.policy.Runs;
import io.rangelog.protocol.HashInterval;
import java.util.List;

/**
 * Adjacent ranges of one stream, which move together.
 *
 * @param brokerIds the stream's replicas, the leader first
 */
public record Slice(HashInterval interval, long streamId, List<Integer> brokerIds, double load) {
  public int getLeaderId() {
    return brokerIds.getFirst();
  }

  static double sumLoads(List<Slice> slices) {
    return slices.stream().mapToDouble(Slice::load).sum();
  }

  /** Groups consecutive slices of one stream. */
  static List<List<Slice>> groupRuns(List<Slice> slices) {
    return Runs.groupRuns(slices, Slice::streamId);
  }
}
