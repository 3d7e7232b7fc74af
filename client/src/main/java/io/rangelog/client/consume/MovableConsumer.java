package io.rangelog.client.consume;

import io.rangelog.client.Consumer;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.RecordSkip;
import java.util.List;

/** A consumer whose keys can change while it runs. */
public interface MovableConsumer extends Consumer {
  /**
   * Makes the non-empty {@code positionMap} the cursor. Keys that are at their position already
   * keep their prefetched records. Returns false, and changes nothing, if the consumer has an end
   * or has failed.
   */
  boolean tryMoveTo(IntervalMap<Long> positionMap);

  /** Like {@link #pollNow(int)}. A batch with keys of {@code limits} has at most their value. */
  PolledBatch pollNow(int maxRecordCount, IntervalMap<Integer> limits);

  /** Makes later polls omit the records of {@code skips}. The consumer must stop at a fork. */
  void setSkips(List<RecordSkip> skips);

  /** Returns whether an error of the latest poll is from before a move, and so for other keys. */
  boolean hasUnappliedMove();
}
