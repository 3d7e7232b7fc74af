package io.rangelog.protocol;

/**
 * A reusable view of one encoded record: the varint lengths of key, value and headers, then the
 * three byte strings. The producer encodes a record once, and these bytes reach the disk and the
 * consumer unchanged. Headers are opaque to the broker.
 */
public final class RecordView {
  private byte[] array = {};
  private int offset;
  private int keyOffset;
  private int keyLength;
  private int valueLength;
  private int headersLength;

  public static void write(WireWriter writer, byte[] key, byte[] value, byte[] headers) {
    writer.writeVarint(key.length).writeVarint(value.length).writeVarint(headers.length);
    writer.writeBytes(key).writeBytes(value).writeBytes(headers);
  }

  /** Points this view at the next record of {@code reader}, and checks the size limits. */
  public void read(WireReader reader) {
    array = reader.getArray();
    offset = reader.getOffset();
    keyLength = reader.readCount();
    valueLength = reader.readCount();
    headersLength = reader.readCount();
    long contentBytes = (long) keyLength + valueLength + headersLength;
    if (keyLength > Limits.MAX_KEY_BYTES || contentBytes > Limits.MAX_RECORD_BYTES) {
      throw new MalformedDataException(
          "record of " + contentBytes + " bytes with a " + keyLength + "-byte key is too large");
    }
    keyOffset = reader.skip((int) contentBytes);
  }

  public long computeKeyHash() {
    return Hashes.hashKey(array, keyOffset, keyLength);
  }

  public byte[] getArray() {
    return array;
  }

  /** Returns the array offset of the whole encoded record. */
  public int getOffset() {
    return offset;
  }

  /** Returns the length of the whole encoded record. */
  public int getLength() {
    return getHeadersOffset() + headersLength - offset;
  }

  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public int getValueOffset() {
    return keyOffset + keyLength;
  }

  public int getValueLength() {
    return valueLength;
  }

  public int getHeadersOffset() {
    return getValueOffset() + valueLength;
  }

  public int getHeadersLength() {
    return headersLength;
  }
}
