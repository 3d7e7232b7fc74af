package io.rangelog.storage.engine;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

final class FrameVersionTest {
  private static final int VERSION_OFFSET = 8;
  private static final int CHECKSUM_OFFSET = 44;

  @Test
  void frameOfAnUnknownVersionStopsTheStart() throws IOException {
    StorageFixture fixture = new StorageFixture(1);
    fixture.restart();
    fixture.writeStream(1, 1, 10);
    fixture.disk.crashProcess();
    Disk disk = fixture.disk.mount(fixture.dataLoop, fixture.fatalErrors::add);
    try (DiskFile file = disk.open("wal-0", Disk.OpenMode.EXISTING)) {
      ByteBuffer header =
          ByteBuffer.allocate(CHECKSUM_OFFSET + Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      file.read(header, 0);
      header.putShort(VERSION_OFFSET, (short) 2);
      CRC32C checksum = new CRC32C();
      checksum.update(header.array(), 0, CHECKSUM_OFFSET);
      file.write(header.putInt(CHECKSUM_OFFSET, (int) checksum.getValue()).clear(), 0);
    }

    assertThatThrownBy(fixture::restart).hasMessageContaining("has format version 2");
  }
}
