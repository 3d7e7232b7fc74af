package io.rangelog.localcluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;

/** Evicts single files from the page cache, which needs no privileges. Requires GNU dd. */
public final class PageCache {
  private PageCache() {}

  /** Writes back and evicts every file under {@code directory}. Files may come and go meanwhile. */
  public static void evictDirectory(Path directory) throws IOException, InterruptedException {
    // The JDK has no posix_fadvise. This dd copies nothing, and changes no file.
    String evictFiles =
        """
        for file; do
          { sync -d "$file" && dd if="$file" iflag=nocache count=0 status=none; } ||
            [ ! -e "$file" ] || exit 1
        done
        """;
    int exitCode =
        new ProcessBuilder(
                "find",
                directory.toString(),
                "-ignore_readdir_race",
                "-type",
                "f",
                "-exec",
                "sh",
                "-c",
                evictFiles,
                "sh",
                "{}",
                "+")
            .redirectError(Redirect.INHERIT)
            .start()
            .waitFor();
    if (exitCode != 0) {
      throw new IOException("evicting the files in " + directory + " failed with code " + exitCode);
    }
  }
}
