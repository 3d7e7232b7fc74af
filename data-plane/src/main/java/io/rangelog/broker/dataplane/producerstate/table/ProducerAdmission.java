package io.rangelog.broker.dataplane.producerstate.table;

import io.rangelog.broker.proto.ProducerLimits;
import java.util.List;

/**
 * The unknown producer IDs for which a broker has room. It is part of a follower's heartbeat,
 * because a follower cannot refuse what its leaders have admitted.
 *
 * @param fullTopicIds the topics that admit only <i>established</i> producers: those that report
 *     acknowledged sequences, so that another broker has their ID already
 * @param exhausted whether no ID is admitted at all
 * @param spansExhausted whether the producers with the most spans may add no more
 * @param heapExhausted whether some topic is full because its table could not grow in the heap
 */
public record ProducerAdmission(
    List<Long> fullTopicIds, boolean exhausted, boolean spansExhausted, boolean heapExhausted) {
  public static final ProducerAdmission ALL = new ProducerAdmission(List.of(), false, false, false);

  public static ProducerAdmission fromProto(ProducerLimits limits) {
    return new ProducerAdmission(
        limits.getFullTopicIdsList(),
        limits.getExhausted(),
        limits.getSpansExhausted(),
        limits.getHeapExhausted());
  }

  public ProducerLimits toProto() {
    return ProducerLimits.newBuilder()
        .addAllFullTopicIds(fullTopicIds)
        .setExhausted(exhausted)
        .setSpansExhausted(spansExhausted)
        .setHeapExhausted(heapExhausted)
        .build();
  }

  /** Returns whether the full topics still admit the new IDs of tokens that have added few. */
  public boolean hasReserve() {
    return !exhausted && !heapExhausted;
  }

  public boolean admitsProducer(long topicId, boolean established) {
    return !exhausted && (established || !fullTopicIds.contains(topicId));
  }
}
