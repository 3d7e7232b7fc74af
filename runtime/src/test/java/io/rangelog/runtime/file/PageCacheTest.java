package io.rangelog.runtime.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
final class PageCacheTest {
  private static final int SIZE_BYTES = 1 << 20;

  @Test
  void cleanPagesLeaveTheCache(@TempDir Path directory) throws IOException {
    assumeTrue(!Files.getFileStore(directory).type().equals("tmpfs"), "a tmpfs has no device");
    Path path = directory.resolve("wal-0");
    try (FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE)) {
      channel.write(ByteBuffer.allocate(SIZE_BYTES));
      channel.force(true);
      MappedByteBuffer mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, SIZE_BYTES);

      PageCache.dropCleanPages(List.of(directory.resolve("missing"), path));

      assertThat(mapping.isLoaded()).isFalse();
    }
  }
}
