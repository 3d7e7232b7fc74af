package io.rangelog.archive;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.List;
import java.util.zip.CRC32C;

/** The checksum of the format, and the checks of what was read. */
final class FormatChecks {
  /** Bounds what a reader allocates for one row group, or for one range of an object. */
  static final int MAX_DECODED_BYTES = 64 << 20;

  private FormatChecks() {}

  static int computeChecksum(byte[] array, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset, length);
    return (int) checksum.getValue();
  }

  /**
   * Covers each block's header fields and trailer, and each record's hash, lengths and content. It
   * omits the encoding of the lengths, which a client may have padded and the archive does not
   * keep.
   */
  static int computeChecksum(List<Block> blocks) {
    CRC32C checksum = new CRC32C();
    WireWriter fields = new WireWriter();
    RecordView record = new RecordView();
    for (Block block : blocks) {
      int endOffset = block.getOffset() + block.getSizeBytes();
      WireReader reader =
          new WireReader(
              block.getArray(), block.getRecordOffset(0), endOffset - block.getRecordOffset(0));
      fields.clear();
      fields.writeByte(block.getVersion()).writeLong(block.getStreamId());
      fields.writeLong(block.getPreviousPosition()).writeLong(block.getLastPosition());
      fields.writeLong(block.getLastRecordPosition());
      for (int i = 0; i < block.getRecordCount(); i++) {
        record.read(reader);
        checksum.update(
            block.getArray(), record.getKeyOffset(), reader.getOffset() - record.getKeyOffset());
        fields.writeLong(block.getKeyHash(i)).writeInt(record.getKeyLength());
        fields.writeInt(record.getValueLength()).writeInt(record.getHeadersLength());
      }
      checksum.update(block.getArray(), reader.getOffset(), reader.getRemaining());
      checksum.update(fields.getArray(), 0, fields.getSize());
    }
    return (int) checksum.getValue();
  }

  static void checkFormat(boolean isValid, String message) {
    if (!isValid) {
      throw new MalformedDataException(message);
    }
  }

  static int checkSize(long sizeBytes, String subject) {
    if (sizeBytes < 0 || sizeBytes > MAX_DECODED_BYTES) {
      throw new MalformedDataException(
          "%s has %d bytes, expected 0 to %d".formatted(subject, sizeBytes, MAX_DECODED_BYTES));
    }
    return (int) sizeBytes;
  }
}
