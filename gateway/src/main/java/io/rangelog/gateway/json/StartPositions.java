package io.rangelog.gateway.json;

import io.rangelog.client.StartPosition;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;

/** The text form of a start position. */
public final class StartPositions {
  private StartPositions() {}

  /** {@code name} is the option or parameter that an error message names. */
  public static StartPosition parseStartPosition(String name, String text) {
    try {
      return switch (text) {
        case "earliest" -> StartPosition.earliest();
        case "latest" -> StartPosition.latest();
        default -> StartPosition.at(OffsetDateTime.parse(text).toInstant());
      };
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          name
              + " must be earliest, latest or a time with a zone offset, such as"
              + " 2026-01-31T12:00:00Z, but is '"
              + text
              + "'",
          e);
    }
  }
}
