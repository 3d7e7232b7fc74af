package io.rangelog.kafka;

import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/**
 * What the connections of one listener share. Thread-safe.
 *
 * @param unavailableBatches have failed with {@link UnavailableTopicException}
 * @param lateLookups were answered by all leaders after an admission had timed out
 * @param batchListener receives the error code of each answered batch
 */
record ListenerContext(
    KafkaServerConfig config,
    ListenerMemory memory,
    TopicEvents storedBatches,
    TopicEvents unavailableBatches,
    TopicEvents lateLookups,
    ActiveProducers activeProducers,
    BatchOutcomes batchOutcomes,
    QuotaBacklog quotaBacklog,
    SequenceConflicts conflicts,
    Consumer<Errors> batchListener) {
  ListenerContext(
      KafkaServerConfig config, SequenceConflicts conflicts, Consumer<Errors> batchListener) {
    this(
        config,
        new ListenerMemory(config.memory().getKafkaRequestBytes(), config.memory().sharedHeap()),
        new TopicEvents(),
        new TopicEvents(),
        new TopicEvents(),
        new ActiveProducers(),
        new BatchOutcomes(),
        new QuotaBacklog(),
        conflicts,
        batchListener);
  }
}
