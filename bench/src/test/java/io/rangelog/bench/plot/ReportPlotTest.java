package io.rangelog.bench.plot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xml.sax.InputSource;

class ReportPlotTest {
  private static final String WINDOW =
      """
      {"endSeconds": %d, "phase": "MEASURED", "recordsPerSecond": 0, "ranges": {"rangeCount": 1},
       "deliver": {"p50Millis": %2$d, "p99Millis": %2$d, "maxMillis": %2$d}}
      """;

  @TempDir Path directory;

  @Test
  void drawsWellFormedImageWithGapForWindowWithoutDeliveries() throws Exception {
    String windows =
        String.join(",", WINDOW.formatted(1, 1), WINDOW.formatted(2, 0), WINDOW.formatted(3, 100));
    String report =
        "{\"scenario\": \"a<b&c\", \"violationCount\": 0, \"windows\": [" + windows + "]}";

    String svg = ReportPlot.drawReport(Files.writeString(directory.resolve("report.json"), report));

    DocumentBuilderFactory.newInstance()
        .newDocumentBuilder()
        .parse(new InputSource(new StringReader(svg)));
    assertThat(svg).contains("M340.0 310.0 h0.1M880.0 56.0").doesNotContain("NaN", "Infinity");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{", "{\"windows\": []}"})
  void refusesOtherFiles(String content) throws Exception {
    Path file = Files.writeString(directory.resolve("report.json"), content);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> ReportPlot.drawReport(file))
        .withMessageContaining("is not a report");
  }
}
