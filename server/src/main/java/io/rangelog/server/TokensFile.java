package io.rangelog.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.runtime.file.TextFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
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

  /**
   * Appends {@code comments} and {@code line} durably, and keeps the file's inode, which a
   * container may have mounted. The line is a comment until it is complete, so no failure leaves a
   * partial token.
   *
   * @param expectedText the file's text, unless a command without the lock file has changed it
   * @return the file's previous size, for {@link #truncateFile}
   */
  public static long appendLine(Path file, String expectedText, String comments, String line)
      throws IOException {
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rwd");
        FileLock _ = output.getChannel().lock()) {
      long sizeBytes = output.length();
      byte[] bytes = new byte[Math.toIntExact(sizeBytes)];
      output.readFully(bytes);
      if (!new String(bytes, UTF_8).endsWith(expectedText)) {
        throw new IOException("another process has changed it; repeat the command");
      }
      try {
        output.write((comments + "#" + line.substring(1) + "\n").getBytes(UTF_8));
        output.seek(sizeBytes + comments.getBytes(UTF_8).length);
        output.write(line.charAt(0));
      } catch (IOException e) {
        output.setLength(sizeBytes);
        throw e;
      }
      return sizeBytes;
    } catch (IOException e) {
      throw new IOException("cannot write tokens file " + file + ": " + e.getMessage(), e);
    }
  }

  public static void truncateFile(Path file, long sizeBytes) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(sizeBytes).force(true);
    }
  }

  /**
   * Excludes other commands that change the file, until the result is closed. In a read-only
   * directory, only {@link #appendLine} can change the file, and it has its own lock.
   */
  public static Closeable lockFile(Path file) throws IOException {
    Path target = Files.exists(file) ? file.toRealPath() : file;
    Path lockFile = target.resolveSibling("." + target.getFileName() + ".lock");
    if (Files.exists(target) && !Files.isWritable(target.getParent())) {
      return () -> {};
    }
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
