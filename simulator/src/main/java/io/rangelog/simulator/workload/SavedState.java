package io.rangelog.simulator.workload;

import io.rangelog.client.Cursor;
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

  /** Merges all slices and splits them again. Merging the older start cursor changes nothing. */
  void redistributeSlices(int sliceCount) {
    Cursor merged = cursors.stream().reduce(Cursor::merge).orElseThrow().merge(startCursor);
    cursors = new ArrayList<>(merged.split(sliceCount));
  }
}
