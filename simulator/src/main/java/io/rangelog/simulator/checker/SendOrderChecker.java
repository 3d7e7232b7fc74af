package io.rangelog.simulator.checker;

import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Occurrence;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * I6: the valid occurrences of one producer and key have positions in send order. If the producer
 * stops on failure, none follows a failed record that has no occurrence.
 */
final class SendOrderChecker {
  private record TopicKey(HistoryTopic topic, String key) {}

  /** Producers of different topics can have the same name. */
  private record ProducerKey(HistoryTopic topic, String producerName, String key) {}

  private SendOrderChecker() {}

  static void checkOccurrences(ClusterModel model) {
    Map<TopicKey, Map<Long, SentRecord>> logs = new LinkedHashMap<>();
    Map<ProducerKey, SentRecord> missingByProducerAndKey = new HashMap<>();
    for (SentRecord record : model.getHistory().getRecords()) {
      Occurrence occurrence = model.findValidOccurrence(record);
      ProducerKey producerAndKey =
          new ProducerKey(record.getTopic(), record.getProducerName(), record.getKey());
      if (occurrence == null && record.stopsProducerOnFailure() && record.hasFailedSend()) {
        missingByProducerAndKey.put(producerAndKey, record);
      } else if (occurrence != null) {
        SentRecord missing = missingByProducerAndKey.get(producerAndKey);
        if (missing != null) {
          throw new Violation(Property.I6, "%s is stored after the failure of %s", record, missing);
        }
        logs.computeIfAbsent(new TopicKey(record.getTopic(), record.getKey()), _ -> new TreeMap<>())
            .put(occurrence.position(), record);
      }
    }
    logs.values().forEach(log -> checkKeyLog(log.values(), Property.I6));
  }

  /** A record whose send failed has left the pipeline, so it may be stored after later ones. */
  static void checkKeyLog(Collection<SentRecord> log, Property property) {
    Map<String, SentRecord> lastSentByProducer = new HashMap<>();
    for (SentRecord record : log) {
      SentRecord lastSent = lastSentByProducer.get(record.getProducerName());
      if (lastSent == null || lastSent.getId() < record.getId()) {
        lastSentByProducer.put(record.getProducerName(), record);
      } else if (!record.hasFailedSend()) {
        throw new Violation(property, "%s was sent before, but follows, %s", record, lastSent);
      }
    }
  }
}
