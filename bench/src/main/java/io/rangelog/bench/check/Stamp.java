package io.rangelog.bench.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rangelog.bench.driver.RecordBytes;
import io.rangelog.bench.scenario.TopicSpec;
import io.rangelog.bench.scenario.TopicSpec.ValueFormat;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * A reusable codec for the start of every value, which makes a record self-describing.
 *
 * <pre>
 *  0 int32 CRC32C of the key and of the value after this field
 *  4 int32 lane ID          12 int32 distance to the predecessor, 0 for none
 *  8 int32 key hash prefix  16 int64 sequence     24 int64 scheduled time in nanoseconds
 * </pre>
 *
 * <p>A JSON value holds the same bytes in hexadecimal, as its first field.
 */
public final class Stamp {
  public static final long NO_PREDECESSOR = -1;

  private static final int SIZE_BYTES = TopicSpec.MIN_VALUE_BYTES;
  private static final String JSON_FIELD_START = "{\"trace\":\"";
  private static final int HEX_OFFSET = JSON_FIELD_START.length();

  /** The text that a JSON value must start with, for {@link #write} to fill in. */
  public static final String JSON_PREFIX = JSON_FIELD_START + "00".repeat(SIZE_BYTES) + "\"";

  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

  /** The value of each byte that is one of those digits, and -1 for the others. */
  private static final int[] HEX_VALUES =
      IntStream.range(0, 256).map(new String(HEX_DIGITS, US_ASCII)::indexOf).toArray();

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] fields = new byte[SIZE_BYTES];
  private final CRC32C checksum = new CRC32C();
  private final boolean isHex;
  private final int checkedOffset;

  public Stamp(ValueFormat format) {
    isHex = format == ValueFormat.PARCEL_JSON;
    checkedOffset = isHex ? HEX_OFFSET + 2 * Integer.BYTES : Integer.BYTES;
  }

  public void setFields(
      int laneId, long sequence, long predecessor, long keyHash, long scheduledNanos) {
    // A predecessor that is 2^31 records back cannot still be in flight.
    boolean isEncodable =
        predecessor != NO_PREDECESSOR && sequence - predecessor <= Integer.MAX_VALUE;
    INT.set(fields, 4, laneId);
    INT.set(fields, 8, (int) (keyHash >>> 32));
    INT.set(fields, 12, isEncodable ? (int) (sequence - predecessor) : 0);
    LONG.set(fields, 16, sequence);
    LONG.set(fields, 24, scheduledNanos);
  }

  /** Writes the fields and the checksum into {@code value}, which must be otherwise complete. */
  public void write(byte[] key, byte[] value) {
    encodeFields(value, SIZE_BYTES);
    checksum.reset();
    checksum.update(key, 0, key.length);
    checksum.update(value, checkedOffset, value.length - checkedOffset);
    INT.set(fields, 0, (int) checksum.getValue());
    encodeFields(value, Integer.BYTES);
  }

  /** Reads the fields of {@code record}, and returns false if any of its bytes has changed. */
  public boolean read(RecordBytes record) {
    byte[] value = record.getValueArray();
    int offset = record.getValueOffset();
    int length = record.getValueLength();
    if (length < (isHex ? JSON_PREFIX.length() : SIZE_BYTES)) {
      return false;
    }
    if (!isHex) {
      System.arraycopy(value, offset, fields, 0, SIZE_BYTES);
    } else if (!decodeHexFields(value, offset)) {
      return false;
    }
    checksum.reset();
    checksum.update(record.getKeyArray(), record.getKeyOffset(), record.getKeyLength());
    checksum.update(value, offset + checkedOffset, length - checkedOffset);
    return (int) checksum.getValue() == (int) INT.get(fields, 0);
  }

  public int getLaneId() {
    return (int) INT.get(fields, 4);
  }

  /** Returns the upper 32 bits of the key hash. */
  public int getKeyHashPrefix() {
    return (int) INT.get(fields, 8);
  }

  public long getPredecessor() {
    int distance = (int) INT.get(fields, 12);
    return distance == 0 ? NO_PREDECESSOR : getSequence() - distance;
  }

  public long getSequence() {
    return (long) LONG.get(fields, 16);
  }

  public long getScheduledNanos() {
    return (long) LONG.get(fields, 24);
  }

  private void encodeFields(byte[] value, int length) {
    if (!isHex) {
      System.arraycopy(fields, 0, value, 0, length);
      return;
    }
    for (int i = 0; i < length; i++) {
      value[HEX_OFFSET + 2 * i] = HEX_DIGITS[(fields[i] >> 4) & 15];
      value[HEX_OFFSET + 2 * i + 1] = HEX_DIGITS[fields[i] & 15];
    }
  }

  // The checksum does not cover the text before it, so that text must match exactly.
  private boolean decodeHexFields(byte[] value, int offset) {
    for (int i = 0; i < HEX_OFFSET; i++) {
      if (value[offset + i] != JSON_FIELD_START.charAt(i)) {
        return false;
      }
    }
    int signBits = 0;
    for (int i = 0; i < SIZE_BYTES; i++) {
      int digitOffset = offset + HEX_OFFSET + 2 * i;
      int number =
          HEX_VALUES[value[digitOffset] & 255] << 4 | HEX_VALUES[value[digitOffset + 1] & 255];
      signBits |= number;
      fields[i] = (byte) number;
    }
    return signBits >= 0;
  }
}
