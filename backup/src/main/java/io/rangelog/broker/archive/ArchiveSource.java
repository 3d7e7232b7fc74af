package io.rangelog.broker.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangelog.archive.ArchiveReader;
import io.rangelog.archive.PageSelection;
import io.rangelog.broker.dataplane.delivery.BlockSource;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records of one archived stream. A result has whole row groups, even beyond the requested
 * size, because a part of one costs as much to read. The chunk cache keeps the rest.
 */
final class ArchiveSource implements BlockSource {
  /** A narrow slice or a key reads this many row groups at once, to hide the store's latency. */
  private static final int MAX_ROW_GROUPS_PER_READ = 8;

  private final ArchiveRuntime runtime;
  private final List<ReadLoop> readLoops;

  private final RecentResults recentResults;
  private final ArchiveGenerations generations;
  private final ArchiveRef archive;
  private final IntervalSet ownedIntervals;
  private final Consumer<Throwable> failureListener;

  /** One per read loop, which alone uses it. */
  private final @Nullable ArchiveReader[] readers;

  private volatile long lastUseNanos;

  /** {@code failureListener} is called on a read loop. */
  ArchiveSource(
      ArchiveRuntime runtime,
      List<ReadLoop> readLoops,
      RecentResults recentResults,
      ArchiveGenerations generations,
      ArchiveRef archive,
      IntervalSet ownedIntervals,
      Consumer<Throwable> failureListener) {
    this.runtime = runtime;
    this.readLoops = readLoops;

    this.recentResults = recentResults;
    this.generations = generations;
    this.archive = archive;
    this.ownedIntervals = ownedIntervals;
    this.failureListener = failureListener;
    this.readers = new ArchiveReader[readLoops.size()];
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  void markUsed(EventLoop loop) {
    lastUseNanos = loop.getMonotonicNanos();
  }

  @Override
  public <T> void readBlocks(
      BlockSource.Request request,
      Function<BlockSource.Result, T> converter,
      EventLoop loop,
      Consumer<T> callback) {
    markUsed(loop);
    int loopIndex = loop.getRandom().nextInt(readers.length);
    ReadLoop readLoop = readLoops.get(loopIndex);
    Consumer<BlockSource.Result> onResult =
        result -> {
          T converted = converter.apply(result);
          loop.execute(() -> callback.accept(converted));
        };
    readLoop
        .getLoop()
        .execute(
            () ->
                ArchiveStore.deliverOutcome(
                    recentResults
                        .findResult(archive, request)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(
                            () ->
                                openReader(loopIndex)
                                    .thenCompose(
                                        reader -> readRowGroups(readLoop, reader, request))),
                    readLoop.getLoop(),
                    onResult,
                    failure -> {
                      failureListener.accept(failure);
                      onResult.accept(BlockSource.Result.UNAVAILABLE);
                    }));
  }

  private CompletableFuture<ArchiveReader> openReader(int loopIndex) {
    ArchiveReader reader = readers[loopIndex];
    return reader != null
        ? completedFuture(reader)
        : runtime
            .store()
            .openStream(readLoops.get(loopIndex).getLoop(), generations, archive)
            .thenApply(opened -> readers[loopIndex] = opened);
  }

  private CompletableFuture<BlockSource.Result> readRowGroups(
      ReadLoop readLoop, ArchiveReader reader, BlockSource.Request request) {
    int firstIndex = reader.findRowGroup(request.afterPosition());
    int lastIndex = reader.findRowGroup(request.throughPosition() - 1);
    if (lastIndex == reader.getManifest().getRowGroupsCount()) {
      throw new MalformedDataException(
          "archive " + archive + " ends before position " + request.throughPosition());
    }
    List<Integer> indexes = IntStream.rangeClosed(firstIndex, lastIndex).boxed().toList();
    IntervalSet intervals = request.intervals();
    return intervals.isSingleHash()
        ? reader
            .findRowGroupsOfKey(intervals.getIntervals().getFirst().first())
            .thenCompose(
                matches ->
                    readCandidates(
                        readLoop, reader, request, indexes.stream().filter(matches::get).toList()))
        : readCandidates(readLoop, reader, request, indexes);
  }

  /**
   * Reads the first of the row groups that may have records, within the size of one whole group.
   */
  private CompletableFuture<BlockSource.Result> readCandidates(
      ReadLoop readLoop, ArchiveReader reader, BlockSource.Request request, List<Integer> indexes) {
    double share =
        countHashes(request.intervals().intersect(ownedIntervals)) / countHashes(ownedIntervals);
    int maxCount =
        reader.isInBackup()
            ? MAX_ROW_GROUPS_PER_READ
            : Math.clamp((long) (0.5 / share), 1, MAX_ROW_GROUPS_PER_READ);
    return joinResults(
            indexes.stream()
                .limit(maxCount)
                .map(index -> reader.selectPages(index, request.intervals()))
                .toList())
        .thenCompose(selections -> readWithinLimit(readLoop, selections))
        .thenApply(
            groups -> {
              long throughPosition =
                  groups.size() == indexes.size()
                      ? request.throughPosition()
                      : reader
                          .getManifest()
                          .getRowGroups(indexes.get(groups.size()))
                          .getAfterPosition();
              BlockSource.Result result =
                  RecentResults.createResult(
                      groups.stream().flatMap(List::stream),
                      request.afterPosition(),
                      throughPosition);
              recentResults.addResult(archive, request, result);
              return result;
            });
  }

  private CompletableFuture<List<List<Block>>> readWithinLimit(
      ReadLoop readLoop, List<PageSelection> selections) {
    List<PageSelection> included = new ArrayList<>();
    long sizeBytes = 0;
    for (PageSelection selection : selections) {
      if (!included.isEmpty()
          && sizeBytes + selection.getSizeBytes() > runtime.ownSizes().rowGroupBytes()) {
        break;
      }
      sizeBytes += selection.getSizeBytes();
      included.add(selection);
    }
    return readLoop.submitRead(
        sizeBytes, () -> joinResults(included.stream().map(PageSelection::readRecords).toList()));
  }

  private static <T> CompletableFuture<List<T>> joinResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  private static double countHashes(IntervalSet intervals) {
    return intervals.getIntervals().stream()
        .mapToDouble(interval -> 2.0 * ((interval.last() - interval.first()) >>> 1) + 1)
        .sum();
  }
}
