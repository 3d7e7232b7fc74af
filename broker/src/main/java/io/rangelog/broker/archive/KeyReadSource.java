package io.rangelog.broker.archive;

import io.rangelog.broker.dataplane.delivery.BlockSource;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.runtime.EventLoop;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads single keys from the archive's index, and from the local copy while the archive fails. */
record KeyReadSource(BlockSource archive, BlockSource localCopy, BooleanSupplier isArchiveWorking)
    implements BlockSource {
  @Override
  public boolean servesIntervals(IntervalSet intervals) {
    return intervals.isSingleHash();
  }

  @Override
  public <T> void readBlocks(
      BlockSource.Request request,
      Function<BlockSource.Result, T> converter,
      EventLoop loop,
      Consumer<T> callback) {
    Runnable readLocalCopy = () -> localCopy.readBlocks(request, converter, loop, callback);
    if (!isArchiveWorking.getAsBoolean()) {
      readLocalCopy.run();
      return;
    }
    archive.readBlocks(
        request,
        result ->
            Optional.of(result)
                .filter(Predicate.not(BlockSource.Result.UNAVAILABLE::equals))
                .map(converter),
        loop,
        converted -> converted.ifPresentOrElse(callback, readLocalCopy));
  }
}
