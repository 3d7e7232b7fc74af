package io.rangelog.runtime.netty;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Names this process so that an operator can find it. */
public final class ProcessNames {
  private ProcessNames() {}

  /** Returns {@code PID@HOST}. Unlike the JDK's runtime name, it needs no DNS lookup. */
  public static String readOwnName() {
    String host;
    try {
      host = Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    } catch (IOException e) {
      host = System.getenv().getOrDefault("COMPUTERNAME", "unknown");
    }
    return ProcessHandle.current().pid() + "@" + host;
  }
}
