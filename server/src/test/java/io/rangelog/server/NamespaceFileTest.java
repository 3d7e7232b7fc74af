package io.rangelog.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.protocol.Tokens;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NamespaceFileTest {
  @TempDir private Path directory;

  @Test
  void nameKeepsItsNamespaceAfterItsTokenWasRemoved() throws IOException {
    new NamespaceFile(directory).addNamespaces(createTable("billing", "a"));
    new NamespaceFile(directory).addNamespaces(createTable("fraud", "b"));

    NamespaceFile file = new NamespaceFile(directory);
    file.requireSameNamespaces(createTable("billing", "a"));
    file.requireSameNamespaces(createTable("billing-2", "b"));
    assertThatThrownBy(() -> file.requireSameNamespaces(createTable("billing", "b")))
        .hasMessageContainingAll("'billing' must stay billing:", "token-namespaces");
  }

  private static TokenTable createTable(String name, String keyDigit) {
    String header = Tokens.VERSION_2_HEADER_PREFIX + keyDigit.repeat(64);
    return TokenTable.parse(
        "%s\n%s sha256:%s produce=* namespace=%s"
            .formatted(
                header, name, "0".repeat(64), TokenTable.parse(header).deriveNamespace(name)));
  }
}
