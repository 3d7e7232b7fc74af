package io.rangelog.audit.check;

import static io.rangelog.audit.history.HistoryEvent.KEY_COUNT;

import io.rangelog.audit.check.AuditViolations.Kind;
import io.rangelog.audit.history.HistoryEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Replays one reader against a model of its cursors: for each key, the next index to read. */
final class ReaderChecker {
  private static final int OUTSIDE_SLICE = -1;

  /** Bounds of each key's next index. They differ only between a latest start and a record. */
  private static final class CursorModel {
    final int[] minIndexes = new int[KEY_COUNT];
    final int[] maxIndexes = new int[KEY_COUNT];

    void setBounds(int key, int minIndex, int maxIndex) {
      minIndexes[key] = minIndex;
      maxIndexes[key] = maxIndex;
    }

    CursorModel createCopy() {
      CursorModel copy = new CursorModel();
      for (int key = 0; key < KEY_COUNT; key++) {
        copy.setBounds(key, minIndexes[key], maxIndexes[key]);
      }
      return copy;
    }
  }

  private final String name;
  private final List<KeyLog> logs;
  private final AuditViolations violations;
  private final Map<Integer, CursorModel> savedCursors = new HashMap<>();
  private CursorModel current = new CursorModel();
  private HistoryEvent.ConsumerOpened opened =
      new HistoryEvent.ConsumerOpened(0, 0, HistoryEvent.Start.EARLIEST, 0, false);
  private boolean atEnd;

  ReaderChecker(String name, List<KeyLog> logs, AuditViolations violations) {
    this.name = name;
    this.logs = logs;
    this.violations = violations;
  }

  void openConsumer(HistoryEvent.ConsumerOpened event) {
    opened = event;
    atEnd = false;
    if (event.start() == HistoryEvent.Start.AFTER_CURSOR) {
      current = getCursor((int) event.argument()).createCopy();
      return;
    }
    current = new CursorModel();
    for (int key = 0; key < KEY_COUNT; key++) {
      KeyLog log = logs.get(key);
      if (event.start() == HistoryEvent.Start.LATEST) {
        current.setBounds(
            key,
            log.findEndOfAcknowledged(event.invokedNanos()),
            log.findFirstInvokedAfter(event.timeNanos()));
      } else if (event.start() == HistoryEvent.Start.AT_TIME) {
        int index = log.findFirstAppendedFrom(event.argument());
        current.setBounds(key, index, index);
      }
    }
  }

  void checkRecord(HistoryEvent.RecordPolled polled, AuditedRecord record) {
    int key = record.key;
    if (current.maxIndexes[key] == OUTSIDE_SLICE) {
      violations.add(Kind.WRONG_SLICE, name, opened, polled);
      return;
    }
    if (record.index > current.maxIndexes[key]) {
      AuditedRecord skipped = logs.get(key).getRecord(current.maxIndexes[key]);
      violations.add(Kind.GAP, name, opened, polled, "skips", skipped);
    } else if (record.index < current.minIndexes[key]) {
      violations.add(Kind.REPEAT, name, opened, record, "is before index", current.minIndexes[key]);
    }
    if (opened.stopAtEnd() && record.firstInvokedNanos > opened.timeNanos()) {
      violations.add(Kind.END_TOO_LATE, name, opened, record);
    }
    current.setBounds(key, record.index + 1, record.index + 1);
  }

  void checkEnd() {
    atEnd = true;
    for (int key = 0; key < KEY_COUNT; key++) {
      int index = current.maxIndexes[key];
      KeyLog log = logs.get(key);
      if (index != OUTSIDE_SLICE && index < log.findEndOfAcknowledged(opened.invokedNanos())) {
        violations.add(Kind.END_TOO_EARLY, name, opened, "omits", log.getRecord(index));
      }
    }
  }

  void saveCursor(HistoryEvent.CursorSaved event) {
    savedCursors.put(event.cursorId(), current.createCopy());
  }

  void splitCursor(HistoryEvent.CursorSplit event) {
    for (int i = 0; i < event.sliceCount(); i++) {
      CursorModel slice = getCursor(event.parentId()).createCopy();
      for (int key = 0; key < KEY_COUNT; key++) {
        int mask = event.sliceMasks().charAt(key) - '0';
        if (i == 0 && Integer.bitCount(mask) != 1) {
          violations.add(Kind.WRONG_SLICE, name, "key", key, "has slice mask", mask);
        }
        if ((mask & (1 << i)) == 0) {
          slice.setBounds(key, OUTSIDE_SLICE, OUTSIDE_SLICE);
        }
      }
      savedCursors.put(event.firstSliceId() + i, slice);
    }
  }

  void mergeCursors(HistoryEvent.CursorsMerged event) {
    CursorModel left = getCursor(event.leftId());
    CursorModel right = getCursor(event.rightId());
    CursorModel merged = new CursorModel();
    for (int key = 0; key < KEY_COUNT; key++) {
      merged.setBounds(
          key,
          Math.max(left.minIndexes[key], right.minIndexes[key]),
          Math.max(left.maxIndexes[key], right.maxIndexes[key]));
    }
    savedCursors.put(event.cursorId(), merged);
  }

  void checkCompleteness() {
    if (!atEnd) {
      violations.add(Kind.INCOMPLETE, name, "did not reach the end");
    }
  }

  private CursorModel getCursor(int cursorId) {
    return Objects.requireNonNull(
        savedCursors.get(cursorId), () -> name + " uses the unknown cursor " + cursorId);
  }
}
