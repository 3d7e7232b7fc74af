package io.rangelog.cli.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A tmpfs in the mount namespace of a child process, which ends with this object. It needs no root,
 * but it needs unprivileged user namespaces.
 */
final class SmallFileSystem implements AutoCloseable {
  private static final String SCRIPT =
      "mount -t tmpfs -o size=$1 none \"$0\" && echo mounted && read line";

  private final Process process;
  private final Path root;

  SmallFileSystem(Path mountPoint, long sizeBytes) throws IOException {
    String path = Files.createDirectories(mountPoint).toRealPath().toString();
    process =
        new ProcessBuilder(
                "unshare",
                "--map-root-user",
                "--mount",
                "sh",
                "-c",
                SCRIPT,
                path,
                Long.toString(sizeBytes))
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader(UTF_8).readLine();
    assertThat(output).as("output of mounting a tmpfs in a user namespace").isEqualTo("mounted");
    root = Path.of("/proc/" + process.pid() + "/root" + path);
  }

  Path getRoot() {
    return root;
  }

  /** Takes all free space, as another program could. */
  void fillSpace() throws IOException {
    try (OutputStream output = Files.newOutputStream(root.resolve("filler"))) {
      while (true) {
        output.write(new byte[1 << 20]);
      }
    } catch (IOException e) {
      if (!String.valueOf(e.getMessage()).contains("No space left")) {
        throw e;
      }
    }
  }

  @Override
  public void close() {
    process.destroy();
  }
}
