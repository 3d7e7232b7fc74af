package io.rangelog.cli.common;

import io.rangelog.client.ClientSecurity;
import io.rangelog.runtime.file.TextFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import picocli.CommandLine.Option;

/** A client's TLS and token options. No option takes the token, since arguments are public. */
public final class ClientSecurityOptions {
  @Option(
      names = "--tls",
      description = "Use TLS, which a CA file or a token implies (default: RANGELOG_TLS=true).")
  private boolean tls;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      description = "PEM certificates to trust instead of the JDK's (default: RANGELOG_TLS_CA).")
  private String caFile = getVariable("RANGELOG_TLS_CA");

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Holds the token (default: RANGELOG_TOKEN_FILE, else RANGELOG_TOKEN).")
  private String tokenFile = getVariable("RANGELOG_TOKEN_FILE");

  public ClientSecurity createSecurity() {
    String token = (tokenFile.isEmpty() ? getVariable("RANGELOG_TOKEN") : readTokenFile()).strip();
    return new ClientSecurity(
        tls
            || Boolean.parseBoolean(getVariable("RANGELOG_TLS"))
            || !caFile.isEmpty()
            || !token.isEmpty(),
        caFile.isEmpty() ? null : Path.of(caFile),
        token);
  }

  private String readTokenFile() {
    try {
      return TextFiles.readText(Path.of(tokenFile), "token file " + tokenFile);
    } catch (IOException e) {
      // The message omits the path, which could be a token that was passed by mistake.
      throw new UncheckedIOException(
          "cannot read the token file: " + e.getClass().getSimpleName(), e);
    }
  }

  private static String getVariable(String name) {
    return Objects.requireNonNullElse(System.getenv(name), "");
  }
}
