package io.rangelog.broker.dataplane.leader;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.StreamRoute;
import java.util.Set;

/** Routes one topic's records to the leaders on this broker. */
public interface LeaderListener {
  /** {@code leader} is about to accept the interval, so no other stream may still claim it. */
  void onOpening(StreamLeader leader, HashInterval interval);

  /** A leader takes the interval without a handoff. {@link #onIntervalsChanged} follows. */
  void onRecovered(HashInterval interval);

  /** The interval's end marker is committed. {@link #onIntervalsChanged} follows. */
  void onEnded(HashInterval interval, StreamRoute successor);

  /** The open or held intervals of {@code leader} changed, or it stopped. */
  void onIntervalsChanged(StreamLeader leader);

  /** The senders' uncommitted records in these intervals may never commit. */
  void onCommitInterrupted(Set<RecordSender> senders, IntervalSet intervals);
}
