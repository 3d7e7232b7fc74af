package io.rangelog.broker.dataplane.produce;

import io.rangelog.broker.dataplane.leader.IncomingRecord;
import io.rangelog.broker.dataplane.leader.StreamLeader;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.protocol.ProducerId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * The named producers of one topic that this broker would refuse as new. A restarted producer
 * cannot show that it is established, so its records wait while the other leaders are asked.
 */
final class UnknownProducers {
  /** Bounds a lookup. Further producers are refused without one. */
  private static final int MAX_QUEUED_COUNT = 4096;

  private Set<ProducerId> queuedIds = new LinkedHashSet<>(0);
  private Set<ProducerId> requestedIds = Set.of();

  /** Once a record must wait, so must all later ones of its producer, until the lookup ends. */
  boolean mustWait(StreamLeader leader, IncomingRecord record) {
    ProducerId producerId = record.getProducerId();
    if ((!queuedIds.isEmpty() && queuedIds.contains(producerId))
        || (!requestedIds.isEmpty() && requestedIds.contains(producerId))) {
      return true;
    }
    return record.mayNeedLookup()
        && queuedIds.size() < MAX_QUEUED_COUNT
        && leader.refusesRecord(record)
        && !leader.refusesRecord(record.copyAfterLookup(/* known= */ true))
        && queuedIds.add(producerId);
  }

  /** {@code onFinished} gets the producers that were looked up, and the known ones among them. */
  void startLookup(ProducerState state, BiConsumer<Set<ProducerId>, Set<ProducerId>> onFinished) {
    if (queuedIds.isEmpty() || !requestedIds.isEmpty()) {
      return;
    }
    Set<ProducerId> producerIds = queuedIds;
    requestedIds = producerIds;
    queuedIds = new LinkedHashSet<>(0);
    state.findKnownProducers(
        List.copyOf(producerIds),
        knownIds -> {
          requestedIds = Set.of();
          onFinished.accept(producerIds, knownIds);
        });
  }
}
