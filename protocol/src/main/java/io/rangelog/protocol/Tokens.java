package io.rangelog.protocol;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** The text of a client token, and the hash under which brokers store it. */
public final class Tokens {
  /** The first line of a tokens file that every release reads. */
  public static final String VERSION_1_HEADER = "version 1";

  /**
   * Precedes the hexadecimal key of the producer namespaces, in the first line of a tokens file.
   */
  public static final String VERSION_2_HEADER_PREFIX = "version 2 namespace-key=";

  private static final int RANDOM_BYTE_COUNT = 32;

  private Tokens() {}

  /** Returns a new token. {@code random} must be cryptographically strong. */
  public static String createToken(RandomGenerator random) {
    return "rl_" + Base64.getUrlEncoder().withoutPadding().encodeToString(drawBytes(random));
  }

  /**
   * Returns the first line of a new tokens file. {@code random} must be cryptographically strong.
   */
  public static String createFileHeader(RandomGenerator random) {
    return VERSION_2_HEADER_PREFIX + HexFormat.of().formatHex(drawBytes(random));
  }

  private static byte[] drawBytes(RandomGenerator random) {
    byte[] bytes = new byte[RANDOM_BYTE_COUNT];
    random.nextBytes(bytes);
    return bytes;
  }

  /** A token has 256 random bits, so a salt or a slow hash would add nothing. */
  public static String hashToken(String token) {
    try {
      byte[] digest =
          MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8));
      return "sha256:" + HexFormat.of().formatHex(digest);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no SHA-256", e);
    }
  }
}
