package io.rangelog.storage.engine;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import java.util.List;
import java.util.random.RandomGenerator;

/** Creates blocks with random contents, and compares them. */
final class TestBlocks {
  private TestBlocks() {}

  /** Returns a block of one record that continues a stream at {@code previousPosition}. */
  static Block createBlock(
      long streamId, long previousPosition, int recordBytes, RandomGenerator random) {
    BlockBuilder builder = new BlockBuilder(streamId);
    if (previousPosition > 0) {
      builder.buildMarkerBlock(previousPosition, List.of());
    }
    builder.addRecord(random.nextLong(), createBytes(recordBytes, random), 0, recordBytes);
    return builder.buildRecordBlock(previousPosition + random.nextInt(1, 10), List.of());
  }

  static byte[] createBytes(int length, RandomGenerator random) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Returns the bytes of {@code blocks}, which unlike blocks can be compared. */
  static List<ByteString> copyBytes(List<Block> blocks) {
    return blocks.stream()
        .map(
            block -> ByteString.copyFrom(block.getArray(), block.getOffset(), block.getSizeBytes()))
        .toList();
  }
}
