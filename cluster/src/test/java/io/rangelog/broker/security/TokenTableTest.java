package io.rangelog.broker.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.Tokens;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenTableTest {
  private static final String HASH =
      "sha256:ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

  @Test
  void matchesNamesAndPrefixesPerRight() {
    String line = "billing " + HASH + " produce=invoices consume=parcels,orders-* cluster-admin";
    TokenTable table = TokenTable.parse("# Tokens\r\nversion 1\r\n\r\n" + line + " # 2026");
    Grant grant = table.findGrant(Tokens.hashToken("abc"));

    assertThat(TokenTable.formatLine("abc", grant)).isEqualTo(line);
    assertThat(table.findGrant(Tokens.hashToken(HASH))).isNull();
    assertThat(new String[] {"parcels", "orders-", "orders-eu"})
        .allMatch(topic -> grant.allowsTopic(Right.CONSUME, topic));
    assertThat(new String[] {"parcels2", "Parcels", "orders", "x-orders-eu", "invoices", "*", ""})
        .noneMatch(topic -> grant.allowsTopic(Right.CONSUME, topic));
    assertThat(grant.allowsTopic(Right.ADMIN, "parcels")).isFalse();
    assertThat(grant.allowsAllTopics(Right.CONSUME)).isFalse();
  }

  @Test
  void drainHasTheRightsOfAllTokensOfItsNameAndOfNoOtherName() {
    String reader = "app " + Tokens.hashToken("reader") + " consume=scans\n";
    String other = "other " + Tokens.hashToken("other") + " produce=secret\n";
    TokenTable table =
        TokenTable.parse(
            "version 1\napp " + HASH + " consume=scans produce=alerts\n" + reader + other);
    String ownerKey = TokenTable.formatOwnerKey(table.findGrant(HASH).computeOwnerId());

    assertThat(table.findGrant(ownerKey).getPatterns(Right.PRODUCE)).containsExactly("alerts");
    assertThat(table.findGrant(Tokens.hashToken("reader")).canProduce()).isFalse();
    assertThat(table.applyRevocations("version 1\n" + reader).findGrant(ownerKey).canProduce())
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"routes, false", "scans, false", "outbox*, false", "'routes,scans', true"})
  void stagingTopicNeedsTheConsumeRightOnEachInput(String patterns, boolean isAllowed) {
    Grant grant =
        TokenTable.parse("version 1\napp " + HASH + " consume=" + patterns).findGrant(HASH);
    String topic = "outbox~routes~scans~fraud~0123456789abcdef";

    assertThat(grant.allowsTopic(Right.CONSUME, topic)).isEqualTo(isAllowed);
    assertThat(grant.allowsTopic(Right.PRODUCE, topic)).isEqualTo(isAllowed);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "rl_secret; line 2: field 2",
        "a rl_secret; line 2: field 2",
        "a HASH rl_secret; line 2: a right must be",
        "a HASH consume=; line 2: each consume pattern",
        "a HASH admin=*rl_secret; line 2: each admin pattern",
        "'rl_secret HASH; line 2: a token name",
        "a HASH groups=a; line 2: a tokens file of version 1",
        "a HASH namespace=a; line 2: a tokens file of version 1",
        "a HASH groups=*rl_secret; line 2: each groups pattern",
        "a HASH|b HASH; line 3: an earlier line",
      },
      quoteCharacter = '"')
  void namesTheInvalidLineWithoutQuotingIt(String lines, String expectedMessage) {
    String text = "version 1\n" + lines.replace("HASH", HASH).replace('|', '\n');
    assertThatThrownBy(() -> TokenTable.parse(text))
        .hasMessageStartingWith(expectedMessage)
        .hasMessageNotContaining("rl_secret");
  }

  /** Release 0.2.0 computed this value. A broker with another one would count as impaired. */
  @Test
  void hashOfVersion1EqualsThatOfThePreviousRelease() {
    String text =
        "version 1\nb sha256:%s consume=x,y* produce=z cluster-admin\na sha256:%s\n"
            .formatted("b".repeat(64), "a".repeat(64));

    assertThat(TokenTable.parse(text).getHash()).isEqualTo(321810654351818293L);
  }

  @Test
  void rejectsANamespaceOfAnotherKeyOrWithoutAFingerprint() {
    String header = Tokens.VERSION_2_HEADER_PREFIX + "1".repeat(64);
    String otherHeader = Tokens.VERSION_2_HEADER_PREFIX + "2".repeat(64);
    String prefix = "\na " + HASH + " namespace=";
    String line = prefix + TokenTable.parse(header).deriveNamespace("a");

    assertThat(TokenTable.parse(header + line).getTokenCount()).isEqualTo(1);
    assertThatThrownBy(() -> TokenTable.parse(otherHeader + line))
        .hasMessageContainingAll("line 2", "another namespace-key");
    assertThatThrownBy(() -> TokenTable.parse(header + prefix + "a"))
        .hasMessageContaining("fingerprint is missing");
  }

  @Test
  void rejectsAnEmptyFileAndAnotherVersion() {
    assertThatThrownBy(() -> TokenTable.parse("")).hasMessageContaining("'version 1'");
    assertThatThrownBy(() -> TokenTable.parse("version 2\n")).hasMessageContaining("'version 1'");
  }
}
