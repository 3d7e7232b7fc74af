package io.rangelog.server;

import static io.rangelog.server.TestTokens.formatFile;
import static io.rangelog.server.TestTokens.formatIsolatedLine;
import static io.rangelog.server.TestTokens.formatLine;
import static io.rangelog.server.TestTokens.listGrants;
import static io.rangelog.server.TestTokens.parseLines;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.protocol.Tokens;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenLoaderTest {
  private static final String OPS_LINE = formatLine("ops", "consume=* cluster-admin");
  private static final String LEAKED_LINE = formatLine("scanner", "produce=*");

  @TempDir private Path directory;
  private TokenTable tokens = parseLines(OPS_LINE, LEAKED_LINE);
  private TokenLoader loader;

  @BeforeEach
  void createLoader() throws IOException {
    NamespaceFile namespaces = new NamespaceFile(directory);
    namespaces.addNamespaces(tokens);
    loader =
        new TokenLoader(directory.resolve("tokens"), namespaces, tokens, table -> tokens = table);
  }

  @Test
  void leakedTokenIsRevokedAlthoughItsReplacementHasAnotherNamespace() throws IOException {
    String replacement =
        formatIsolatedLine("scanner", "produce=*")
            .replace(Tokens.hashToken("scanner"), Tokens.hashToken("new"));

    assertThat(loadRefusedText(formatFile(OPS_LINE, replacement)))
        .containsExactly("ops consume=* cluster-admin");
  }

  @Test
  void invalidFileEditsAndRevokesTokensButAddsNone() throws IOException {
    String text =
        formatFile(
            formatLine("ops", "consume=a"),
            "# " + LEAKED_LINE,
            formatLine("new", "consume=*"),
            "invalid line\n");

    assertThat(loadRefusedText(text)).containsExactly("ops consume=a");
  }

  @Test
  void invalidLineOrFileKeepsItsTokens() throws IOException {
    List<String> expected = listGrants(tokens);

    for (String text :
        List.of(
            "",
            formatFile("invalid line"),
            OPS_LINE + "\n" + LEAKED_LINE,
            formatFile(formatLine("ops", "consmue=*"), LEAKED_LINE),
            formatFile(formatLine("ops", "produce=*"), LEAKED_LINE, "invalid line"),
            formatFile(OPS_LINE, formatIsolatedLine("scanner", "produce=*")))) {
      assertThat(loadRefusedText(text)).as(text).isEqualTo(expected);
    }
  }

  @Test
  void truncatedOrForeignOrWrappedFileRevokesNothing() throws IOException {
    List<String> expected = listGrants(tokens);

    for (String text :
        List.of(
            formatFile(OPS_LINE.substring(0, 30)),
            formatFile(formatIsolatedLine("other", "produce=*") + "\n").replace("=aaaa", "=bbbb"),
            formatFile(OPS_LINE.replace(" cluster-admin", "\ncluster-admin"), LEAKED_LINE),
            formatFile(OPS_LINE.replace("sha256:", "sha256:x"), LEAKED_LINE))) {
      assertThat(loadRefusedText(text)).as(text).isEqualTo(expected);
    }
  }

  @Test
  void refusedFileWidensNoGrant() {
    TokenTable table =
        parseLines(formatLine("alerts", "consume=a groups=alerts consume-rate=100000"));

    for (String fields :
        List.of(
            "consume=a consume-rate=100000",
            "consume=a groups=alerts",
            "consume=a,b groups=alerts consume-rate=100000",
            "consume=a cluster-admin groups=alerts consume-rate=100000")) {
      String text = formatFile(formatLine("alerts", fields), OPS_LINE, "invalid line\n");
      assertThat(listGrants(table.applyRevocations(text))).as(fields).isEqualTo(listGrants(table));
    }
  }

  @Test
  void commentInAnotherEncodingCancelsNoRevocation() throws IOException {
    assertThat(loadRefusedText(formatFile(OPS_LINE, "# gel\u00f6scht\n")))
        .containsExactly("ops consume=* cluster-admin");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "x-UTF-16LE-BOM"})
  void fileInUtf16RevokesTokens(String charsetName) throws IOException {
    Files.writeString(
        directory.resolve("tokens"), formatFile(OPS_LINE + "\r\n"), Charset.forName(charsetName));

    assertThatIllegalArgumentException().isThrownBy(loader::loadFiles);
    assertThat(listGrants(tokens)).containsExactly("ops consume=* cluster-admin");
  }

  @Test
  void invalidLineOfASuccessorProtectsNeitherItsNameNorThePreviousLine() throws IOException {
    String successor =
        formatLine("scanner", "prodcue=*\n")
            .replace(Tokens.hashToken("scanner"), Tokens.hashToken("new"));

    assertThat(loadRefusedText(formatFile(formatLine("ops", "consume=*"), successor)))
        .containsExactly("ops consume=*");
  }

  @Test
  void noteWithoutACommentSignProtectsNoToken() throws IOException {
    assertThat(loadRefusedText(formatFile(formatLine("ops", "consume=*"), "scanner was revoked\n")))
        .containsExactly("ops consume=*");
  }

  @Test
  void noteWithAnEqualsSignProtectsNoToken() throws IOException {
    String note = "scanner removed, ticket=12\n";

    assertThat(loadRefusedText(formatFile(formatLine("ops", "consume=*"), note)))
        .containsExactly("ops consume=*");
  }

  @Test
  void fileThatIsCutAnywhereInsideALineWithANamespaceRevokesNothing() {
    String line = formatIsolatedLine("alerts", "produce=parcels,orders");
    TokenTable table = parseLines(line, OPS_LINE);

    for (int length = 1; length < line.length(); length++) {
      String text = formatFile(line.substring(0, length));
      assertThat(listGrants(table.applyRevocations(text))).as(text).isEqualTo(listGrants(table));
    }
  }

  @Test
  void hashInTwoLinesKeepsOnlyTheRightsOfBoth() throws IOException {
    assertThat(loadRefusedText(formatFile(formatLine("ops", "consume=a"), OPS_LINE + "\n")))
        .containsExactly("ops consume=a");
  }

  @Test
  void editedLineKeepsOnlyTheRightsOfBothVersions() {
    TokenTable table = parseLines(formatLine("alerts", "produce=a consume=b-*,c,d groups=e*"));
    String edited = formatLine("alerts", "consume=b-eu,c* admin=* groups=e1,f consume-rate=100000");

    assertThat(listGrants(table.applyRevocations(formatFile(edited, OPS_LINE, "invalid line\n"))))
        .containsExactly("alerts consume=b-eu,c groups=e1");
  }

  private List<String> loadRefusedText(String text) throws IOException {
    Files.writeString(directory.resolve("tokens"), text, StandardCharsets.ISO_8859_1);
    assertThatIllegalArgumentException().isThrownBy(loader::loadFiles);
    return listGrants(tokens);
  }
}
