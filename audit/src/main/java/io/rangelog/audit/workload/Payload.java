package io.rangelog.audit.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.audit.history.Event;
import io.rangelog.client.ConsumerRecord;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.zip.CRC32;

/** The key and value of a record: a function of its identity, so that repeats are identical. */
final class Payload {
  final int sequence;
  final int key;
  final byte[] value;

  Payload(int producer, int sequence) {
    SplittableRandom random = new SplittableRandom(((long) producer << 32) + sequence);
    this.sequence = sequence;
    // The cube gives the busiest key 8% of the records.
    key = (int) (Math.pow(random.nextDouble(), 3) * Event.KEY_COUNT);
    value = new byte[random.nextInt(10_000) == 0 ? 100_000 : random.nextInt(8, 200)];
    random.nextBytes(value);
    ByteBuffer.wrap(value).putInt(producer).putInt(sequence);
  }

  static byte[] encodeKey(int key) {
    return Integer.toString(key).getBytes(UTF_8);
  }

  static int computeChecksum(byte[] value) {
    CRC32 checksum = new CRC32();
    checksum.update(value);
    return (int) checksum.getValue();
  }

  static Event.RecordPolled describeRecord(long timeNanos, ConsumerRecord record) {
    byte[] value = record.getValue();
    ByteBuffer identity = ByteBuffer.wrap(value);
    return new Event.RecordPolled(
        timeNanos,
        identity.getInt(0),
        identity.getInt(4),
        Integer.parseInt(new String(record.getKey(), UTF_8)),
        computeChecksum(value),
        record.getAppendTimeNanos());
  }
}
