package io.rangelog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressedBlockTest {
  private static final int RECORD_COUNT = 24;
  private static final int PAGE_BYTES = 512;

  private final Block plain = buildBlock();

  @ParameterizedTest
  @ValueSource(ints = {1, PAGE_BYTES, 16 << 10})
  void bothKindsHaveTheSameContentAtAnyArrayOffset(int pageBytes) {
    byte[] bytes = plain.compress(pageBytes, /* keepsPlainBlock= */ false).getArray();
    byte[] shifted = new WireWriter().writeLong(-1).writeBytes(bytes).writeInt(-1).toByteArray();

    Block block = Block.read(new WireReader(shifted, Long.BYTES, bytes.length));

    assertThat(block.isCompressed()).isTrue();
    assertThat(block.getPlainSizeBytes()).isEqualTo(plain.getSizeBytes());
    assertThat(block.decompress().getArray()).isEqualTo(plain.getArray());
    assertThat(copyBytes(block.createSummaryReader()))
        .isNotEmpty()
        .isEqualTo(copyBytes(plain.createSummaryReader()));
    for (int from = 0; from < RECORD_COUNT; from++) {
      assertThat(block.getKeyHash(from)).isEqualTo(plain.getKeyHash(from));
      for (int to = from; to <= RECORD_COUNT; to++) {
        assertThat(copyBytes(block.readRecords(from, to)))
            .isEqualTo(
                Arrays.copyOfRange(
                    plain.getArray(), plain.getRecordOffset(from), plain.getRecordOffset(to)))
            .isEqualTo(copyBytes(plain.readRecords(from, to)));
      }
    }
  }

  @Test
  void onlyDecompressOnceKeepsItsResult() {
    Block block = plain.compress(PAGE_BYTES, /* keepsPlainBlock= */ false);

    assertThat(block.decompress()).isNotSameAs(block.decompress());
    assertThat(block.decompressOnce()).isSameAs(block.decompress());
    assertThat(plain.compress(PAGE_BYTES, /* keepsPlainBlock= */ true).decompress())
        .isSameAs(plain);
  }

  @Test
  void aFlippedBitBehindAValidChecksumNeverYieldsAnotherBlock() {
    Block block = plain.compress(PAGE_BYTES, /* keepsPlainBlock= */ false);
    int refusalCount = 0;
    int firstBit = (Block.CONTENT_OFFSET + 1) * Byte.SIZE;
    int endBit = block.getSizeBytes() * Byte.SIZE;
    for (int bit = firstBit; bit < endBit; bit++) {
      byte[] damaged = block.getArray().clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      try {
        // zstd ignores a few bits of a frame.
        assertThat(readWithValidChecksum(damaged).decompress().getArray())
            .isEqualTo(plain.getArray());
      } catch (MalformedDataException e) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isGreaterThan((endBit - firstBit) * 9 / 10);
  }

  @Test
  void aSizeThatThePagesDoNotConfirmIsRefusedBeforeAnyAllocation() {
    byte[] bytes = plain.compress(PAGE_BYTES, /* keepsPlainBlock= */ false).getArray();
    WireWriter.INT.set(bytes, BlockPages.PLAIN_SIZE_OFFSET, Integer.MAX_VALUE);

    assertThatThrownBy(() -> readWithValidChecksum(bytes))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("2147483647 bytes were declared");
  }

  private static Block readWithValidChecksum(byte[] bytes) {
    WireWriter.INT.set(bytes, Block.CHECKSUM_OFFSET, Block.computeChecksum(bytes, 0, bytes.length));
    return Block.read(new WireReader(bytes));
  }

  private static byte[] copyBytes(WireReader reader) {
    return Arrays.copyOfRange(
        reader.getArray(), reader.getOffset(), reader.getOffset() + reader.getRemaining());
  }

  private static Block buildBlock() {
    BlockBuilder builder = new BlockBuilder(1);
    for (int index = 0; index < RECORD_COUNT; index++) {
      byte[] key = ("parcel-" + index).getBytes(UTF_8);
      WireWriter record = new WireWriter();
      RecordView.write(record, key, "scanned".repeat(index).getBytes(UTF_8), new byte[0]);
      builder.addRecord(Hashes.hashKey(key), record.getArray(), 0, record.getSize());
    }
    SpanSet sequences = new SpanSet();
    sequences.add(0, RECORD_COUNT - 1);
    return builder.buildRecordBlock(
        1000, List.of(new ProducerSummary(new ProducerId(1, 2), 0, sequences)));
  }
}
