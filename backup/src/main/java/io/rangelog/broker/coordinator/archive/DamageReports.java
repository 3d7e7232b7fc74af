package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.proto.ArchiveStatus.Span;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The latest span that each broker has failed to read of an archive whose damage is accepted. The
 * fault may be transient or that broker's own, so one report gives up no record.
 */
final class DamageReports {
  private final Map<ArchiveRef, Map<Integer, Span>> spansByArchive = new HashMap<>();

  boolean hasReport(ArchiveRef archive, int brokerId) {
    return spansByArchive.getOrDefault(archive, Map.of()).containsKey(brokerId);
  }

  /**
   * Returns the part of {@code span} that an earlier report confirms.
   *
   * @param needsOtherBroker ignores the earlier report of {@code brokerId} itself
   */
  Optional<Span> addReport(ArchiveRef archive, int brokerId, Span span, boolean needsOtherBroker) {
    Map<Integer, Span> spansByBrokerId =
        spansByArchive.computeIfAbsent(archive, _ -> new HashMap<>());
    Optional<Span> confirmed =
        spansByBrokerId.entrySet().stream()
            .filter(entry -> entry.getKey() != brokerId || !needsOtherBroker)
            .map(Map.Entry::getValue)
            .filter(earlier -> earlier.getAfterPosition() == span.getAfterPosition())
            .min(Comparator.comparingLong(Span::getThroughPosition))
            .map(
                earlier ->
                    earlier.getThroughPosition() < span.getThroughPosition() ? earlier : span);
    spansByBrokerId.put(brokerId, span);
    if (confirmed.isPresent()) {
      spansByArchive.remove(archive);
    }
    return confirmed;
  }

  void retainArchives(Predicate<ArchiveRef> filter) {
    spansByArchive.keySet().removeIf(filter.negate());
  }
}
