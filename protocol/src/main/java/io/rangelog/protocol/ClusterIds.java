package io.rangelog.protocol;

import java.util.HexFormat;

/** The text form of a cluster's ID, which is a random number that it gets when it is formed. */
public final class ClusterIds {
  /** Stands for the ID of a broker or client that knows no cluster yet. */
  public static final long NONE = 0;

  private ClusterIds() {}

  public static String formatId(long clusterId) {
    return HexFormat.of().toHexDigits(clusterId);
  }

  /** Parses the result of {@link #formatId}, or throws {@link IllegalArgumentException}. */
  public static long parseId(String text) {
    if (!text.matches("\\p{XDigit}{16}") || HexFormat.fromHexDigitsToLong(text) == NONE) {
      throw new IllegalArgumentException(
          "the cluster ID must be the 16 hexadecimal digits that 'cluster status' shows, but is '"
              + text
              + "'");
    }
    return HexFormat.fromHexDigitsToLong(text);
  }
}
