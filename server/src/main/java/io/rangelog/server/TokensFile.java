package io.rangelog.server;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.runtime.file.TextFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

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

  /** Replaces the file atomically. Only the owner can read a new one. */
  public static void replaceText(Path file, String text) throws IOException {
    try {
      TextFiles.replaceText(
          file,
          text,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    } catch (IOException e) {
      throw new IOException("cannot write tokens file " + file + ": " + e.getMessage(), e);
    }
  }

  /** Excludes other commands that change the file, until the result is closed. */
  public static FileChannel lockFile(Path file) throws IOException {
    Path target = Files.exists(file) ? file.toRealPath() : file;
    Path lockFile = target.resolveSibling("." + target.getFileName() + ".lock");
    boolean isNew = !Files.exists(lockFile);
    FileChannel channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      channel.lock();
      // A command of root must not lock the file's owner out.
      if (isNew && Files.exists(target) && Files.getOwner(lockFile).getName().equals("root")) {
        Files.setOwner(lockFile, Files.getOwner(target));
      }
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }
}
