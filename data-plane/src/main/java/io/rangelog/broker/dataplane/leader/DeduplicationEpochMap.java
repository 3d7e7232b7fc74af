package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.dataplane.producerstate.table.ProducerTable;
import io.rangelog.broker.dataplane.producerstate.table.ProducerTable.SequenceStatus;
import io.rangelog.broker.proto.ProducerScope;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Moves the records of keys that have lost data to the producer IDs of their scope. */
final class DeduplicationEpochMap {
  private record Translation(ProducerSummary section, long idMask, ProducerSummary result) {}

  /** Null unless the stream has opened an interval with a scope. */
  private @Nullable IntervalMap<ProducerScope> scopes;

  /** {@link PendingSequences} merges a section's spans once per instance. */
  private @Nullable Translation lastTranslation;

  boolean isEmpty() {
    return scopes == null;
  }

  void addScopes(List<ProducerScope> addedScopes) {
    for (ProducerScope scope : addedScopes) {
      if (scopes == null) {
        scopes = new IntervalMap<>();
      }
      scopes.put(
          HashInterval.fromProto(scope.getInterval()), scope.toBuilder().clearSources().build());
    }
  }

  /** Returns the IDs under which the records of {@code intervals} are deduplicated. */
  List<ProducerId> listIds(ProducerId producerId, IntervalSet intervals) {
    IntervalMap<Long> masks = new IntervalMap<>();
    masks.put(intervals, 0L);
    if (scopes != null) {
      for (HashInterval interval : intervals) {
        scopes
            .getEntries(interval)
            .forEach(entry -> masks.put(entry.interval(), entry.value().getIdMask()));
      }
    }
    return masks.getEntries().stream()
        .map(entry -> producerId.withMask(entry.value()))
        .distinct()
        .toList();
  }

  /**
   * Returns whether retention may have deleted {@code record} before the rows of its scope were
   * rebuilt. Only the rows of earlier scopes then know that it was stored.
   *
   * @param minExpiredPosition covers what expired after the scope was described, during its rebuild
   */
  boolean mayHaveExpired(IncomingRecord record, ProducerTable table, long minExpiredPosition) {
    ProducerScope scope = scopes == null ? null : scopes.get(record.keyHash);
    if (scope == null) {
      return false;
    }
    long expiredPosition = Math.max(minExpiredPosition, scope.getExpiredPosition());
    return expiredPosition > 0
        && scope.getEarlierIdMasksList().stream()
            .map(record.getProducerId()::withMask)
            .anyMatch(id -> table.mayBeStoredThrough(id, record.sequence, expiredPosition));
  }

  /** Returns whether the rows of an earlier scope list {@code record}, which may have been lost. */
  boolean isListedInEarlierScope(IncomingRecord record, ProducerTable table) {
    ProducerScope scope = scopes == null ? null : scopes.get(record.keyHash);
    return scope != null
        && scope.getEarlierIdMasksList().stream()
            .map(mask -> table.getStatus(record.getProducerId().withMask(mask), record.sequence))
            .anyMatch(status -> status == SequenceStatus.STORED || status == SequenceStatus.STALE);
  }

  @SuppressWarnings("ReferenceEquality") // The cache is per section, not per equal summary.
  ProducerSummary getSection(IncomingRecord record) {
    ProducerScope scope = scopes == null ? null : scopes.get(record.keyHash);
    ProducerSummary section = record.producer;
    if (scope == null) {
      return section;
    }
    if (lastTranslation == null
        || lastTranslation.section() != section
        || lastTranslation.idMask() != scope.getIdMask()) {
      // A client that does not know of the loss still reports the lost sequences as stored.
      SpanSet spans =
          record.lossEpoch >= scope.getLossEpoch() ? section.sequences() : new SpanSet();
      lastTranslation =
          new Translation(
              section,
              scope.getIdMask(),
              new ProducerSummary(
                      section.producerId(),
                      section.lowestUnresolvedSequence(),
                      spans,
                      section.sendTimes())
                  .withIdMask(scope.getIdMask()));
    }
    return lastTranslation.result();
  }
}
