package io.rangelog.runtime.file;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.READ;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ChannelFileTest {
  private static final int ALIGNMENT_BYTES = 4096;

  @TempDir private Path directory;

  @Test
  void directReadOfAGrowingFileDoesNotContinueAtAnUnalignedOffset() throws IOException {
    Path path = Files.write(directory.resolve("data"), new byte[100]);
    List<Integer> requestSizes = new ArrayList<>();
    ReadLimiter appendingLimiter =
        new ReadLimiter() {
          @Override
          int runRead(int sizeBytes, Read read) throws IOException {
            requestSizes.add(sizeBytes);
            int count = read.run();
            Files.write(path, new byte[100], APPEND);
            return count;
          }
        };
    ByteBuffer target = ByteBuffer.allocate(ALIGNMENT_BYTES);

    try (ChannelFile file =
        new ChannelFile(
            path,
            FileChannel.open(path, READ),
            ALIGNMENT_BYTES,
            sizeBytes -> {},
            appendingLimiter,
            ChannelFile::closeChannel)) {
      file.read(target, 0);
    }

    assertThat(requestSizes).containsExactly(ALIGNMENT_BYTES);
    assertThat(target.position()).isEqualTo(100);
  }

  @Test
  void writeErrorIsNoFullDiskAlthoughTheFreeSpaceCannotBeMeasured() {
    Path path = directory.resolve("missing/data");
    assertThat(path.getParent().toFile().getUsableSpace()).isZero();
    IOException failure = new IOException("Input/output error");

    assertThat(ChannelFile.classifyFailure(path, failure)).isSameAs(failure);
  }
}
