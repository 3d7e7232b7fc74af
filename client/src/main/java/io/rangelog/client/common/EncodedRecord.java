package io.rangelog.client.common;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.Header;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.HeaderCodec;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.RecordView;
import java.util.List;

/** A record inside the bytes that a broker has sent. */
public abstract class EncodedRecord implements ConsumerRecord {
  private final long position;
  private final byte[] array;
  private final int keyOffset;
  private final int keyLength;
  private final int valueLength;
  private final int headersLength;

  protected EncodedRecord(long position, RecordView view) {
    this.position = position;
    this.array = view.getArray();
    this.keyOffset = view.getKeyOffset();
    this.keyLength = view.getKeyLength();
    this.valueLength = view.getValueLength();
    this.headersLength = view.getHeadersLength();
  }

  @Override
  public List<Header> getHeaders() {
    try {
      return HeaderCodec.decode(array, getValueOffset() + valueLength, headersLength, Header::new);
    } catch (MalformedDataException e) {
      throw new RangelogException(
          ErrorCode.MALFORMED_HEADERS,
          "the record at position " + position + " has malformed headers: " + e.getMessage(),
          e);
    }
  }

  @Override
  public long getAppendTimeNanos() {
    return position;
  }

  @Override
  public byte[] getArray() {
    return array;
  }

  @Override
  public int getKeyOffset() {
    return keyOffset;
  }

  @Override
  public int getKeyLength() {
    return keyLength;
  }

  @Override
  public int getValueOffset() {
    return keyOffset + keyLength;
  }

  @Override
  public int getValueLength() {
    return valueLength;
  }
}
