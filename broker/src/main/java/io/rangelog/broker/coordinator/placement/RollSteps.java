package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.coordinator.sealing.AssignmentDriver;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Range;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.policy.Move;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides the roll of a busy stream into handoffs of a part of its load each. A handoff holds its
 * records for several commits, and a leader near its limit needs far longer to work off the backlog
 * of a whole stream (journal/stream-rolls.md).
 */
final class RollSteps {
  private static final double MIN_STEP_RECORDS_PER_SECOND = 50_000;
  private static final int MAX_STEP_COUNT = 16;

  /** A roll whose first step moved {@code firstHash}. A new coordinator starts another roll. */
  private record Roll(long firstHash, double stepRecordsPerSecond) {}

  private final Planner planner;
  private final AssignmentDriver assignments;
  private final Map<Long, Roll> rollsByStreamId = new HashMap<>();

  RollSteps(Planner planner, AssignmentDriver assignments) {
    this.planner = planner;
    this.assignments = assignments;
  }

  void onStreamEnded(long streamId) {
    rollsByStreamId.remove(streamId);
  }

  /** Returns the next step. The first one creates a stream on {@code brokerIds}. */
  List<Move> planStep(OpenStream stream, List<Integer> brokerIds) {
    Topic topic = stream.getTopic();
    List<Range> ranges = new ArrayList<>();
    stream.getOwnedIntervals().forEach(interval -> ranges.addAll(topic.getRanges(interval)));
    if (ranges.isEmpty()) {
      return List.of();
    }
    Roll roll = rollsByStreamId.get(stream.getStreamId());
    Move.Target target;
    if (roll != null && isSuccessor(topic.getOwner(roll.firstHash()), stream)) {
      target = new Move.ToStream(topic.getOwner(roll.firstHash()).getStreamId());
    } else {
      double totalRate = ranges.stream().mapToDouble(range -> getRate(topic, range)).sum();
      double stepRate = Math.max(MIN_STEP_RECORDS_PER_SECOND, totalRate / MAX_STEP_COUNT);
      roll = new Roll(ranges.getFirst().interval().first(), stepRate);
      rollsByStreamId.put(stream.getStreamId(), roll);
      target = new Move.ToBrokers(brokerIds);
    }
    List<Move> moves = new ArrayList<>();
    double movedRate = 0;
    for (int i = 0; i < ranges.size() && movedRate < roll.stepRecordsPerSecond(); i++) {
      Move.appendCoalesced(moves, ranges.get(i).interval(), target);
      movedRate += getRate(topic, ranges.get(i));
    }
    return moves;
  }

  private boolean isSuccessor(OpenStream candidate, OpenStream stream) {
    return candidate.getStreamId() > stream.getStreamId()
        && candidate.getLeaderId() == stream.getLeaderId()
        && assignments.isAvailable(candidate);
  }

  private double getRate(Topic topic, Range range) {
    return planner.getLoad(topic, range).recordsPerSecond();
  }
}
