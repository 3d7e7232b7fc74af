package io.rangelog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Block;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Damage in every KiB also hits the check bytes of a chunk that is damaged itself. */
final class DenseErrorTest {
  private static final int KIB = 1024;

  @Test
  void flippedBitInEachKibOfTheLogIsCorrected() {
    StorageFixture fixture = new StorageFixture(1);
    fixture.restart();
    List<Block> blocks = fixture.writeStream(1, 2, 3000);
    var snapshot = fixture.disk.takeSnapshot();

    for (int firstOffset = 0; firstOffset < KIB; firstOffset += 3) {
      fixture.disk.loadSnapshot(snapshot);
      long sizeBytes = fixture.disk.getFileSizeBytes("wal-0");
      for (long offset = firstOffset; offset < sizeBytes; offset += KIB) {
        fixture.disk.flipBit("wal-0", offset * Byte.SIZE);
      }
      assertThat(fixture.restart().getDiskGeneration().isDamaged())
          .as("at %d", firstOffset)
          .isFalse();
      fixture.assertStreamEquals(1, blocks);
    }
  }

  /** Several of these entries have a chunk whose first candidate correction is wrong. */
  @Test
  void damagedByteInEachKibOfAnEntryIsCorrected() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    ByteString body = ByteString.copyFrom(TestBlocks.createBytes(300 * KIB, random));

    for (int firstOffset = 0; firstOffset < KIB; firstOffset += 16) {
      byte[] entry = EntryCodec.encodeEntry(body, 0);
      for (int offset = firstOffset; offset < entry.length; offset += KIB) {
        entry[offset] ^= (byte) random.nextInt(1, 256);
      }
      ByteBuffer buffer = ByteBuffer.wrap(entry).order(ByteOrder.LITTLE_ENDIAN);
      assertThat(EntryCodec.decodeEntry(buffer, "state", 0))
          .as("at %d", firstOffset)
          .isEqualTo(new EntryCodec.DecodedEntry(body, /* corrected= */ true));
    }
  }
}
