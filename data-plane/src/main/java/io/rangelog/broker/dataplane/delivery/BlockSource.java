package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Where a delivery loop gets the blocks that are not in memory. Any loop may call it. */
public interface BlockSource {
  /**
   * Asks for the records of {@code intervals} in (afterPosition, throughPosition]. The source may
   * stop early, and must stop soon after {@code maxBytes} of plain size.
   */
  record Request(
      long streamId,
      IntervalSet intervals,
      long afterPosition,
      long throughPosition,
      int maxBytes) {}

  /**
   * Blocks of either kind, in position order, that hold every record of the requested intervals in
   * (afterPosition, throughPosition]. That span may begin before the requested one. There may be no
   * block, and blocks may hold other records too.
   */
  record Result(List<Block> blocks, long afterPosition, long throughPosition) {
    /** The subscriber is redirected to another replica. */
    public static final Result UNAVAILABLE = new Result(List.of(), 0, 0);
  }

  /** Returns false if the local storage serves a subscription to {@code intervals} instead. */
  default boolean servesIntervals(IntervalSet intervals) {
    return true;
  }

  /**
   * Returns whether a read ends soon even if the remote store hangs, since a local copy takes over.
   */
  default boolean hasLocalCopy() {
    return false;
  }

  /**
   * Calls {@code converter} exactly once, on any thread, and passes its result to {@code callback}
   * in a later task of {@code loop}. The blocks are valid only during the converter.
   */
  <T> void readBlocks(
      Request request, Function<Result, T> converter, EventLoop loop, Consumer<T> callback);
}
