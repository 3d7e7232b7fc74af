package io.rangelog.simulator.checker;

import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.KeyLogs;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.ReadFilter;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Promise 1: every acknowledged record is read back, unless retention may have deleted it. */
final class DurabilityChecker {
  private DurabilityChecker() {}

  static void checkHistory(History history, KeyLogs logs, long endNanos) {
    Map<HistoryTopic, Set<SentRecord>> finalRecords = new HashMap<>();
    for (Read read : history.getReads()) {
      if (read.getStart() instanceof Read.Earliest
          && read.getFilter() == ReadFilter.ALL
          && !read.getEnds().isEmpty()) {
        // The last such read of a topic is the one after the faults.
        finalRecords.put(
            read.getTopic(),
            read.getSteps().stream().map(Read.Step::record).collect(Collectors.toSet()));
      }
    }
    for (SentRecord record : history.getRecords()) {
      if ((record.isAcknowledged() || logs.contains(record))
          && !record.mayBeExpired(endNanos)
          && !finalRecords.getOrDefault(record.getTopic(), Set.of()).contains(record)) {
        throw new Violation(
            Property.P1, "%s was acknowledged or read, but the final read lacks it", record);
      }
    }
  }
}
