package io.rangelog.protocol;

import java.nio.charset.StandardCharsets;

/** Encodes names, so that different names never have the same bytes. */
public final class Utf8Names {
  private Utf8Names() {}

  /** Throws {@link IllegalArgumentException} where {@link String#getBytes} would substitute '?'. */
  public static byte[] encodeName(String parameterName, String name) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(name)) {
      throw new IllegalArgumentException(
          parameterName + " '" + name + "' has an unpaired surrogate, which UTF-8 cannot encode");
    }
    return name.getBytes(StandardCharsets.UTF_8);
  }
}
