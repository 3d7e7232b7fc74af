package io.rangelog.simulator.workload;

import io.rangelog.client.Cursor;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.simulator.history.SentRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A reader's database: the cursor of each slice, saved atomically with the processed records. */
final class SavedState {
  private final Map<String, SentRecord> lastByKey = new HashMap<>();
  private final Cursor startCursor;
  private List<Cursor> cursors;

  SavedState(Cursor startCursor) {
    this.startCursor = startCursor;
    this.cursors = new ArrayList<>(List.of(startCursor));
  }

  Map<String, SentRecord> getLastByKey() {
    return lastByKey;
  }

  List<Cursor> getCursors() {
    return cursors;
  }

  void saveSlice(int sliceIndex, Cursor cursor, Map<String, SentRecord> processedByKey) {
    cursors.set(sliceIndex, Cursor.parse(cursor.encode()));
    lastByKey.putAll(processedByKey);
  }

  /** Returns false while only some slices have been resumed since an accepted loss. */
  boolean hasOneHistory() {
    return cursors.stream().allMatch(this::hasSameHistory);
  }

  /**
   * Merges all slices and splits them again. Merging the older start cursor changes nothing, but is
   * refused if an accepted loss has given the slices another history ID.
   */
  void redistributeSlices(int sliceCount, boolean isLossAccepted) {
    Cursor merged = cursors.stream().reduce(Cursor::merge).orElseThrow();
    cursors =
        new ArrayList<>(
            (!isLossAccepted || hasSameHistory(startCursor) ? merged.merge(startCursor) : merged)
                .split(sliceCount));
  }

  private boolean hasSameHistory(Cursor cursor) {
    return readHistoryId(cursor) == readHistoryId(cursors.getFirst());
  }

  private static long readHistoryId(Cursor cursor) {
    return CursorCodec.decode(cursor.toBytes()).timeline().history().id();
  }
}
