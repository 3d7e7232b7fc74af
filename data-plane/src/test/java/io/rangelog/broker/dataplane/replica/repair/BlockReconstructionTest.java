package io.rangelog.broker.dataplane.replica.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class BlockReconstructionTest {
  private static final int FILE_OFFSET = 100;
  private static final int SECTOR_BYTES = 512;

  private final byte[] block = createBlock();

  @Test
  void sectorThatIsIntactInOneCopyIsRestored() {
    List<byte[]> copies = List.of(zeroSector(0), zeroSector(0), zeroSector(1));

    assertThat(BlockReconstruction.reconstructBlock(copies, FILE_OFFSET)).contains(block);
  }

  @Test
  void sectorThatIsDamagedInAllCopiesYieldsNoBlock() {
    List<byte[]> copies = List.of(zeroSector(2), zeroSector(2), new byte[0]);

    assertThat(BlockReconstruction.reconstructBlock(copies, FILE_OFFSET)).isEmpty();
  }

  private byte[] zeroSector(int sectorIndex) {
    byte[] copy = Arrays.copyOf(block, block.length + 1000);
    int start = sectorIndex * SECTOR_BYTES - FILE_OFFSET;
    Arrays.fill(copy, Math.max(0, start), start + SECTOR_BYTES, (byte) 0);
    return copy;
  }

  private static byte[] createBlock() {
    byte[] record = new byte[4000];
    new SplittableRandom(1).nextBytes(record);
    BlockBuilder builder = new BlockBuilder(1);
    builder.addRecord(0, record, 0, record.length);
    Block built = builder.buildRecordBlock(1, List.of());
    return Arrays.copyOfRange(
        built.getArray(), built.getOffset(), built.getOffset() + built.getSizeBytes());
  }
}
