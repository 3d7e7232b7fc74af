package io.rangelog.runtime.file;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the small text files that users write. */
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
}
