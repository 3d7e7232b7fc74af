package io.rangelog.protocol;

import io.rangelog.protocol.proto.TopicSettings.Compression;
import java.util.Locale;

/** The text form of a topic's compression setting, in commands and in JSON. */
public final class CompressionNames {
  private CompressionNames() {}

  public static Compression parseName(String name) {
    return switch (name) {
      case "zstd" -> Compression.ZSTD;
      case "none" -> Compression.NONE;
      default ->
          throw new IllegalArgumentException(
              "compression must be zstd or none, but is '" + name + "'");
    };
  }

  public static String formatName(Compression compression) {
    return compression.name().toLowerCase(Locale.ROOT);
  }
}
