package io.rangelog.gateway.api;

import io.rangelog.gateway.json.Reports;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.SealList.Seal;
import io.rangelog.protocol.proto.TopicState;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The recent history of a part of a topic's key space, on a grid of {@link #ROW_COUNT} key rows and
 * {@link #COLUMN_COUNT} time columns. Its size follows the grid, not the range count.
 */
final class KeySpaceReport {
  static final int ROW_BITS = 7;
  static final int ROW_COUNT = 1 << ROW_BITS;
  static final int COLUMN_COUNT = 600;
  static final int MAX_DEPTH = 32;

  private record Mark(Seal.Kind kind, int firstRow, int endRow, int column) {}

  private final HashInterval view;
  private final int rowShift;
  private final long startNanos;
  private final long columnNanos;

  /** The view is part {@code index} of the 2^{@code depth} equal parts of the hash space. */
  KeySpaceReport(int depth, long index, Instant now, Duration window) {
    long first = depth == 0 ? 0 : index << (Long.SIZE - depth);
    this.view = new HashInterval(first, first + (-1L >>> depth));
    this.rowShift = Long.SIZE - depth - ROW_BITS;
    this.columnNanos = window.toNanos() / COLUMN_COUNT;
    // Aligned columns keep a past event in the same cell as the window moves.
    long endColumn = Math.ceilDiv(TimeUnit.MILLISECONDS.toNanos(now.toEpochMilli()), columnNanos);
    this.startNanos = (endColumn - COLUMN_COUNT) * columnNanos;
  }

  ObjectNode createReport(TopicState topic, List<Seal> seals) {
    ObjectNode report = Reports.describeTopic(topic, /* includeRanges= */ false);
    int creationColumn = Math.min(getColumn(topic.getCreationWallClockNanos()), COLUMN_COUNT - 1);
    report
        .put("interval", view.toString())
        .put("startMillis", TimeUnit.NANOSECONDS.toMillis(startNanos))
        .put("columnMillis", columnNanos / 1e6)
        .put("rowCount", ROW_COUNT)
        .put("columnCount", COLUMN_COUNT)
        .put("firstKnownColumn", Math.max(creationColumn, findFirstKnownColumn(seals)))
        .put("creationColumn", creationColumn);
    addRates(topic, report);

    addRuns(topic, creationColumn, report.putArray("runs"));
    addBoundaries(topic, seals, report);
    addSeals(seals, report.putArray("seals"));
    return report;
  }

  /** The seal log is bounded, so it may start inside the window. */
  private int findFirstKnownColumn(List<Seal> seals) {
    return !seals.isEmpty() && seals.getFirst().getSealNumber() > 1
        ? getColumn(seals.getFirst().getPosition())
        : 0;
  }

  private void addRates(TopicState topic, ObjectNode report) {
    double[] rates = new double[ROW_COUNT];
    for (TopicState.Range range : topic.getRangesList()) {
      HashInterval interval = HashInterval.fromProto(range.getInterval());
      if (interval.overlaps(view)) {
        double rowsPerRange = Math.scalb(1.0, Long.SIZE - interval.getDepth() - rowShift);
        for (int row = getFirstRow(interval); row < getEndRow(interval); row++) {
          rates[row] += range.getRecordsPerSecond() / Math.max(1, rowsPerRange);
        }
      }
    }
    report.putPOJO("recordsPerSecond", rates);
  }

  /** Adds the rectangles that each leader held. A row shows the owner of its first hash. */
  private void addRuns(TopicState topic, int creationColumn, ArrayNode runs) {
    Map<Long, Integer> leaderIds = new HashMap<>();
    int[] lastEndColumns = new int[ROW_COUNT];
    Arrays.fill(lastEndColumns, creationColumn);
    for (TopicState.Stream stream : topic.getStreamsList()) {
      int leaderId = stream.getReplicaBrokerIdsCount() == 0 ? -1 : stream.getReplicaBrokerIds(0);
      leaderIds.put(stream.getStreamId(), leaderId);
      for (TopicState.Run run : stream.getSealedRunsList()) {
        HashInterval interval = HashInterval.fromProto(run.getInterval());
        if (interval.overlaps(view)) {
          int firstRow = getFirstOwnedRow(interval);
          int endColumn = getColumn(run.getEndPosition());
          addRun(
              runs,
              firstRow,
              getEndRow(interval),
              Math.max(creationColumn, getColumn(run.getStartPosition())),
              endColumn,
              leaderId);
          for (int row = firstRow; row < getEndRow(interval); row++) {
            lastEndColumns[row] = Math.max(lastEndColumns[row], endColumn);
          }
        }
      }
    }
    int[] rowLeaderIds = new int[ROW_COUNT];
    for (TopicState.Range range : topic.getRangesList()) {
      HashInterval interval = HashInterval.fromProto(range.getInterval());
      if (interval.overlaps(view)) {
        Arrays.fill(
            rowLeaderIds,
            getFirstOwnedRow(interval),
            getEndRow(interval),
            leaderIds.getOrDefault(range.getStreamId(), -1));
      }
    }
    int firstRow = 0;
    for (int row = 1; row <= ROW_COUNT; row++) {
      if (row == ROW_COUNT
          || rowLeaderIds[row] != rowLeaderIds[firstRow]
          || lastEndColumns[row] != lastEndColumns[firstRow]) {
        addRun(runs, firstRow, row, lastEndColumns[firstRow], COLUMN_COUNT, rowLeaderIds[firstRow]);
        firstRow = row;
      }
    }
  }

  private static void addRun(
      ArrayNode runs, int firstRow, int endRow, int firstColumn, int endColumn, int leaderId) {
    if (firstRow < endRow && firstColumn < endColumn) {
      runs.addObject()
          .put("firstRow", firstRow)
          .put("endRow", endRow)
          .put("firstColumn", firstColumn)
          .put("endColumn", endColumn)
          .put("leader", leaderId);
    }
  }

  /** Undoes the splits and merges, latest first, to find the lifetime of each range boundary. */
  private void addBoundaries(TopicState topic, List<Seal> seals, ObjectNode report) {
    ArrayNode lines = report.putArray("boundaries");
    NavigableMap<Long, Integer> endColumns = new TreeMap<>(Long::compareUnsigned);
    for (TopicState.Range range : topic.getRangesList()) {
      addInnerBoundary(endColumns, range.getInterval().getFirst(), COLUMN_COUNT);
    }
    // First the change in each column, then the count at its end.
    int[] rangeCounts = new int[COLUMN_COUNT + 1];
    for (Seal seal : seals.reversed()) {
      HashInterval interval = HashInterval.fromProto(seal.getInterval());
      int column = getColumn(seal.getPosition());
      int countAfter = endColumns.size();
      if (seal.getKind() == Seal.Kind.SPLIT) {
        Map<Long, Integer> created =
            endColumns.subMap(interval.first(), false, interval.last(), true);
        created.forEach((hash, endColumn) -> addLine(lines, hash, column, endColumn));
        created.clear();
      } else if (seal.getKind() == Seal.Kind.MERGE) {
        long hash = interval.first();
        for (int parentDepth : seal.getParentDepthsList()) {
          if (hash != interval.first()) {
            addInnerBoundary(endColumns, hash, column);
          }
          hash += 1L << (Long.SIZE - parentDepth);
        }
      }
      rangeCounts[column] += countAfter - endColumns.size();
    }
    endColumns.forEach((hash, endColumn) -> addLine(lines, hash, 0, endColumn));
    rangeCounts[0] += endColumns.size() + 1;
    Arrays.parallelPrefix(rangeCounts, Integer::sum);
    report.putPOJO("rangeCounts", rangeCounts);
  }

  private void addInnerBoundary(Map<Long, Integer> endColumns, long hash, int endColumn) {
    if (view.contains(hash) && hash != view.first()) {
      endColumns.putIfAbsent(hash, endColumn);
    }
  }

  /** Omits the boundaries inside a row. */
  private void addLine(ArrayNode lines, long hash, int firstColumn, int endColumn) {
    if (Long.numberOfTrailingZeros(hash) >= rowShift && firstColumn < endColumn) {
      lines
          .addObject()
          .put("row", getRow(hash))
          .put("firstColumn", firstColumn)
          .put("endColumn", endColumn);
    }
  }

  private void addSeals(List<Seal> seals, ArrayNode rows) {
    Set<Mark> marks = new HashSet<>();
    for (Seal seal : seals) {
      HashInterval interval = HashInterval.fromProto(seal.getInterval());
      if (!interval.overlaps(view) || seal.getPosition() < startNanos) {
        continue;
      }
      Mark mark =
          new Mark(
              seal.getKind(),
              getFirstRow(interval),
              getEndRow(interval),
              getColumn(seal.getPosition()));
      if (marks.add(mark)) {
        rows.addObject()
            .put("kind", mark.kind().name().toLowerCase(Locale.ROOT))
            .put("firstRow", mark.firstRow())
            .put("endRow", mark.endRow())
            .put("column", mark.column());
      }
    }
  }

  private int getFirstRow(HashInterval interval) {
    return interval.contains(view.first()) ? 0 : getRow(interval.first());
  }

  /** Returns the first row whose first hash is in {@code interval}, or its end row. */
  private int getFirstOwnedRow(HashInterval interval) {
    return interval.contains(view.first()) ? 0 : getRow(interval.first() - 1) + 1;
  }

  private int getEndRow(HashInterval interval) {
    return interval.contains(view.last()) ? ROW_COUNT : getRow(interval.last()) + 1;
  }

  private int getRow(long hash) {
    return (int) ((hash - view.first()) >>> rowShift);
  }

  private int getColumn(long position) {
    return Math.clamp((position - startNanos) / columnNanos, 0, COLUMN_COUNT);
  }
}
