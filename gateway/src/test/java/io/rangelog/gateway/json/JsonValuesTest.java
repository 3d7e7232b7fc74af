package io.rangelog.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonValuesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"{\"a\": [1, -0.5e3, null]}\n", " 17", "\"\\ud83d\\udce6\"", "true", "[]"})
  void acceptsOneValue(String text) {
    assertThat(isEmbeddable(text)).isTrue();
  }

  static Stream<String> listRefusedValues() {
    return Stream.of(
        "",
        " ",
        "1,\"cursor\":\"x\"",
        "{}}",
        "{} {}",
        "1 2",
        "[1",
        "\"a",
        "[1,]",
        "01",
        "1.",
        "-",
        "NaN",
        "truex",
        "1e999",
        "9".repeat(400),
        "\"\n\"",
        "\"\\x\"",
        "\"\\ud83d\"",
        "{\"\\udce6\":1}",
        "{}\0",
        "/**/1",
        "\"é\"",
        "ï»¿{}",
        "[".repeat(33) + "]".repeat(33));
  }

  @ParameterizedTest
  @MethodSource("listRefusedValues")
  void refusesWhatCouldCorruptAResponse(String text) {
    assertThat(isEmbeddable(text)).isFalse();
  }

  private static boolean isEmbeddable(String text) {
    return JsonValues.isEmbeddable(("[" + text + "]").getBytes(ISO_8859_1), 1, text.length());
  }
}
