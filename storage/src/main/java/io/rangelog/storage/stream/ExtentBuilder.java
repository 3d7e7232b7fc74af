package io.rangelog.storage.stream;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Block;
import io.rangelog.storage.ErrorCorrection;
import io.rangelog.storage.proto.BlockExtent;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32C;

/** Computes the checksum and the check bytes of blocks that are being written through. */
final class ExtentBuilder {
  private final long offsetBytes;
  private final int sizeBytes;
  private final CRC32C checksum = new CRC32C();
  private final ByteBuffer checkBytes;
  private final ErrorCorrection.Encoder encoder;

  ExtentBuilder(long offsetBytes, int sizeBytes) {
    this.offsetBytes = offsetBytes;
    this.sizeBytes = sizeBytes;
    this.checkBytes =
        ByteBuffer.allocate(ErrorCorrection.countCheckBytes(sizeBytes))
            .order(ByteOrder.LITTLE_ENDIAN);
    this.encoder = new ErrorCorrection.Encoder(checkBytes);
  }

  /** Takes the next part of one block, and ignores it if that block precedes the extent. */
  void addBytes(long fileOffset, ByteBuffer part) {
    if (fileOffset >= offsetBytes) {
      checksum.update(part.duplicate());
      encoder.addData(part);
    }
  }

  BlockExtent buildExtent(List<Block> blocks) {
    encoder.finishData();
    return BlockExtent.newBuilder()
        .setStreamId(blocks.getFirst().getStreamId())
        .setPreviousPosition(blocks.getFirst().getPreviousPosition())
        .setLastPosition(blocks.getLast().getLastPosition())
        .setLastRecordPosition(blocks.getLast().getLastRecordPosition())
        .setOffsetBytes(offsetBytes)
        .setSizeBytes(sizeBytes)
        .setChecksum((int) checksum.getValue())
        .setCheckBytes(ByteString.copyFrom(checkBytes.flip()))
        .build();
  }
}
