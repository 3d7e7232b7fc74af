package io.rangelog.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing buffer for the hand-written formats. Fixed-width integers are little-endian. */
public final class WireWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final int MAX_VARINT_BYTES = 10;

  private byte[] array;
  private int size;

  public WireWriter() {
    this(64);
  }

  public WireWriter(int capacityBytes) {
    array = new byte[capacityBytes];
  }

  public WireWriter writeByte(int value) {
    ensureCapacity(1);
    array[size++] = (byte) value;
    return this;
  }

  public WireWriter writeInt(int value) {
    ensureCapacity(Integer.BYTES);
    INT.set(array, size, value);
    size += Integer.BYTES;
    return this;
  }

  public WireWriter writeLong(long value) {
    ensureCapacity(Long.BYTES);
    LONG.set(array, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Writes {@code value} as an unsigned LEB128 integer. */
  public WireWriter writeVarint(long value) {
    ensureCapacity(MAX_VARINT_BYTES);
    while ((value & ~0x7fL) != 0) {
      array[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    array[size++] = (byte) value;
    return this;
  }

  public WireWriter writeBytes(byte[] source) {
    return writeBytes(source, 0, source.length);
  }

  public WireWriter writeBytes(byte[] source, int offset, int length) {
    ensureCapacity(length);
    System.arraycopy(source, offset, array, size, length);
    size += length;
    return this;
  }

  /** Writes the remaining bytes of {@code source}. */
  public WireWriter writeBytes(ByteBuffer source) {
    int length = source.remaining();
    ensureCapacity(length);
    source.get(array, size, length);
    size += length;
    return this;
  }

  /** Overwrites four bytes that were written before. */
  public void setInt(int offset, int value) {
    INT.set(array, offset, value);
  }

  public int getSize() {
    return size;
  }

  /** Returns the backing array, whose first {@link #getSize} bytes are valid until next write. */
  public byte[] getArray() {
    return array;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, size);
  }

  public void clear() {
    size = 0;
  }

  /** Adds bytes that the caller has written into the backing array. */
  void advance(int length) {
    size += length;
  }

  void ensureCapacity(int additionalBytes) {
    if (array.length - size < additionalBytes) {
      array = Arrays.copyOf(array, Math.max(size + additionalBytes, array.length * 2));
    }
  }
}
