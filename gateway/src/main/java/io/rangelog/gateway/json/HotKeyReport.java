package io.rangelog.gateway.json;

import com.google.protobuf.ByteString;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.proto.TopicState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The most frequent keys among a topic's new records. It reads them as a consumer, so brokers count
 * nothing per key, and only a token with the consume right learns a key.
 */
public final class HotKeyReport {
  private static final Duration SAMPLE_DURATION = Duration.ofSeconds(2);
  private static final int REPORTED_KEY_COUNT = 10;
  private static final int MAX_BATCH_RECORD_COUNT = 1024;

  /** The sample ends early once its distinct keys take this much heap. */
  private static final long MAX_TABLE_BYTES = 16 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 80;

  private HotKeyReport() {}

  /** Blocks while it samples the records. */
  public static ObjectNode createReport(RangelogClient client, String topicName) {
    Map<ByteString, Integer> countsByKey;
    try (Consumer consumer = client.createConsumer(topicName, StartPosition.latest())) {
      countsByKey = countKeys(consumer);
    }
    long recordCount = countsByKey.values().stream().mapToLong(Integer::longValue).sum();
    TopicState topic = client.getAdmin().describeTopic(topicName, true);
    ObjectNode report =
        JsonNodeFactory.instance
            .objectNode()
            .put("sampledRecordCount", recordCount)
            .put("distinctKeyCount", countsByKey.size());
    ArrayNode rows = report.putArray("keys");
    countsByKey.entrySet().stream()
        .sorted(Map.Entry.<ByteString, Integer>comparingByValue().reversed())
        .limit(REPORTED_KEY_COUNT)
        .forEach(
            entry -> {
              ByteString key = entry.getKey();
              rows.addObject()
                  .put("recordPercent", Math.round(1000.0 * entry.getValue() / recordCount) / 10.0)
                  .put("recordCount", entry.getValue())
                  .put("leader", findLeaderId(topic, Hashes.hashKey(key.toByteArray())))
                  .setAll(RecordJson.describeKey(key));
            });
    return report;
  }

  private static Map<ByteString, Integer> countKeys(Consumer consumer) {
    Map<ByteString, Integer> countsByKey = new HashMap<>();
    long tableBytes = 0;
    long endNanos = System.nanoTime() + SAMPLE_DURATION.toNanos();
    long remainingNanos;
    while (tableBytes < MAX_TABLE_BYTES && (remainingNanos = endNanos - System.nanoTime()) > 0) {
      for (ConsumerRecord record :
          consumer.poll(Duration.ofNanos(remainingNanos), MAX_BATCH_RECORD_COUNT)) {
        if (countsByKey.merge(ByteString.copyFrom(record.getKey()), 1, Integer::sum) == 1) {
          tableBytes += record.getKeyLength() + ENTRY_OVERHEAD_BYTES;
        }
      }
    }
    return countsByKey;
  }

  private static @Nullable Integer findLeaderId(TopicState topic, long keyHash) {
    return topic.getRangesList().stream()
        .filter(range -> HashInterval.fromProto(range.getInterval()).contains(keyHash))
        .flatMap(
            range ->
                topic.getStreamsList().stream()
                    .filter(stream -> stream.getStreamId() == range.getStreamId()))
        .flatMap(stream -> stream.getReplicaBrokerIdsList().stream())
        .findFirst()
        .orElse(null);
  }
}
