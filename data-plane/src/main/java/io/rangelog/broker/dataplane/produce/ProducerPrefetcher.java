package io.rangelog.broker.dataplane.produce;

import io.rangelog.broker.dataplane.leader.StreamLeader;
import io.rangelog.broker.dataplane.producerstate.table.RowBatch;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerId;
import java.util.function.UnaryOperator;

/**
 * Loads the producer table's rows of a request's next sections into the CPU cache together. Each
 * section would otherwise wait for two cache misses in turn. It changes no answer.
 */
final class ProducerPrefetcher {
  /** A smaller table stays in the cache. */
  private static final int MIN_PRODUCER_COUNT = 1024;

  private final RowBatch batch = new RowBatch(RowBatch.MAX_COUNT);

  /** Returns how many of the next sections need no further call. */
  int prefetchRows(
      ProduceRequest request, UnaryOperator<ProducerId> applyNamespace, StreamLeader leader) {
    if (leader.getProducerState().getTable().getProducerCount() < MIN_PRODUCER_COUNT) {
      return Integer.MAX_VALUE;
    }
    batch.clear();
    int sectionCount =
        request.peekProducerIds(
            RowBatch.MAX_COUNT,
            clientId -> {
              ProducerId id = applyNamespace.apply(clientId);
              batch.addId(id.high(), id.low());
            });
    leader.prefetchProducers(batch);
    return sectionCount;
  }
}
