package io.rangelog.simulator.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.protocol.RecordView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** The records of a run's pipeline, and the positions at which any broker has appended them. */
public final class PipelineRecords {
  public static final String KEY_PREFIX = "pipeline-";
  private static final Pattern STAGING_KEY_PATTERN = Pattern.compile("[0-9a-f]{16}");

  /** A record of the source, or an output of one attempt. Its value starts with its ID. */
  public record Entry(int id, String topic, String key) {}

  private final List<Entry> entries = new ArrayList<>();
  private final Map<Entry, Set<Long>> positionsByEntry = new HashMap<>();

  public Entry createEntry(String topic, String key) {
    entries.add(new Entry(entries.size(), topic, key));
    return entries.getLast();
  }

  public Entry getEntry(byte[] array, int valueOffset) {
    return entries.get(ByteBuffer.wrap(array).getInt(valueOffset));
  }

  public Set<Long> getAppendPositions(Entry entry) {
    return positionsByEntry.getOrDefault(entry, Set.of());
  }

  /** Returns whether {@code view} is a record of the pipeline or of one of its staging topics. */
  public boolean isPipelineRecord(RecordView view) {
    if (entries.isEmpty()) {
      return false;
    }
    String key = readKey(view);
    return key.startsWith(KEY_PREFIX) || STAGING_KEY_PATTERN.matcher(key).matches();
  }

  /** Requires {@link #isPipelineRecord}. */
  public void recordAppend(RecordView view, long position) {
    if (readKey(view).startsWith(KEY_PREFIX)) {
      positionsByEntry
          .computeIfAbsent(getEntry(view.getArray(), view.getValueOffset()), _ -> new HashSet<>())
          .add(position);
    }
  }

  private static String readKey(RecordView view) {
    return new String(view.getArray(), view.getKeyOffset(), view.getKeyLength(), UTF_8);
  }
}
