package io.rangelog.server;

import static io.rangelog.server.TestTokens.formatIsolatedLine;
import static io.rangelog.server.TestTokens.formatLine;
import static io.rangelog.server.TestTokens.listGrants;
import static io.rangelog.server.TestTokens.parseLines;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.protocol.Tokens;
import java.io.IOException;
import java.nio.file.Files;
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

  @Test
  void startLeavesOutOnlyTheTokenWhoseNamespaceHasChanged() throws IOException {
    String otherLine = formatLine("other", "produce=*");
    NamespaceFile file = new NamespaceFile(directory);
    file.selectStartTokens(parseLines(otherLine, formatLine("scanner", "produce=*")));

    TokenTable tokens =
        file.selectStartTokens(parseLines(otherLine, formatIsolatedLine("scanner", "produce=*")));

    assertThat(listGrants(tokens)).containsExactly("other produce=*");
  }

  @Test
  void restoredAnonymousProducersRefuseANamespaceUntilTheOperatorDeletesTheirLine()
      throws IOException {
    NamespaceFile restored = new NamespaceFile(directory);
    restored.selectStartTokens(parseLines(formatLine("other", "produce=*")));
    TokenTable isolated = parseLines(formatIsolatedLine("scanner", "produce=*"));

    restored.addRestoredAnonymousClients();
    assertThatThrownBy(() -> restored.requireSameNamespaces(isolated))
        .hasMessageContaining("--no-isolation");

    Path path = directory.resolve("token-namespaces");
    Files.writeString(path, Files.readString(path).replaceAll("(?m)^\\* none.*", ""));
    restored.addRestoredAnonymousClients();
    restored.requireSameNamespaces(isolated);
    assertThat(restored.hasAnonymousClients()).isFalse();
  }

  @Test
  void producersWithoutTokensGetNoNamespaceUntilTheOperatorAllowsIt() throws IOException {
    NamespaceFile file = new NamespaceFile(directory);
    file.selectStartTokens(null);
    Files.createFile(directory.resolve("manifest"));
    String sharedLine = formatLine("ops", "produce=*");
    TokenTable isolated = parseLines(sharedLine, formatIsolatedLine("scanner", "produce=*"));

    assertThatThrownBy(() -> file.selectStartTokens(isolated))
        .hasMessageContainingAll("'scanner' must stay none", "--no-isolation", "'* none'");
    file.selectStartTokens(parseLines(sharedLine, formatIsolatedLine("billing", "consume=*")));
    assertThatThrownBy(() -> file.requireSameNamespaces(isolated))
        .hasMessageContaining("'scanner' must stay none");

    Path path = directory.resolve("token-namespaces");
    Files.writeString(path, Files.readString(path).replaceAll("\\* none.*\n", ""));
    assertThat(file.selectStartTokens(isolated).getTokenCount()).isEqualTo(2);
  }

  @Test
  void directoryWithANamespaceDoesNotStartWithoutTokens() throws IOException {
    NamespaceFile file = new NamespaceFile(directory);
    file.selectStartTokens(createTable("billing", "a"));

    assertThatThrownBy(() -> file.selectStartTokens(null)).hasMessageContaining("--tokens-file");
  }

  @Test
  void startWithoutTokensIsRememberedAfterTokensWithoutNamespaces() throws IOException {
    NamespaceFile file = new NamespaceFile(directory);
    file.selectStartTokens(parseLines(formatLine("ops", "produce=*")));
    file.selectStartTokens(null);

    assertThatThrownBy(() -> file.selectStartTokens(createTable("billing", "a")))
        .hasMessageContaining("--no-isolation");
  }

  @Test
  void clusterThatAlwaysHadTokensAcceptsItsFirstProducerLater() throws IOException {
    NamespaceFile file = new NamespaceFile(directory);
    file.selectStartTokens(parseLines(formatLine("ops", "cluster-admin")));
    Files.createFile(directory.resolve("manifest"));

    assertThat(file.selectStartTokens(createTable("billing", "a")).getTokenCount()).isOne();
  }

  @Test
  void noFlippedBitRefusesTheRightNamespaceOrAllowsAnother() throws IOException {
    NamespaceFile file = new NamespaceFile(directory);
    TokenTable tokens = createTable("billing", "a");
    file.addNamespaces(tokens);
    Path path = directory.resolve("token-namespaces");
    byte[] original = Files.readAllBytes(path);

    for (int bitIndex = 0; bitIndex < original.length * Byte.SIZE; bitIndex++) {
      byte[] damaged = original.clone();
      damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      Files.write(path, damaged);

      file.requireSameNamespaces(tokens);
      assertThatThrownBy(
              () -> file.requireSameNamespaces(createTable("billing", "b")), "bit %d", bitIndex)
          .hasMessageContaining("must stay");
    }
  }

  @Test
  void readsTheFileOfThePreviousRelease() throws IOException {
    Files.writeString(directory.resolve("token-namespaces"), "billing none\n");

    assertThatThrownBy(
            () -> new NamespaceFile(directory).selectStartTokens(createTable("billing", "a")))
        .hasMessageContaining("must stay none");
  }

  private static TokenTable createTable(String name, String keyDigit) {
    String header = Tokens.VERSION_2_HEADER_PREFIX + keyDigit.repeat(64);
    return TokenTable.parse(
        "%s\n%s sha256:%s produce=* namespace=%s"
            .formatted(
                header, name, "0".repeat(64), TokenTable.parse(header).deriveNamespace(name)));
  }
}
