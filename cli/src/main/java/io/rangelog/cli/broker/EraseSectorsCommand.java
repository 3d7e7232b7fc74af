package io.rangelog.cli.broker;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.file.FileDisk;
import io.rangelog.storage.engine.UnreadableRange;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "erase-sectors",
    description =
        "Overwrites unreadable sectors of a stopped broker's file with zeros, so that it can start."
            + " This gives up their data. A readable sector is left unchanged.")
final class EraseSectorsCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec command;

  @Parameters(index = "0", paramLabel = "FILE", description = "A file in the data directory.")
  private Path file = Path.of("");

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "OFFSET",
      description = "The byte offsets that the broker has logged.")
  private List<Long> offsets = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    long sizeBytes = Files.size(file);
    if (!Files.isRegularFile(file) || !Files.exists(file.resolveSibling("manifest"))) {
      throw new IllegalArgumentException(file + " is not a file of a data directory");
    }
    if (offsets.stream().anyMatch(offset -> offset < 0 || offset >= sizeBytes)) {
      throw new IllegalArgumentException(
          "the offsets %s must lie within the %d bytes of %s".formatted(offsets, sizeBytes, file));
    }
    PrintWriter log = Objects.requireNonNull(command).commandLine().getErr();
    // The disk locks the directory, so this fails while a broker runs on it.
    try (FileDisk disk = new FileDisk(file.resolveSibling(""), Duration.ZERO, log::println)) {
      for (long offset : offsets) {
        log.println(eraseSector(disk, file.getFileName().toString(), offset));
      }
    }
    return 0;
  }

  /** Returns a description of the result. */
  static String eraseSector(Disk disk, String fileName, long offset) throws IOException {
    boolean isErased = !new UnreadableRange(disk, fileName, offset, 1).eraseSectors().isEmpty();
    return "The sector at offset %d is %s."
        .formatted(offset, isErased ? "erased" : "readable, and is unchanged");
  }
}
