package io.rangelog.runtime.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.runtime.Disk.OpenMode;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.runtime.DiskQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class FileDiskTest {
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  @TempDir private Path parentDirectory;
  private FileDisk disk;

  @BeforeEach
  void openDisk() throws IOException {
    disk =
        new FileDisk(parentDirectory.resolve("broker/data"), Duration.ZERO, fatalError::complete);
  }

  @AfterEach
  void closeDisk() throws IOException {
    disk.close();
  }

  @Test
  void directoryIsLockedUntilClose() throws IOException {
    assertThatThrownBy(this::openDisk).hasMessageContaining("in use by another broker");
    disk.close();
    openDisk();
    assertThat(disk.listFiles()).isEmpty();
  }

  @Test
  void largeBuffersAreZeroedDisjointAndUsableForDirectIo() throws IOException {
    ByteBuffer source = disk.allocateBuffer(1 << 20).put(5000, (byte) 7);
    ByteBuffer target = disk.allocateBuffer(1 << 20);
    assertThat(target).isEqualTo(ByteBuffer.allocate(1 << 20));
    try (DiskFile file = disk.open("data", OpenMode.CREATE_DIRECT)) {
      file.write(source, 0);
    }
    try (DiskFile file = disk.open("data", OpenMode.EXISTING_DIRECT)) {
      file.read(target, 0);
    }
    assertThat(target.flip()).isEqualTo(source.flip());
    assertThatThrownBy(() -> disk.open("missing", OpenMode.EXISTING_DIRECT))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void largeFileLosesItsNameAtOnceAndItsSpaceLater() throws IOException {
    try (DiskFile deleted = disk.open("data", OpenMode.CREATE)) {
      deleted.write(ByteBuffer.allocate(1), 30 << 20);
      disk.delete("data");
      assertThat(disk.listFiles()).isEmpty();
      try (DiskFile successor = disk.open("data", OpenMode.CREATE)) {
        successor.write(ByteBuffer.allocate(1), 0);
        while (deleted.getSizeBytes() > 0) {
          Thread.onSpinWait();
        }
        assertThat(successor.getSizeBytes()).isEqualTo(1);
      }
    }
  }

  @Test
  void deletionLeavesHardLinkedCopyIntact() throws IOException {
    try (DiskFile file = disk.open("data", OpenMode.CREATE)) {
      file.write(ByteBuffer.allocate(1), 30 << 20);
    }
    Path copy = Files.createLink(parentDirectory.resolve("copy"), getPath("data"));
    try (DiskFile unshared = disk.open("unshared", OpenMode.CREATE)) {
      unshared.write(ByteBuffer.allocate(1), 30 << 20);
      disk.delete("data");
      disk.delete("unshared");
      // Space is reclaimed in the order of the deletions.
      while (unshared.getSizeBytes() > 0) {
        Thread.onSpinWait();
      }
    }
    assertThat(copy).hasSize((30 << 20) + 1);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void syncReportsErrorThatOnlyTheClosedDescriptorSees() throws IOException {
    writeFileWithFailingSync("data");
    try (DiskFile file = disk.open("data", OpenMode.EXISTING)) {
      assertThatThrownBy(() -> disk.syncFiles(List.of(file))).isInstanceOf(IOException.class);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void unsyncedFileAboveDescriptorLimitIsSyncedBeforeItsClose() throws IOException {
    disk.close();
    disk =
        new FileDisk(
            getPath(""), Duration.ZERO, /* maxUnsyncedFileCount= */ 2, fatalError::complete);
    writeFileWithFailingSync("first");
    writeFile("second");
    writeFile("second");
    disk.delete("second");
    writeFile("third");
    assertThatThrownBy(() -> writeFile("fourth")).isInstanceOf(IOException.class);
  }

  @Test
  void directReadStopsAtUnalignedEndOfFile() throws IOException {
    try (DiskFile buffered = disk.open("first", OpenMode.CREATE);
        DiskFile direct = disk.open("first", OpenMode.CREATE_DIRECT)) {
      direct.write(disk.allocateBuffer(4096).put(0, (byte) 1), 0);
      buffered.write(ByteBuffer.wrap(new byte[] {2}), 4096);
      disk.syncFiles(List.of(buffered, direct));
      ByteBuffer target = disk.allocateBuffer(16_384);
      direct.read(target, 0);
      assertThat(target.position()).isEqualTo(4097);
      assertThat(new byte[] {target.get(0), target.get(4096)}).containsExactly(1, 2);
    }
    disk.rename("first", "second");
    assertThat(disk.listFiles()).containsExactly("second");
    assertThatThrownBy(() -> disk.open("first", OpenMode.EXISTING))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void workRunsAgainAfterFullDisk() {
    AtomicInteger attemptCount = new AtomicInteger();
    CompletableFuture<Integer> completion = new CompletableFuture<>();
    disk.createQueue("test")
        .submit(
            () -> {
              if (attemptCount.incrementAndGet() == 1) {
                throw ChannelFile.classifyFailure(
                    parentDirectory.resolve("file"), new IOException("No space left on device"));
              }
            },
            () -> completion.complete(attemptCount.get()));
    assertThat(completion.join()).isEqualTo(2);
    assertThat(fatalError).isNotDone();
  }

  @Test
  void failureStopsAllQueues() throws IOException {
    IOException failure =
        ChannelFile.classifyFailure(
            parentDirectory.resolve("file"), new IOException("Input/output error"));
    assertThat(failure).isNotInstanceOf(DiskFullException.class);
    AtomicInteger runCount = new AtomicInteger();
    DiskQueue otherQueue = disk.createQueue("other");
    disk.createQueue("failing")
        .submit(
            () -> {
              throw failure;
            },
            runCount::incrementAndGet);
    assertThat(fatalError.join()).isSameAs(failure);
    otherQueue.submit(runCount::incrementAndGet, runCount::incrementAndGet);
    disk.close();
    assertThat(runCount).hasValue(0);
  }

  /** An fsync of /dev/null fails. A new descriptor sees no error, as after an inode's eviction. */
  private void writeFileWithFailingSync(String name) throws IOException {
    Files.createSymbolicLink(getPath(name), Path.of("/dev/null"));
    writeFile(name);
    Files.delete(getPath(name));
    Files.createFile(getPath(name));
  }

  private void writeFile(String name) throws IOException {
    try (DiskFile file = disk.open(name, OpenMode.CREATE)) {
      file.write(ByteBuffer.allocate(1), 0);
    }
  }

  private Path getPath(String name) {
    return parentDirectory.resolve("broker/data").resolve(name);
  }
}
