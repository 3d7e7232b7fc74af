package io.rangelog.broker.policy;

import io.rangelog.protocol.HashInterval;
import java.util.List;

/** A handoff of the whole ranges in {@code interval}. */
public record Handoff(HashInterval interval, Target target) {
  /** The stream that takes the interval. Moves of one plan with equal targets share a stream. */
  public sealed interface Target {
    int leaderId();
  }

  /** A stream that is open. */
  public record ToStream(long streamId, int leaderId) implements Target {
    static ToStream fromRange(RangeLoad range) {
      return new ToStream(range.streamId(), range.leaderId());
    }
  }

  /**
   * A new stream.
   *
   * @param brokerIds the leader and any followers; {@link ReplicaSelector} adds the rest
   */
  public record ToBrokers(List<Integer> brokerIds) implements Target {
    @Override
    public int leaderId() {
      return brokerIds.getFirst();
    }
  }

  /** Appends a move to {@code moves}, or extends the last one if the two are adjacent. */
  public static void appendCoalesced(List<Handoff> moves, HashInterval interval, Target target) {
    Handoff last = moves.isEmpty() ? null : moves.getLast();
    if (last != null
        && last.target.equals(target)
        && last.interval.last() + 1 == interval.first()) {
      moves.set(
          moves.size() - 1,
          new Handoff(new HashInterval(last.interval.first(), interval.last()), target));
    } else {
      moves.add(new Handoff(interval, target));
    }
  }
}
