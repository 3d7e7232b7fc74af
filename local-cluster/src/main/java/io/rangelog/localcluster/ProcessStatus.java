package io.rangelog.localcluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Reads what Linux reports about a process in {@code /proc/<pid>}. */
final class ProcessStatus {
  private ProcessStatus() {}

  /** Returns nothing on other systems, and for a process that no longer exists. */
  static Optional<String> readField(ProcessHandle process, String name) {
    return readField(process, "status", name);
  }

  private static Optional<String> readField(ProcessHandle process, String fileName, String name) {
    Path file = Path.of("/proc", Long.toString(process.pid()), fileName);
    try {
      return Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream()
          .filter(line -> line.startsWith(name + ":"))
          .map(line -> line.substring(name.length() + 1).strip())
          .findFirst();
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** A zombie counts once its last thread has ended; in a container, nothing may ever reap it. */
  static boolean hasExited(ProcessHandle process) {
    // The parent may reap the process between any two of these reads, so isAlive comes last.
    String state = readField(process, "State").orElse("");
    return state.startsWith("X")
        || (state.startsWith("Z")
            && Integer.parseInt(readField(process, "Threads").orElse("0")) <= 1)
        || !process.isAlive();
  }

  static long readDiskReadBytes(ProcessHandle process) {
    return readField(process, "io", "read_bytes").map(Long::parseLong).orElse(0L);
  }

  static long readPeakResidentBytes(ProcessHandle process) {
    return readField(process, "VmHWM")
        .map(text -> Long.parseLong(text.replace(" kB", "")) << 10)
        .orElse(0L);
  }
}
