package io.rangelog.gateway.json;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * The text forms of the bounds that select some of a topic's records. Each name is the option or
 * parameter that an error message names.
 */
public final class Selections {
  /** Stands for bytes that the JVM or the HTTP server could not decode. */
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private Selections() {}

  /** Returns null for null {@code text}. */
  public static @Nullable Instant parseTime(String name, @Nullable String text) {
    try {
      return text == null ? null : OffsetDateTime.parse(text).toInstant();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "%s must be a time with a zone offset, such as 2026-01-31T12:00:00Z, but is '%s'"
              .formatted(name, text),
          e);
    }
  }

  /** Returns the key that at most one of {@code text} and {@code base64} gives, or null. */
  public static byte @Nullable [] parseKey(
      String textName, @Nullable String text, String base64Name, @Nullable String base64) {
    if (text != null && base64 != null) {
      throw new IllegalArgumentException(textName + " and " + base64Name + " exclude each other");
    }
    if (text != null && text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      throw new IllegalArgumentException(
          textName + " has bytes that could not be decoded as text; use " + base64Name);
    }
    if (base64 == null) {
      return text == null ? null : text.getBytes(StandardCharsets.UTF_8);
    }
    try {
      return Base64.getDecoder().decode(base64);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(base64Name + " is not Base64: " + e.getMessage(), e);
    }
  }
}
