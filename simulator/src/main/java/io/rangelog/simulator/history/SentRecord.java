package io.rangelog.simulator.history;

import io.rangelog.client.Header;
import io.rangelog.protocol.Hashes;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One logical record, with every call that sent it. Its value starts with its ID. */
public final class SentRecord {
  /** How a send call ended. */
  public enum Outcome {
    /** No answer yet, or the client process ended first. */
    UNRESOLVED,
    APPENDED,
    DUPLICATE,
    /** Failed, and this call certainly stored nothing. */
    NOT_STORED,
    /** Failed, and the record may be stored. */
    UNKNOWN,
    STALE_SEQUENCE;

    public boolean isAcknowledgement() {
      return this == APPENDED || this == DUPLICATE;
    }

    public boolean isFailure() {
      return this != UNRESOLVED && !isAcknowledgement();
    }
  }

  /** One send call. */
  public record Send(long startNanos, long endNanos, Outcome outcome) {}

  private static final int MIN_PATTERN_BYTES = 32;

  private final int id;
  private final HistoryTopic topic;
  private final String producerName;
  private final String key;
  private final long keyHash;
  private final int valueBytes;
  private final List<Send> sends = new ArrayList<>(1);
  private long acknowledgedNanos = History.NEVER;
  private boolean isCompressible;
  private boolean hasHeaders;
  private boolean stopsProducerOnFailure;
  private boolean refusedForSpace;
  private boolean refusedForSpans;
  private boolean refusedForLostState;

  SentRecord(int id, HistoryTopic topic, String producerName, String key, int valueBytes) {
    this.id = id;
    this.topic = topic;
    this.producerName = producerName;
    this.key = key;
    this.keyHash = Hashes.hashKey(encodeKey());
    this.valueBytes = Math.max(Integer.BYTES, valueBytes);
  }

  /** Returns the ID at the start of a value, or -1 if the value is too short. */
  public static int parseId(byte[] array, int offset, int length) {
    return length < Integer.BYTES ? -1 : ByteBuffer.wrap(array).getInt(offset);
  }

  public byte[] encodeKey() {
    return key.getBytes(StandardCharsets.UTF_8);
  }

  /** Makes the whole value repetitive. That must precede the first send. */
  public void markCompressible() {
    isCompressible = true;
  }

  /** Only the start is compressible by default, so a large value loads disks and links fully. */
  public byte[] encodeValue() {
    byte[] value = new byte[valueBytes];
    int patternBytes = isCompressible ? valueBytes : Math.min(valueBytes, MIN_PATTERN_BYTES);
    if (patternBytes < valueBytes) {
      new SplittableRandom(id).nextBytes(value);
    }
    for (int i = Integer.BYTES; i < patternBytes; i++) {
      value[i] = (byte) (id + i);
    }
    ByteBuffer.wrap(value).putInt(id);
    return value;
  }

  /** Returns headers that depend on the ID. Either all sends of a record have them, or none. */
  public List<Header> attachHeaders() {
    hasHeaders = true;
    return List.of(
        new Header("a", Integer.toString(id % 20).getBytes(StandardCharsets.UTF_8)),
        new Header("b", Integer.toString(id % 3).getBytes(StandardCharsets.UTF_8)));
  }

  public boolean hasHeaders() {
    return hasHeaders;
  }

  /** Logs that a producer which stops on failure has taken the record into its buffer. */
  public void markStopsProducerOnFailure() {
    stopsProducerOnFailure = true;
  }

  public boolean stopsProducerOnFailure() {
    return stopsProducerOnFailure;
  }

  /** Records the start of a send call, and returns its index for {@link #finishSend}. */
  public int startSend(long nowNanos) {
    sends.add(new Send(nowNanos, History.NEVER, Outcome.UNRESOLVED));
    return sends.size() - 1;
  }

  public void finishSend(int sendIndex, long nowNanos, Outcome outcome) {
    sends.set(sendIndex, new Send(sends.get(sendIndex).startNanos(), nowNanos, outcome));
    if (outcome.isAcknowledgement()) {
      acknowledgedNanos = Math.min(acknowledgedNanos, nowNanos);
    }
  }

  public int getId() {
    return id;
  }

  public HistoryTopic getTopic() {
    return topic;
  }

  public String getProducerName() {
    return producerName;
  }

  public String getKey() {
    return key;
  }

  public long getKeyHash() {
    return keyHash;
  }

  public List<Send> getSends() {
    return sends;
  }

  public long getFirstSendNanos() {
    return sends.isEmpty() ? History.NEVER : sends.getFirst().startNanos();
  }

  /** Returns the time of the first acknowledgement, or {@link History#NEVER}. */
  public long getAcknowledgedNanos() {
    return acknowledgedNanos;
  }

  public boolean isAcknowledged() {
    return acknowledgedNanos != History.NEVER;
  }

  public boolean hasFailedSend() {
    return sends.stream().anyMatch(send -> send.outcome().isFailure());
  }

  /** Returns whether the record can be older than retention at {@code nowNanos}. */
  public boolean mayBeExpired(long nowNanos) {
    return nowNanos - getFirstSendNanos() >= topic.retentionNanos();
  }

  /** Logs that a send has failed with {@code RESOURCE_EXHAUSTED}. */
  public void markRefusedForSpace() {
    refusedForSpace = true;
  }

  public void markRefusedForSpans() {
    refusedForSpans = true;
  }

  /** Logs that a send was refused because the producer state of its key is lost. */
  public void markRefusedForLostState() {
    refusedForLostState = true;
  }

  public boolean isRefusedForLostState() {
    return refusedForLostState;
  }

  public boolean isRefusedForSpans() {
    return refusedForSpans;
  }

  public boolean isRefusedForSpace() {
    return refusedForSpace;
  }

  @Override
  public String toString() {
    return "record %d (topic %s, key %s, hash %016x, producer %s, sends %s)"
        .formatted(id, topic.name(), key, keyHash, producerName, sends);
  }
}
