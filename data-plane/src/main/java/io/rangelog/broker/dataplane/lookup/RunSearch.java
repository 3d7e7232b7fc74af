package io.rangelog.broker.dataplane.lookup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.rangelog.broker.dataplane.delivery.BlockSource;
import io.rangelog.broker.dataplane.delivery.Ownership;
import io.rangelog.broker.dataplane.delivery.StreamView;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.proto.KeyRun;
import io.rangelog.protocol.proto.LookupRequest;
import io.rangelog.protocol.proto.LookupResponse;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Searches one run for the last record of a key. A source may answer for any part of a span, and
 * the archive reads only forwards. What a read leaves above its part is therefore halved, and the
 * newer half is searched first, so a key with many records takes a logarithmic count of reads.
 */
final class RunSearch {
  private static final int MAX_READ_BYTES = 512 << 10;

  /** The positions in (afterPosition, throughPosition]. */
  private record Span(long afterPosition, long throughPosition) {}

  private record ReadResult(Span searchedSpan, Optional<LookupResponse.Record> lastRecord) {}

  private final LookupWorker worker;
  private final LookupWorker.WatchedView watched;
  private final LookupRequest request;
  private final long keyHash;
  private final KeyRun run;
  private final BooleanSupplier isCancelled;

  /** In position order, and all above {@link #lastRecord}. */
  private final Deque<Span> unsearchedSpans = new ArrayDeque<>(2);

  private LookupResponse.@Nullable Record lastRecord;

  RunSearch(
      LookupWorker worker,
      LookupWorker.WatchedView watched,
      LookupRequest request,
      long keyHash,
      KeyRun run,
      BooleanSupplier isCancelled) {
    this.worker = worker;
    this.watched = watched;
    this.request = request;
    this.keyHash = keyHash;
    this.run = run;
    this.isCancelled = isCancelled;
  }

  /** Calls {@code callback} exactly once, possibly inline. */
  void start(Consumer<LookupResponse.Builder> callback) {
    StreamView view = watched.getView();
    if (!isCovered(view)) {
      callback.accept(createRefusal("lacks the run"));
      return;
    }
    addSpan(run.getAfterPosition(), Math.min(run.getThroughPosition(), view.readablePosition()));
    continueSearch(callback);
  }

  private void continueSearch(Consumer<LookupResponse.Builder> callback) {
    // An accepted loss may have replaced blocks of the run with fillers meanwhile.
    StreamView view = watched.getView();
    if (!isCovered(view) || isCancelled.getAsBoolean()) {
      callback.accept(createRefusal("lacks the run"));
      return;
    }
    Span span = unsearchedSpans.pollLast();
    if (span == null) {
      LookupResponse.Builder response = LookupResponse.newBuilder();
      callback.accept(
          lastRecord == null ? response.setSearchedRun(run) : response.setRecord(lastRecord));
      return;
    }
    worker
        .selectSource(view)
        .readLastBlocks(
            new BlockSource.Request(
                run.getStreamId(),
                IntervalSet.of(new HashInterval(keyHash, keyHash)),
                span.afterPosition(),
                span.throughPosition(),
                MAX_READ_BYTES),
            blocks -> searchBlocks(span, blocks),
            worker.getLoop(),
            result -> {
              if (tryAddResult(span, result)) {
                continueSearch(callback);
              } else {
                callback.accept(createRefusal("cannot be read"));
              }
            });
  }

  /** Returns false if the source has failed. */
  private boolean tryAddResult(Span span, ReadResult result) {
    Span searched = result.searchedSpan();
    if (searched.throughPosition() <= searched.afterPosition()) {
      return false;
    }
    if (result.lastRecord().isPresent()) {
      lastRecord = result.lastRecord().get();
      unsearchedSpans.clear();
    } else {
      addSpan(span.afterPosition(), searched.afterPosition());
    }
    long middlePosition = (searched.throughPosition() + span.throughPosition()) >>> 1;
    addSpan(searched.throughPosition(), middlePosition);
    addSpan(middlePosition, span.throughPosition());
    return true;
  }

  private void addSpan(long afterPosition, long throughPosition) {
    if (afterPosition < throughPosition) {
      unsearchedSpans.addLast(new Span(afterPosition, throughPosition));
    }
  }

  /** Returns whether the stream owned the key throughout the run, and holds all of its blocks. */
  private boolean isCovered(StreamView view) {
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

  /** Runs on the source's thread. */
  private ReadResult searchBlocks(Span span, BlockSource.Result result) {
    Span searched =
        new Span(
            Math.max(span.afterPosition(), result.afterPosition()),
            Math.min(span.throughPosition(), result.throughPosition()));
    for (Block block : result.blocks().reversed()) {
      try {
        Optional<LookupResponse.Record> record = findLastRecord(block, searched);
        if (record.isPresent()) {
          return new ReadResult(searched, record);
        }
      } catch (MalformedDataException e) {
        worker.getStorage().reportDamage(run.getStreamId(), block.getPreviousPosition(), e);
        return new ReadResult(new Span(0, 0), Optional.empty());
      }
    }
    return new ReadResult(searched, Optional.empty());
  }

  /** Compares the keys, because different ones can have the same hash. */
  private Optional<LookupResponse.Record> findLastRecord(Block block, Span span) {
    int startIndex =
        Math.max(block.countRecordsBelow(keyHash), block.countRecordsThrough(span.afterPosition()));
    int endIndex =
        Math.min(
            keyHash == -1 ? block.getRecordCount() : block.countRecordsBelow(keyHash + 1),
            block.countRecordsThrough(span.throughPosition()));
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

  private LookupResponse.Builder createRefusal(String problem) {
    return LookupResponse.newBuilder()
        .setRefusal("the broker's copy of stream %016x %s".formatted(run.getStreamId(), problem));
  }
}
