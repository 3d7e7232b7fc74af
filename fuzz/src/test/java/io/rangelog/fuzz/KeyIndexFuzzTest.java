package io.rangelog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.storage.KeyQuery;
import io.rangelog.storage.keyindex.BlockSpan;
import io.rangelog.storage.keyindex.StreamKeyIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeAll;

/**
 * Searches a mutated key index. Under its own checksums it hides no block, and under corrected ones
 * it still throws nothing.
 */
class KeyIndexFuzzTest {
  private static final String FILE_NAME = "stream.keys";
  private static final int BLOCK_COUNT = 12;
  private static final StreamKeyIndex.Sizes SIZES = new StreamKeyIndex.Sizes(1, 4, 1 << 20);

  // The layout of a table with one page, as in docs/reference/disk-format.md.
  private static final int PAGE_END_OFFSET = 42;
  private static final int HEADER_BYTES = 50;
  private static final int SPAN_BYTES = 32;

  private static final List<Block> blocks = new ArrayList<>();
  private static byte[] originalBytes;

  @BeforeAll
  static void writeOriginalFile() throws IOException {
    DataDirectory directory = new DataDirectory(1, Map.of());
    StreamKeyIndex index = openIndex(directory);
    BlockBuilder builder = new BlockBuilder(1);
    for (int count = 0; count < BLOCK_COUNT; count++) {
      builder.addRecord(count * 0x9e3779b97f4a7c15L, new byte[3], 0, 3);
      blocks.add(builder.buildRecordBlock(0, List.of()));
      while (!index.tryAddBlock(blocks.getLast())) {
        index.writeTable();
      }
    }
    index.writeTable();
    originalBytes = directory.readFiles().get(FILE_NAME);
  }

  @FuzzTest
  void searchMutatedFile(FuzzedDataProvider data) throws IOException {
    boolean correctsChecksums = data.consumeBoolean();
    byte[] bytes = originalBytes.clone();
    while (data.remainingBytes() > 2) {
      bytes[data.consumeInt(0, bytes.length - 1)] = data.consumeByte();
    }
    if (correctsChecksums) {
      correctFirstTable(bytes);
    }
    int sizeBytes = bytes.length - data.consumeInt(0, bytes.length);
    StreamKeyIndex index =
        openIndex(new DataDirectory(2, Map.of(FILE_NAME, Arrays.copyOf(bytes, sizeBytes))));

    for (Block block : blocks) {
      boolean isBackward = block.getLastPosition() % 2 == 0;
      KeyQuery query =
          new KeyQuery(
              1,
              block.getKeyHash(0),
              block.getPreviousPosition(),
              block.getLastPosition(),
              isBackward);
      BlockSpan span = index.findSpan(query);
      assertThat(correctsChecksums || span != null).isTrue();
      assertThat(span == null || query.overlaps(span.afterPosition(), span.throughPosition()))
          .isTrue();
    }
  }

  private static StreamKeyIndex openIndex(DataDirectory directory) {
    return new StreamKeyIndex(directory.disk, 1, FILE_NAME, SIZES, new AtomicLong());
  }

  private static void correctFirstTable(byte[] bytes) {
    ByteBuffer table = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int headerChecksum = computeChecksum(bytes, 0, HEADER_BYTES);
    table.putInt(HEADER_BYTES - Integer.BYTES, headerChecksum);
    int pageOffset = HEADER_BYTES + (int) SIZES.tableSpanCount() * SPAN_BYTES;
    int pageEnd =
        Math.clamp(table.getInt(PAGE_END_OFFSET), pageOffset + Integer.BYTES, bytes.length);
    for (int offset = HEADER_BYTES; offset <= pageOffset; offset += SPAN_BYTES) {
      int end = offset < pageOffset ? offset + SPAN_BYTES : pageEnd;
      table.putInt(
          end - Integer.BYTES, computeChecksum(bytes, offset, end) ^ headerChecksum ^ offset);
    }
  }

  /** Leaves out the checksum that precedes {@code endOffset}. */
  private static int computeChecksum(byte[] bytes, int offset, int endOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, endOffset - offset - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
