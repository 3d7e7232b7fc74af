package io.rangelog.simulator.checker;

import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Lookup;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.BlockModel;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Occurrence;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A lookup returns a stored record of its key. No newer one was acknowledged or returned before the
 * call, not even one that has since expired or been lost.
 */
public final class LookupChecker {
  /** One append of a record. It does not count if a recovery has discarded it. */
  public record Append(long position, long nanos, boolean counts) {}

  private record TopicKey(HistoryTopic topic, String key) {}

  private final History history;
  private final Function<SentRecord, List<Append>> appends;
  private final Map<TopicKey, List<SentRecord>> recordsByKey;
  private final Map<SentRecord, Long> firstReturnNanos = new HashMap<>();

  public LookupChecker(History history, Function<SentRecord, List<Append>> appends) {
    this.history = history;
    this.appends = appends;
    this.recordsByKey =
        history.getRecords().stream()
            .collect(Collectors.groupingBy(each -> new TopicKey(each.getTopic(), each.getKey())));
    history.getLookups().stream()
        .filter(lookup -> lookup.record() != null)
        .forEach(lookup -> firstReturnNanos.merge(lookup.record(), lookup.endNanos(), Math::min));
  }

  static LookupChecker create(ClusterModel model) {
    return new LookupChecker(
        model.getHistory(),
        record -> model.getOccurrences(record).stream().map(LookupChecker::toAppend).toList());
  }

  public void checkLookups() {
    history.getLookups().forEach(this::checkLookup);
  }

  private static Append toAppend(Occurrence occurrence) {
    BlockModel block =
        occurrence.stream().getBlocksAfter(occurrence.position() - 1).iterator().next();
    return new Append(occurrence.position(), block.appendNanos(), occurrence.isValid());
  }

  private void checkLookup(Lookup lookup) {
    List<SentRecord> records =
        recordsByKey.getOrDefault(new TopicKey(lookup.topic(), lookup.key()), List.of());
    SentRecord found = lookup.record();
    Append foundAppend = found == null ? null : findAppend(lookup, found, records);
    for (SentRecord record : records) {
      long knownNanos =
          Math.min(
              record.getAcknowledgedNanos(), firstReturnNanos.getOrDefault(record, History.NEVER));
      if (knownNanos < lookup.startNanos()
          && !record.equals(found)
          && (foundAppend == null
              ? !record.mayBeExpired(lookup.endNanos())
              : isNewer(record, foundAppend))) {
        throw new Violation(Property.LOOKUP, "%s has missed %s", lookup, record);
      }
    }
  }

  /** An accepted loss may have taken the record since. */
  private Append findAppend(Lookup lookup, SentRecord found, List<SentRecord> records) {
    return appends.apply(found).stream()
        .filter(append -> records.contains(found) && append.position() == lookup.position())
        .filter(append -> append.nanos() <= lookup.endNanos())
        .filter(append -> append.counts() || history.isLossAccepted())
        .max(Comparator.comparingLong(Append::nanos))
        .orElseThrow(
            () -> new Violation(Property.LOOKUP, "%s is no stored record of its key", lookup));
  }

  /** After an accepted loss, positions may be assigned again, so only real time orders records. */
  private boolean isNewer(SentRecord record, Append found) {
    return record.getFirstSendNanos() > found.nanos()
        || (!history.isLossAccepted()
            && appends.apply(record).stream()
                .anyMatch(append -> append.counts() && append.position() > found.position()));
  }
}
