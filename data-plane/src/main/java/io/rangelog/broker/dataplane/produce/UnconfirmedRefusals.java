package io.rangelog.broker.dataplane.produce;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.ProducerId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The refusals of single records that one connection's client may not have received. A client that
 * misses a refusal resends its record, so no later record of that producer and key may be stored
 * before a request's attempt number confirms the refusal (I6).
 */
final class UnconfirmedRefusals {
  private static final int MAX_PRODUCER_COUNT = 4096;

  private record TopicProducer(long topicId, ProducerId producerId) {}

  private static final class Refusals {
    final IntervalMap<Long> confirmingAttempts = new IntervalMap<>();
    long maxConfirmingAttempt;
  }

  // In ascending order of maxConfirmingAttempt.
  private final SequencedMap<TopicProducer, Refusals> refusalsByProducer = new LinkedHashMap<>();
  private long confirmedAttempt;

  /** Adds a refusal in {@code interval}, or returns false if the producer limit is reached. */
  boolean addRefusal(
      long topicId, ProducerId producerId, HashInterval interval, long confirmingAttempt) {
    TopicProducer producer = new TopicProducer(topicId, producerId);
    Refusals refusals = refusalsByProducer.get(producer);
    if (refusals == null) {
      if (refusalsByProducer.size() == MAX_PRODUCER_COUNT) {
        return false;
      }
      refusals = new Refusals();
    }
    refusals.confirmingAttempts.put(interval, confirmingAttempt);
    refusals.maxConfirmingAttempt = confirmingAttempt;
    refusalsByProducer.putLast(producer, refusals);
    return true;
  }

  int getProducerCount() {
    return refusalsByProducer.size();
  }

  boolean hasRefusal(long topicId, ProducerId producerId, long keyHash) {
    if (refusalsByProducer.isEmpty()) {
      return false;
    }
    Refusals refusals = refusalsByProducer.get(new TopicProducer(topicId, producerId));
    Long confirmingAttempt = refusals == null ? null : refusals.confirmingAttempts.get(keyHash);
    return confirmingAttempt != null && confirmingAttempt > confirmedAttempt;
  }

  void confirmRefusals(long attempt) {
    confirmedAttempt = attempt;
    while (!refusalsByProducer.isEmpty()
        && refusalsByProducer.firstEntry().getValue().maxConfirmingAttempt <= attempt) {
      refusalsByProducer.pollFirstEntry();
    }
  }
}
