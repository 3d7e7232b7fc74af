package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.StreamClosure;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.proto.IntervalPosition;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds the last record of each run that a recovery has ended, in a copy that has lost its {@link
 * LastRecordTracker} in a restart. It reads ever longer spans backwards from the stream's last
 * record, so it reads little unless a run has long been idle.
 */
final class LastRecordScan {
  private static final long FIRST_SPAN_NANOS = 1_000_000;
  private static final int SPAN_GROWTH_FACTOR = 8;

  private final ClosedStreamReplay.Reader reader;
  private final List<SealedRun> runs;
  private final Consumer<List<IntervalPosition>> onFinished;

  /** The highest position that was read for the keys of each run, or 0. */
  private final long[] lastPositions;

  private final long lastRecordPosition;

  /** The present span starts after this position. */
  private long spanStart;

  private long spanEnd;

  /** {@code onFinished} gets no positions if there is only one run, or a block is unreadable. */
  LastRecordScan(
      ClosedStreamReplay.Reader reader,
      StreamClosure closure,
      long lastRecordPosition,
      Consumer<List<IntervalPosition>> onFinished) {
    this.reader = reader;
    this.runs =
        closure.getRunsList().stream()
            .filter(run -> run.getEndPosition() >= closure.getEndPosition())
            .toList();
    this.onFinished = onFinished;
    this.lastPositions = new long[runs.size()];
    this.lastRecordPosition = Math.min(lastRecordPosition, closure.getEndPosition());
    this.spanStart = this.lastRecordPosition;
  }

  void start() {
    if (runs.size() < 2 || lastRecordPosition == 0) {
      onFinished.accept(List.of());
    } else {
      readEarlierSpan();
    }
  }

  private void readEarlierSpan() {
    spanEnd = spanStart;
    double lengthNanos =
        Math.max(FIRST_SPAN_NANOS, (double) SPAN_GROWTH_FACTOR * (lastRecordPosition - spanEnd));
    spanStart = Math.max(0, spanEnd - (long) lengthNanos);
    reader.readBlocks(spanStart, this::onRead);
  }

  private void onRead(List<Block> blocks) {
    if (blocks.isEmpty()) {
      onFinished.accept(List.of());
      return;
    }
    blocks.stream().filter(block -> block.getRecordCount() > 0).forEach(this::addBlock);
    long readPosition = blocks.getLast().getLastPosition();
    if (readPosition < spanEnd) {
      reader.readBlocks(readPosition, this::onRead);
    } else if (spanStart > 0 && hasUnknownRun()) {
      readEarlierSpan();
    } else {
      onFinished.accept(listPositions());
    }
  }

  /** A block is sorted by key hash, and its positions increase. */
  private void addBlock(Block block) {
    for (int index = 0; index < runs.size(); index++) {
      HashInterval interval = HashInterval.fromProto(runs.get(index).getInterval());
      int endIndex =
          interval.last() == HashInterval.ALL.last()
              ? block.getRecordCount()
              : block.countRecordsBelow(interval.last() + 1);
      if (endIndex > block.countRecordsBelow(interval.first())) {
        lastPositions[index] =
            Math.max(lastPositions[index], block.getRecordPosition(endIndex - 1));
      }
    }
  }

  private boolean hasUnknownRun() {
    return IntStream.range(0, runs.size())
        .anyMatch(
            index -> lastPositions[index] == 0 && runs.get(index).getStartPosition() < spanStart);
  }

  /** Each position also bounds the unread records, which earlier runs of its keys may have. */
  private List<IntervalPosition> listPositions() {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    for (int index = 0; index < runs.size(); index++) {
      positionMap.put(
          HashInterval.fromProto(runs.get(index).getInterval()),
          Math.max(lastPositions[index], spanStart));
    }
    return PositionMaps.encodePositions(positionMap);
  }
}
