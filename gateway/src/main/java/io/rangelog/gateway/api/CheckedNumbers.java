package io.rangelog.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.zip.CRC32;

/**
 * The text of a number that a caller must pass back unchanged, because an invented one would move a
 * counter of the cluster. Its checksum detects mistakes, and is no secret.
 */
final class CheckedNumbers {
  private CheckedNumbers() {}

  /** {@code scope} names the counter. */
  static String formatNumber(String scope, long number) {
    CRC32 checksum = new CRC32();
    checksum.update((scope + ":" + number).getBytes(UTF_8));
    return number + "-" + HexFormat.of().toHexDigits((int) checksum.getValue());
  }

  /** {@code name} is that of the parameter or field. */
  static long parseNumber(String scope, String name, String text) {
    if (text.matches("[0-9]{1,19}-[0-9a-f]{8}")) {
      long number = Long.parseUnsignedLong(text, 0, text.indexOf('-'), 10);
      if (formatNumber(scope, number).equals(text)) {
        return number;
      }
    }
    throw new IllegalArgumentException(
        "%s must be copied from an earlier response, but is '%.40s'".formatted(name, text));
  }
}
