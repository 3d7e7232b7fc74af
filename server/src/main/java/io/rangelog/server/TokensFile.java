package io.rangelog.server;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.runtime.file.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Reads and replaces a tokens file. Each error names the file. */
public final class TokensFile {
  private TokensFile() {}

  public static TokenTable readTokens(Path file) throws IOException {
    return parseText(file, readText(file));
  }

  public static String readText(Path file) throws IOException {
    return TextFiles.readText(file, "tokens file " + file);
  }

  public static TokenTable parseText(Path file, String text) {
    try {
      return TokenTable.parse(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("tokens file " + file + ": " + e.getMessage(), e);
    }
  }

  /** Replaces the file atomically, and keeps its owner and permissions. */
  public static void replaceText(Path file, String text) throws IOException {
    Path target = file.toRealPath();
    Path temporaryFile = target.resolveSibling(target.getFileName() + ".tmp");
    Files.copy(
        target,
        temporaryFile,
        StandardCopyOption.COPY_ATTRIBUTES,
        StandardCopyOption.REPLACE_EXISTING);
    Files.writeString(
        temporaryFile, text, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
    Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
  }
}
