package io.rangelog.protocol;

/** A bounds-checked reader of what {@link WireWriter} writes. */
public final class WireReader {
  private final byte[] array;
  private final int limit;
  private int offset;

  public WireReader(byte[] array) {
    this(array, 0, array.length);
  }

  public WireReader(byte[] array, int offset, int length) {
    this.array = array;
    this.offset = offset;
    this.limit = offset + length;
  }

  public byte readByte() {
    return array[skip(1)];
  }

  public int readInt() {
    return (int) WireWriter.INT.get(array, skip(Integer.BYTES));
  }

  public long readLong() {
    return (long) WireWriter.LONG.get(array, skip(Long.BYTES));
  }

  /** Reads an unsigned LEB128 integer of at most 63 bits, so the result is never negative. */
  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      byte next = readByte();
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedDataException("varint before offset " + offset + " exceeds 63 bits");
  }

  /** Advances past {@code count} varints, without checking their values. */
  void skipVarints(int count) {
    for (int remainingCount = count; remainingCount > 0; ) {
      remainingCount -= ~readByte() >>> (Integer.SIZE - 1);
    }
  }

  /** Reads a varint that counts following items of at least one byte each. */
  public int readCount() {
    long count = readVarint();
    if (count > getRemaining()) {
      throw new MalformedDataException(
          "count " + count + " exceeds the " + getRemaining() + " remaining bytes");
    }
    return (int) count;
  }

  /** Advances by {@code length} bytes and returns the array offset of the first. */
  public int skip(int length) {
    if (length < 0 || length > limit - offset) {
      throw new MalformedDataException(
          "expected " + length + " bytes at offset " + offset + ", found " + getRemaining());
    }
    int start = offset;
    offset += length;
    return start;
  }

  public byte[] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  public int getRemaining() {
    return limit - offset;
  }

  public boolean hasRemaining() {
    return offset < limit;
  }
}
