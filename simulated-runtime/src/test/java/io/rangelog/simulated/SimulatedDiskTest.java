package io.rangelog.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class SimulatedDiskTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedDisk device = new SimulatedDisk(scheduler.splitRandom());
  private Disk disk = mountDisk();

  @Test
  void powerLossDropsTearsAndReordersUnsyncedSectors() throws IOException {
    Set<String> outcomes = new TreeSet<>();
    for (int i = 0; i < 200; i++) {
      writeDurably("aa");
      writeSectors("bb", 0).close();
      device.crashProcess();
      assertThat(remountAndRead()).isEqualTo("bb");
      device.losePower();
      outcomes.add(remountAndRead());
    }
    assertThat(outcomes).containsExactly("aa", "ab", "ba", "bb");
  }

  @Test
  void crashFallsBetweenOperationsOfOneWork() throws IOException {
    Set<String> outcomes = new TreeSet<>();
    for (int i = 0; i < 500; i++) {
      writeDurably("aa");
      disk.createQueue("test")
          .submit(
              () -> {
                disk.syncFiles(List.of(writeSectors("b", 0)));
                writeSectors("b", 1).close();
              },
              () -> {});
      scheduler.runFor(i * 1000L);
      device.losePower();
      outcomes.add(remountAndRead());
    }
    assertThat(outcomes).containsExactly("aa", "ba", "bb");
  }

  @Test
  void syncedFileNeedsDirectorySync() throws IOException {
    Set<Integer> fileCounts = new TreeSet<>();
    for (int i = 0; i < 50; i++) {
      device.wipe();
      disk = mountDisk();
      disk.syncFiles(List.of(writeSectors("a", 0)));
      device.losePower();
      fileCounts.add(device.listFiles().size());
    }
    assertThat(fileCounts).containsExactly(0, 1);
  }

  @Test
  void snapshotRestoresEarlierState() throws IOException {
    writeDurably("aa");
    SimulatedDisk.Snapshot snapshot = device.takeSnapshot();
    writeDurably("bb");
    device.loadSnapshot(snapshot);
    assertThat(remountAndRead()).isEqualTo("aa");
  }

  private Disk mountDisk() {
    return device.mount(
        scheduler.createProcess("host").createLoop("disk"),
        failure -> {
          throw new AssertionError(failure);
        });
  }

  private void writeDurably(String sectors) throws IOException {
    disk.syncFiles(List.of(writeSectors(sectors, 0)));
    disk.syncDirectory();
  }

  /** Fills one sector with each character of {@code sectors}. */
  private DiskFile writeSectors(String sectors, int firstSectorIndex) throws IOException {
    StringBuilder text = new StringBuilder();
    sectors
        .chars()
        .forEach(c -> text.append(Character.toString(c).repeat(disk.getAlignmentBytes())));
    DiskFile file = disk.open("file", Disk.OpenMode.CREATE);
    file.write(
        StandardCharsets.US_ASCII.encode(text.toString()),
        (long) firstSectorIndex * disk.getAlignmentBytes());
    return file;
  }

  private String remountAndRead() throws IOException {
    disk = mountDisk();
    ByteBuffer bytes = ByteBuffer.allocate(2 * disk.getAlignmentBytes());
    disk.open("file", Disk.OpenMode.EXISTING).read(bytes, 0);
    return "" + (char) bytes.get(0) + (char) bytes.get(disk.getAlignmentBytes());
  }
}
