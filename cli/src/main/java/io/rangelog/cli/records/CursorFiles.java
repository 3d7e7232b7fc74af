package io.rangelog.cli.records;

import io.rangelog.client.Cursor;
import io.rangelog.client.RangelogException;
import io.rangelog.runtime.file.TextFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Reads and writes files that hold the text of one cursor. */
final class CursorFiles {
  private CursorFiles() {}

  static Cursor readCursor(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException("cursor file " + file + " is a directory");
    }
    try {
      return Cursor.parse(TextFiles.readText(file, "cursor file " + file));
    } catch (RangelogException e) {
      String detail = String.valueOf(e.getMessage()).replace(e.getCode() + ": ", "");
      throw new RangelogException(e.getCode(), file + ": " + detail, e);
    }
  }

  /** After a crash at any point, the file holds either its previous cursor or the new one. */
  static void writeCursor(Path file, Cursor cursor) throws IOException {
    Path target = resolveLinks(file);
    Path temporaryFile =
        target.resolveSibling(target.getFileName() + "." + ProcessHandle.current().pid() + ".tmp");
    try {
      try (FileOutputStream output = new FileOutputStream(temporaryFile.toFile())) {
        output.write((cursor.encode() + "\n").getBytes(StandardCharsets.UTF_8));
        output.getFD().sync();
      }
      Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
      try (FileChannel directory = FileChannel.open(target.resolveSibling("."))) {
        directory.force(true);
      }
    } catch (IOException e) {
      Files.deleteIfExists(temporaryFile);
      throw new IOException("cannot write cursor file " + file + ": " + e.getMessage(), e);
    }
  }

  /** Renaming onto a symbolic link would replace the link instead of its target. */
  private static Path resolveLinks(Path file) throws IOException {
    if (!Files.notExists(file)) {
      return file.toRealPath();
    }
    return Files.isSymbolicLink(file)
        ? resolveLinks(file.resolveSibling(Files.readSymbolicLink(file)))
        : file.toAbsolutePath();
  }
}
