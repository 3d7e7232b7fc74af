package io.rangelog.broker.metadata;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import io.rangelog.protocol.WireWriter;

/**
 * Writes Protobuf fields straight into one array. A generated message for each range and closed
 * stream allocates 13 times the size of a snapshot (journal/scale-costs.md).
 */
final class MessageWriter {
  private final WireWriter writer;

  MessageWriter(int capacityBytes) {
    writer = new WireWriter(capacityBytes);
  }

  /** Adds the fields of {@code message} to the current message. */
  void writeFields(MessageLite message) {
    writer.writeBytes(message.toByteArray());
  }

  void writeInt64(int fieldNumber, long value) {
    writeTag(fieldNumber, WireFormat.WIRETYPE_VARINT).writeVarint(value);
  }

  void writeFixed64(int fieldNumber, long value) {
    writeTag(fieldNumber, WireFormat.WIRETYPE_FIXED64).writeLong(value);
  }

  /** Starts a nested message, and returns the offset to pass to {@link #endMessage}. */
  int startMessage(int fieldNumber) {
    return writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED).writeByte(0).getSize();
  }

  /** Fills in the length, for which one byte was reserved before {@code startOffset}. */
  void endMessage(int startOffset) {
    int length = writer.getSize() - startOffset;
    int extraBytes = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
    for (int count = 0; count < extraBytes; count++) {
      writer.writeByte(0);
    }
    byte[] array = writer.getArray();
    if (extraBytes > 0) {
      System.arraycopy(array, startOffset, array, startOffset + extraBytes, length);
    }
    for (int index = 0; index <= extraBytes; index++) {
      int continuationBit = index < extraBytes ? 0x80 : 0;
      array[startOffset - 1 + index] = (byte) (((length >>> (7 * index)) & 0x7f) | continuationBit);
    }
  }

  byte[] toByteArray() {
    return writer.toByteArray();
  }

  private WireWriter writeTag(int fieldNumber, int wireType) {
    return writer.writeVarint(((long) fieldNumber << 3) | wireType);
  }
}
