package io.rangelog.audit.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.audit.history.HistoryEvent;
import io.rangelog.client.ConsumerRecord;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.zip.CRC32;
import tools.jackson.databind.JsonNode;

/** The key and value of a record: a function of its identity, so that repeats are identical. */
final class Payload {
  final int producer;
  final int sequence;
  final int key;
  final byte[] value;

  Payload(int producer, int sequence) {
    SplittableRandom random = new SplittableRandom(((long) producer << 32) + sequence);
    this.producer = producer;
    this.sequence = sequence;
    // The cube gives the busiest key 8% of the records.
    key = (int) (Math.pow(random.nextDouble(), 3) * HistoryEvent.KEY_COUNT);
    value = new byte[random.nextInt(10_000) == 0 ? 100_000 : random.nextInt(8, 200)];
    random.nextBytes(value);
    ByteBuffer.wrap(value).putInt(producer).putInt(sequence);
  }

  static byte[] encodeKey(int key) {
    return Integer.toString(key).getBytes(UTF_8);
  }

  HistoryEvent.SendInvoked describeSend(long timeNanos, long scheduledNanos) {
    return new HistoryEvent.SendInvoked(
        timeNanos, scheduledNanos, producer, sequence, key, computeChecksum(value));
  }

  /** Returns a line for an HTTP produce request. */
  String encodeJsonLine(boolean withSequence) {
    return "{%s\"key\": \"%d\", \"valueBase64\": \"%s\"}\n"
        .formatted(
            withSequence ? "\"sequence\": " + sequence + ", " : "",
            key,
            Base64.getEncoder().encodeToString(value));
  }

  static HistoryEvent.RecordPolled describeRecord(long timeNanos, ConsumerRecord record) {
    String key = new String(record.getKey(), UTF_8);
    return describeRecord(timeNanos, key, record.getValue(), record.getAppendTimeNanos());
  }

  static HistoryEvent.RecordPolled describeRecord(long timeNanos, JsonNode record) {
    byte[] value =
        record.has("value")
            ? record.required("value").asString().getBytes(UTF_8)
            : Base64.getDecoder().decode(record.required("valueBase64").asString());
    Instant appendTime = Instant.parse(record.required("appendTime").asString());
    long appendTimeNanos = Instant.EPOCH.until(appendTime).toNanos();
    return describeRecord(timeNanos, record.required("key").asString(), value, appendTimeNanos);
  }

  private static HistoryEvent.RecordPolled describeRecord(
      long timeNanos, String key, byte[] value, long appendTimeNanos) {
    ByteBuffer identity = ByteBuffer.wrap(value);
    return new HistoryEvent.RecordPolled(
        timeNanos,
        identity.getInt(0),
        identity.getInt(4),
        Integer.parseInt(key),
        computeChecksum(value),
        appendTimeNanos);
  }

  private static int computeChecksum(byte[] value) {
    CRC32 checksum = new CRC32();
    checksum.update(value);
    return (int) checksum.getValue();
  }
}
