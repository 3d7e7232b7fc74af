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
    TokenTable table = TokenTable.parse("\ufeff# Tokens\r\nversion 1\r\n\r\n" + line + " # 2026");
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
        "a HASH|b HASH; line 3: an earlier line",
      },
      quoteCharacter = '"')
  void namesTheInvalidLineWithoutQuotingIt(String lines, String expectedMessage) {
    String text = "version 1\n" + lines.replace("HASH", HASH).replace('|', '\n');
    assertThatThrownBy(() -> TokenTable.parse(text))
        .hasMessageStartingWith(expectedMessage)
        .hasMessageNotContaining("rl_secret");
  }

  @Test
  void rejectsAnEmptyFileAndAnotherVersion() {
    assertThatThrownBy(() -> TokenTable.parse("")).hasMessageContaining("'version 1'");
    assertThatThrownBy(() -> TokenTable.parse("version 2\n")).hasMessageContaining("'version 1'");
  }
}
