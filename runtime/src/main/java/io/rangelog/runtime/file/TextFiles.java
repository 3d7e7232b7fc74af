package io.rangelog.runtime.file;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;

/** Reads and replaces the small text files that users edit. */
public final class TextFiles {
  private static final int MAX_FILE_BYTES = 16 << 20;

  private TextFiles() {}

  /**
   * Returns the text of a UTF-8 file, without its byte order mark.
   *
   * @param description names the file in messages, such as "tokens file /etc/rangelog/tokens"
   * @throws IllegalArgumentException if it is a directory, is too large or has another encoding
   */
  public static String readText(Path file, String description) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(description + " is a directory");
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new IllegalArgumentException(
            description + " exceeds the limit of " + MAX_FILE_BYTES + " bytes");
      }
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return text.replaceFirst("^\ufeff", "");
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(description + " is not UTF-8 text: save it as UTF-8", e);
    }
  }

  /**
   * Replaces or creates {@code file} atomically and durably. An existing file keeps its owner and
   * permissions, and a new one gets {@code attributes}. The caller excludes concurrent calls.
   */
  public static void replaceText(Path file, String text, FileAttribute<?>... attributes)
      throws IOException {
    boolean exists = Files.exists(file);
    Path target = exists ? file.toRealPath() : file.toAbsolutePath();
    Path temporaryFile = target.resolveSibling(target.getFileName() + ".tmp");
    Files.deleteIfExists(temporaryFile);
    try {
      if (exists) {
        Files.copy(target, temporaryFile, StandardCopyOption.COPY_ATTRIBUTES);
      } else {
        Files.createFile(temporaryFile, attributes);
      }
      Files.writeString(
          temporaryFile, text, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
      Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    try (FileChannel directory = FileChannel.open(target.resolveSibling("."))) {
      directory.force(true);
    }
  }
}
