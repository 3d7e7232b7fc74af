package io.rangelog.client;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/** An immutable view of a stored record. It keeps its whole network frame in memory. */
public interface ConsumerRecord {
  String getTopic();

  /** Returns a copy of the key. */
  default byte[] getKey() {
    return Arrays.copyOfRange(getArray(), getKeyOffset(), getKeyOffset() + getKeyLength());
  }

  /** Returns a copy of the value. */
  default byte[] getValue() {
    return Arrays.copyOfRange(getArray(), getValueOffset(), getValueOffset() + getValueLength());
  }

  /** Returns a read-only view of the key, without copying. */
  default ByteBuffer getKeyBuffer() {
    return ByteBuffer.wrap(getArray(), getKeyOffset(), getKeyLength()).slice().asReadOnlyBuffer();
  }

  /** Returns a read-only view of the value, without copying. */
  default ByteBuffer getValueBuffer() {
    return ByteBuffer.wrap(getArray(), getValueOffset(), getValueLength())
        .slice()
        .asReadOnlyBuffer();
  }

  List<Header> getHeaders();

  /** Returns the leader's time of the append. It increases strictly within a key. */
  default Instant getAppendTime() {
    return Instant.ofEpochSecond(0, getAppendTimeNanos());
  }

  /** Returns {@link #getAppendTime} in Unix nanoseconds. */
  long getAppendTimeNanos();

  /** Returns the array that holds the key and the value. It must not be modified. */
  byte[] getArray();

  int getKeyOffset();

  int getKeyLength();

  int getValueOffset();

  int getValueLength();
}
