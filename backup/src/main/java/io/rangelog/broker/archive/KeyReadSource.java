package io.rangelog.broker.archive;

import io.rangelog.broker.dataplane.delivery.BlockSource;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.runtime.EventLoop;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads single keys from the archive's index, and from the local copy while the archive fails. */
record KeyReadSource(
    BlockSource archive,
    BlockSource localCopy,
    BooleanSupplier isArchiveWorking,
    Runnable onTimeout)
    implements BlockSource {
  /** A store that hangs fails only after its own timeout, which is far longer. */
  private static final long TIMEOUT_NANOS = 2_000_000_000;

  @Override
  public boolean servesIntervals(IntervalSet intervals) {
    return intervals.isSingleHash();
  }

  @Override
  public boolean hasLocalCopy() {
    return true;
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
    // Whichever claims the read first calls the converter.
    AtomicBoolean isClaimed = new AtomicBoolean();
    EventLoop.Timer timer =
        loop.schedule(
            TIMEOUT_NANOS,
            () -> {
              if (!isClaimed.getAndSet(true)) {
                onTimeout.run();
                readLocalCopy.run();
              }
            });
    archive.readBlocks(
        request,
        result ->
            Optional.of(result)
                .filter(Predicate.not(BlockSource.Result.UNAVAILABLE::equals))
                .filter(_ -> !isClaimed.getAndSet(true))
                .map(converter),
        loop,
        converted -> {
          timer.cancel();
          converted.ifPresent(callback);
          if (!isClaimed.getAndSet(true)) {
            readLocalCopy.run();
          }
        });
  }
}
