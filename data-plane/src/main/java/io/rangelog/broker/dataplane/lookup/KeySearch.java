package io.rangelog.broker.dataplane.lookup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.rangelog.broker.dataplane.delivery.BlockSource;
import io.rangelog.broker.dataplane.delivery.Ownership;
import io.rangelog.broker.dataplane.delivery.StreamView;
import io.rangelog.broker.dataplane.lookup.LookupWorker.WatchedView;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.proto.KeyRun;
import io.rangelog.protocol.proto.LookupRequest;
import io.rangelog.protocol.proto.LookupResponse;
import io.rangelog.storage.KeyBlocks;
import io.rangelog.storage.KeyQuery;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Searches consecutive runs for the last record of a key. A read may answer for any part of its
 * query, and the archive reads only forwards. What a read leaves above its part is therefore
 * halved, and the newer half is searched first, so a frequent key takes a logarithmic count of
 * reads.
 */
final class KeySearch {
  private static final int MAX_READ_BYTES = 512 << 10;

  /** The positions of a run that are still to be searched. */
  private record Span(int runIndex, KeyQuery query) {}

  /** The read of {@code query} has searched (afterPosition, throughPosition]. */
  private record ReadResult(
      KeyQuery query,
      long afterPosition,
      long throughPosition,
      Optional<LookupResponse.Record> lastRecord) {}

  private final LookupWorker worker;
  private final LookupRequest request;
  private final long keyHash;
  private final BooleanSupplier isCancelled;
  private final Consumer<LookupResponse.Builder> callback;

  /** The newest is first, and all are newer than {@link #lastRecord}. */
  private final Deque<Span> unsearchedSpans = new ArrayDeque<>();

  private List<KeyRun> runs = List.of();
  private List<WatchedView> views = List.of();
  private LookupResponse.@Nullable Record lastRecord;

  KeySearch(
      LookupWorker worker,
      LookupRequest request,
      long keyHash,
      BooleanSupplier isCancelled,
      Consumer<LookupResponse.Builder> callback) {
    this.worker = worker;
    this.request = request;
    this.keyHash = keyHash;
    this.isCancelled = isCancelled;
    this.callback = callback;
  }

  /**
   * Searches the first of {@code requestedRuns} that this broker holds. The callback runs exactly
   * once, possibly inline.
   */
  void start(List<KeyRun> requestedRuns, List<WatchedView> runViews) {
    views = runViews;
    int runCount = 0;
    // A run in the archive is searched alone.
    while (runCount < requestedRuns.size()
        && isCovered(requestedRuns.get(runCount), views.get(runCount).getView())
        && (runCount == 0 || (isLocal(0) && isLocal(runCount)))) {
      runCount++;
    }
    runs = requestedRuns.subList(0, runCount);
    for (int index = runCount - 1; index >= 0; index--) {
      KeyRun run = runs.get(index);
      long readablePosition = views.get(index).getView().readablePosition();
      addSpan(index, run.getAfterPosition(), Math.min(run.getThroughPosition(), readablePosition));
    }
    continueSearch();
  }

  private void continueSearch() {
    Span span = unsearchedSpans.peekFirst();
    if (span == null) {
      finishSearch(runs.size());
      return;
    }
    BlockSource remoteSource = views.get(span.runIndex()).findRemoteSource();
    if (isCancelled.getAsBoolean()) {
      finishSearch(0);
    } else if (remoteSource == null) {
      List<KeyQuery> queries = unsearchedSpans.stream().map(Span::query).toList();
      worker
          .getStorage()
          .readKeyBlocks(
              queries, MAX_READ_BYTES, this::searchBlocks, worker.getLoop(), this::onRead);
    } else {
      readArchive(remoteSource, span.query());
    }
  }

  private void readArchive(BlockSource source, KeyQuery query) {
    source.readBlocks(
        new BlockSource.Request(
            query.streamId(),
            IntervalSet.of(new HashInterval(keyHash, keyHash)),
            query.afterPosition(),
            query.throughPosition(),
            MAX_READ_BYTES),
        result ->
            searchBlocks(
                new KeyBlocks(
                    query,
                    result.blocks(),
                    Math.max(query.afterPosition(), result.afterPosition()),
                    Math.min(query.throughPosition(), result.throughPosition()))),
        worker.getLoop(),
        this::onRead);
  }

  private void onRead(ReadResult result) {
    // The storage has passed the newer spans, which lack the hash.
    Span span = unsearchedSpans.removeFirst();
    while (!span.query().equals(result.query())) {
      span = unsearchedSpans.removeFirst();
    }
    if (result.throughPosition() <= result.afterPosition()) {
      lastRecord = null;
      finishSearch(span.runIndex());
      return;
    }
    if (result.lastRecord().isPresent()) {
      lastRecord = result.lastRecord().get();
      runs = runs.subList(0, span.runIndex() + 1);
      unsearchedSpans.clear();
    } else {
      addSpan(span.runIndex(), span.query().afterPosition(), result.afterPosition());
    }
    long middlePosition = (result.throughPosition() + span.query().throughPosition()) >>> 1;
    addSpan(span.runIndex(), result.throughPosition(), middlePosition);
    addSpan(span.runIndex(), middlePosition, span.query().throughPosition());
    continueSearch();
  }

  private void addSpan(int runIndex, long afterPosition, long throughPosition) {
    if (afterPosition < throughPosition) {
      long streamId = runs.get(runIndex).getStreamId();
      unsearchedSpans.addFirst(
          new Span(
              runIndex,
              new KeyQuery(
                  streamId, keyHash, afterPosition, throughPosition, /* isBackward= */ true)));
    }
  }

  private void finishSearch(int searchedRunCount) {
    // An accepted loss may have replaced blocks of a run with fillers meanwhile.
    boolean isValid = searchedRunCount > 0;
    for (int index = 0; index < searchedRunCount; index++) {
      isValid &= isCovered(runs.get(index), views.get(index).getView());
    }
    LookupResponse.Builder response = LookupResponse.newBuilder();
    if (!isValid) {
      response.setRefusal("the broker has no readable copy of the key's records");
    } else if (lastRecord != null) {
      response.setRecord(lastRecord);
    } else if (request.hasActiveRun()) {
      response
          .getAbsenceBuilder()
          .setActiveRun(runs.getFirst().toBuilder().clearThroughPosition())
          .setSealedRunCount(searchedRunCount - 1);
    } else {
      response.getAbsenceBuilder().setSealedRunCount(searchedRunCount);
    }
    callback.accept(response);
  }

  private boolean isLocal(int runIndex) {
    return views.get(runIndex).findRemoteSource() == null;
  }

  /** Returns whether the stream owned the key throughout the run, and holds all of its blocks. */
  private boolean isCovered(KeyRun run, StreamView view) {
    if (view.topicId() != request.getTopicId()
        || (!view.complete() && view.readablePosition() < run.getThroughPosition())) {
      return false;
    }
    for (long position = run.getAfterPosition(); position < run.getThroughPosition(); ) {
      Ownership.Span span = view.ownership().findSpan(keyHash, position);
      if (span == null) {
        return false;
      }
      position = span.endPosition();
    }
    return true;
  }

  /** Runs on the thread that has read the blocks. */
  private ReadResult searchBlocks(KeyBlocks found) {
    Optional<LookupResponse.Record> record = Optional.empty();
    for (int index = found.blocks().size() - 1; index >= 0 && record.isEmpty(); index--) {
      Block block = found.blocks().get(index);
      try {
        record = findLastRecord(block, found);
      } catch (MalformedDataException e) {
        worker.getStorage().reportDamage(found.query().streamId(), block.getPreviousPosition(), e);
        return new ReadResult(found.query(), 0, 0, Optional.empty());
      }
    }
    return new ReadResult(found.query(), found.afterPosition(), found.throughPosition(), record);
  }

  /** Compares the keys, because different ones can have the same hash. */
  private Optional<LookupResponse.Record> findLastRecord(Block block, KeyBlocks found) {
    int startIndex =
        Math.max(
            block.countRecordsBelow(keyHash), block.countRecordsThrough(found.afterPosition()));
    int endIndex =
        Math.min(
            keyHash == -1 ? block.getRecordCount() : block.countRecordsBelow(keyHash + 1),
            block.countRecordsThrough(found.throughPosition()));
    RecordView record = new RecordView();
    for (int index = endIndex - 1; index >= startIndex; index--) {
      record.read(block.readRecords(index, index + 1));
      ByteString key =
          UnsafeByteOperations.unsafeWrap(
              record.getArray(), record.getKeyOffset(), record.getKeyLength());
      if (key.equals(request.getKey())) {
        return Optional.of(
            LookupResponse.Record.newBuilder()
                .setPosition(block.getRecordPosition(index))
                .setEncoded(
                    ByteString.copyFrom(record.getArray(), record.getOffset(), record.getLength()))
                .build());
      }
    }
    return Optional.empty();
  }
}
