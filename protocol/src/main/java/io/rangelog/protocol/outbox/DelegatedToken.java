package io.rangelog.protocol.outbox;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lets a broker's drain act with the rights and the producer namespace of a token name.
 *
 * @param secret is known only to the broker's process, which gossips its hash
 */
public record DelegatedToken(long ownerId, String secret) {
  private static final String PREFIX = "delegated:";
  private static final Pattern PATTERN = Pattern.compile(PREFIX + "([0-9a-f]{16}):(.+)");

  /** Returns null for any other token. */
  public static @Nullable DelegatedToken parse(String token) {
    Matcher matcher = PATTERN.matcher(token);
    return matcher.matches()
        ? new DelegatedToken(HexFormat.fromHexDigitsToLong(matcher.group(1)), matcher.group(2))
        : null;
  }

  public String formatToken() {
    return PREFIX + HexFormat.of().toHexDigits(ownerId) + ":" + secret;
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return PREFIX + HexFormat.of().toHexDigits(ownerId);
  }
}
