package io.rangelog.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DurationsTest {
  @ParameterizedTest
  @CsvSource({
    "250ms,PT0.25S,250ms",
    "1.5s,PT1.5S,1500ms",
    "120m,PT2H,2h",
    "7d,P7D,7d",
    "500us,PT0.0005S,500us"
  })
  void parsesAndFormats(String text, Duration expected, String expectedText) {
    assertThat(Durations.parseDuration(text)).isEqualTo(expected);
    assertThat(Durations.formatDuration(expected)).isEqualTo(expectedText);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "10", "-1s", "1M", "1w", "1h30m", "1,5s", "999999d"})
  void rejectsAmbiguousOrOversizedText(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Durations.parseDuration(text))
        .withMessageContaining("'" + text + "'");
  }
}
