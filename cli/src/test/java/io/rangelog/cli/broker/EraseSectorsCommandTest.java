package io.rangelog.cli.broker;

import static io.rangelog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.file.FileDisk;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EraseSectorsCommandTest {
  private static final String FILE_NAME = "stream-0000000000000001-2.data";

  @Test
  void erasesOnlyTheUnreadableSectorAndMarksTheGap() throws IOException {
    Scheduler scheduler = new Scheduler(1);
    SimulatedDisk device = new SimulatedDisk(scheduler.splitRandom());
    Disk disk = device.mount(scheduler.createProcess("host").createLoop("loop"), Assertions::fail);
    int sectorBytes = disk.getAlignmentBytes();
    byte[] expected = new byte[3 * sectorBytes];
    Arrays.fill(expected, (byte) 1);
    try (DiskFile file = disk.open(FILE_NAME, Disk.OpenMode.CREATE)) {
      file.write(ByteBuffer.wrap(expected.clone()), 0);
      disk.syncFiles(List.of(file));
      device.makeSectorUnreadable(FILE_NAME, sectorBytes);

      assertThat(EraseSectorsCommand.eraseSector(disk, FILE_NAME, 0)).contains("unchanged");
      assertThat(EraseSectorsCommand.eraseSector(disk, FILE_NAME, sectorBytes + 1L))
          .contains("erased");

      byte[] actual = new byte[expected.length];
      file.read(ByteBuffer.wrap(actual), 0);
      Arrays.fill(expected, sectorBytes, 2 * sectorBytes, (byte) 0);
      assertThat(actual).isEqualTo(expected);
    }
    assertThat(device.listFiles()).contains(FILE_NAME.replace(".data", ".gap"));
  }

  @Test
  void changesNoReadableFileAndRefusesADirectoryInUse(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve(FILE_NAME), "blocks");
    String[] arguments = {"broker", "erase-sectors", file.toString(), "0"};

    runCommand(arguments).requireFailure("INVALID_ARGUMENT", "not a file of a data directory");
    Files.createFile(directory.resolve("manifest"));
    runCommand("broker", "erase-sectors", file.toString(), "0", "6")
        .requireFailure("INVALID_ARGUMENT", "within the 6 bytes");
    try (FileDisk _ = new FileDisk(directory, Duration.ZERO, Assertions::fail)) {
      runCommand(arguments).requireFailure("IO_ERROR", directory.toString());
    }
    runCommand(arguments).requireSuccess();

    assertThat(file).hasContent("blocks");
  }
}
