package io.rangelog.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rangelog.broker.security.Grant;
import io.rangelog.broker.security.TokenTable;
import io.rangelog.protocol.Tokens;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class TokensFileFuzzTest {
  static Stream<byte[]> createSeeds() {
    String header = Tokens.VERSION_2_HEADER_PREFIX + "0".repeat(64);
    String line = "\na sha256:" + "1".repeat(64) + " produce=a,b* cluster-admin";
    return Stream.of(
            Tokens.VERSION_1_HEADER + line + " # comment",
            header
                + line
                + " produce-rate=100000 groups=a.* namespace="
                + TokenTable.parse(header).deriveNamespace("a"))
        .map(text -> text.getBytes(UTF_8));
  }

  @MethodSource("createSeeds")
  @FuzzTest
  void parseFile(byte[] input) {
    String text = new String(input, UTF_8);
    TokenTable table;
    try {
      table = TokenTable.parse(text);
    } catch (IllegalArgumentException e) {
      assertThat(e).hasMessageFindingMatch("^(line \\d+:|the first line) ");
      return;
    }
    for (Grant grant : table.listGrants()) {
      String rotated = text + "\n" + TokenTable.formatLine(text, grant);
      assertThat(TokenTable.parse(rotated).listGrants().getLast()).isEqualTo(grant);
    }
  }

  @MethodSource("createSeeds")
  @FuzzTest
  void applyRevocations(byte[] input) {
    TokenTable table = TokenTable.parse(new String(createSeeds().toList().getLast(), UTF_8));
    Grant original = table.listGrants().getFirst();

    assertThat(table.applyRevocations(new String(input, UTF_8)).listGrants())
        .hasSizeLessThan(2)
        .allMatch(grant -> grant.quotas().equals(original.quotas()))
        .allMatch(grant -> grant.name().equals(original.name()))
        .allMatch(grant -> grant.formatNamespace().equals(original.formatNamespace()));
  }
}
