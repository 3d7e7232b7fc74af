package io.rangelog.simulator.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** For each key, every record that any consumer received, in the order of first-seen positions. */
public final class KeyLogs {
  private final Map<HistoryTopic, Map<String, List<SentRecord>>> logsByTopic =
      new LinkedHashMap<>();
  private final long[] positions;
  private final int[] indexes;

  public KeyLogs(History history) {
    positions = new long[history.getRecords().size()];
    indexes = new int[positions.length];
    for (Read read : history.getReads()) {
      for (Read.Step step : read.getSteps()) {
        SentRecord record = step.record();
        if (!contains(record)) {
          positions[record.getId()] = step.position();
          logsByTopic
              .computeIfAbsent(record.getTopic(), _ -> new LinkedHashMap<>())
              .computeIfAbsent(record.getKey(), _ -> new ArrayList<>())
              .add(record);
        }
      }
    }
    for (List<SentRecord> log : getAllLogs()) {
      log.sort(Comparator.comparingLong(this::getPosition));
      for (int index = 0; index < log.size(); index++) {
        indexes[log.get(index).getId()] = index;
      }
    }
  }

  public boolean contains(SentRecord record) {
    return positions[record.getId()] != 0;
  }

  public long getPosition(SentRecord record) {
    return positions[record.getId()];
  }

  /** Returns the index of a contained record in the log of its key. */
  public int getIndex(SentRecord record) {
    return indexes[record.getId()];
  }

  public List<SentRecord> getLog(SentRecord record) {
    return logsByTopic
        .getOrDefault(record.getTopic(), Map.of())
        .getOrDefault(record.getKey(), List.of());
  }

  public Collection<List<SentRecord>> getLogs(HistoryTopic topic) {
    return logsByTopic.getOrDefault(topic, Map.of()).values();
  }

  public List<List<SentRecord>> getAllLogs() {
    return logsByTopic.values().stream().flatMap(logs -> logs.values().stream()).toList();
  }
}
