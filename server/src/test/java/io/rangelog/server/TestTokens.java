package io.rangelog.server;

import io.rangelog.broker.security.Grant;
import io.rangelog.broker.security.GrantFormat;
import io.rangelog.broker.security.TokenTable;
import io.rangelog.protocol.Tokens;
import java.util.List;

/** Builds the lines of a tokens file, whose tokens equal their names. */
final class TestTokens {
  static final String HEADER = Tokens.VERSION_2_HEADER_PREFIX + "a".repeat(64);

  private TestTokens() {}

  static String formatLine(String name, String fields) {
    return name + " " + Tokens.hashToken(name) + " " + fields;
  }

  static String formatIsolatedLine(String name, String fields) {
    return formatLine(name, fields + " namespace=" + parseLines().deriveNamespace(name));
  }

  static String formatFile(String... lines) {
    return HEADER + "\n" + String.join("\n", lines);
  }

  static TokenTable parseLines(String... lines) {
    return TokenTable.parse(formatFile(lines));
  }

  static List<String> listGrants(TokenTable tokens) {
    return tokens.listGrants().stream().map(TestTokens::formatGrant).toList();
  }

  private static String formatGrant(Grant grant) {
    return grant.name() + " " + GrantFormat.formatFields(grant).replaceFirst(":.*", "");
  }
}
