package io.rangelog.bench.driver;

/** A reusable view of a delivered record's key and value. */
public final class RecordBytes {
  private byte[] keyArray = {};
  private int keyOffset;
  private int keyLength;
  private byte[] valueArray = {};
  private int valueOffset;
  private int valueLength;

  public void setKey(byte[] array, int offset, int length) {
    keyArray = array;
    keyOffset = offset;
    keyLength = length;
  }

  public void setValue(byte[] array, int offset, int length) {
    valueArray = array;
    valueOffset = offset;
    valueLength = length;
  }

  public byte[] getKeyArray() {
    return keyArray;
  }

  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public byte[] getValueArray() {
    return valueArray;
  }

  public int getValueOffset() {
    return valueOffset;
  }

  public int getValueLength() {
    return valueLength;
  }
}
