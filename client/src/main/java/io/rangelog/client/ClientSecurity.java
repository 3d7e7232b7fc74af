package io.rangelog.client;

import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a client verifies brokers and identifies itself. A CA file or a token requires TLS, so a
 * token is never sent in plaintext.
 *
 * @param tls whether connections use TLS, with host name verification
 * @param caFile the trusted certificates in PEM format, or null for those of the JDK
 * @param token the secret that brokers look up in their tokens file, or empty for none. Surrounding
 *     whitespace, such as the newline of a file, is removed.
 */
public record ClientSecurity(boolean tls, @Nullable Path caFile, String token) {
  private static final Pattern TOKEN = Pattern.compile("\\p{Graph}{0,1024}");

  public static final ClientSecurity PLAINTEXT = new ClientSecurity(false, null, "");

  public ClientSecurity {
    token = token.strip();
    if (!TOKEN.matcher(token).matches()) {
      throw new IllegalArgumentException(
          "token must have at most 1024 printable ASCII characters, and no spaces");
    }
    if (!tls && (caFile != null || !token.isEmpty())) {
      throw new IllegalArgumentException("caFile and token require tls");
    }
  }

  /** Returns TLS that trusts the certificates in {@code caFile}, or those of the JDK if null. */
  public static ClientSecurity createTls(@Nullable Path caFile) {
    return new ClientSecurity(true, caFile, "");
  }

  public ClientSecurity withToken(String newToken) {
    return new ClientSecurity(tls, caFile, newToken);
  }

  /** Omits the token, because configurations get logged. */
  @Override
  public String toString() {
    return "ClientSecurity[tls=" + tls + ", caFile=" + caFile + "]";
  }
}
