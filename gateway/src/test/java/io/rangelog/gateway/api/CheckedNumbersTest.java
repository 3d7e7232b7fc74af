package io.rangelog.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CheckedNumbersTest {
  @Test
  void onlyTheUnchangedTextIsAccepted() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 10_000; round++) {
      long number = random.nextLong() >>> random.nextInt(1, Long.SIZE);
      String text = CheckedNumbers.formatNumber("a", number);
      assertThat(CheckedNumbers.parseNumber("a", "field", text)).isEqualTo(number);
      assertRefused("b", text);

      int index = random.nextInt(text.length());
      assertRefused("a", text.substring(0, index));
      assertRefused("a", new StringBuilder(text).insert(index, (char) random.nextInt(128)) + "");
    }
  }

  private static void assertRefused(String scope, String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> CheckedNumbers.parseNumber(scope, "field", text))
        .withMessageContaining("must be copied");
  }
}
