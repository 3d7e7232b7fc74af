package io.rangelog.bench.plot;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An SVG of delivery latency, rate and range count over one time axis, with the run's events. */
public final class ReportPlot {
  private static final int LEFT = 70;
  private static final int RIGHT = 880;
  private static final int TOP = 56;
  private static final int BOTTOM = 570;
  private static final String BLUE = "#0072b2";
  private static final String ORANGE = "#d55e00";
  private static final String GRAY = "#888888";

  /** A figure of each window, named by its JSON pointer. */
  private record Series(String label, String pointer, String color) {}

  private final JsonNode report;
  private final List<JsonNode> windows;
  private final double endSeconds;
  private final Formatter svg = new Formatter(Locale.ROOT);

  private ReportPlot(JsonNode report) {
    this.report = report;
    windows = report.path("windows").valueStream().toList();
    endSeconds = windows.getLast().path("endSeconds").asDouble();
  }

  /** Returns the SVG of a report file. */
  public static String drawReport(Path file) throws IOException {
    try {
      JsonNode report = JsonMapper.shared().readTree(Files.readAllBytes(file));
      if (report.at("/windows/0/endSeconds").asDouble(0) <= 0) {
        throw new IllegalArgumentException(file + " is not a report: it has no time windows");
      }
      return new ReportPlot(report).drawImage();
    } catch (JacksonException e) {
      throw new IllegalArgumentException(file + " is not a report: " + e.getOriginalMessage(), e);
    }
  }

  private String drawImage() {
    svg.format(
        "<svg xmlns='http://www.w3.org/2000/svg' width='900' height='616' viewBox='0 0 900 616'"
            + " font-family='sans-serif' font-size='12'>%n");
    svg.format("<rect width='900' height='616' fill='white'/>%n");
    drawText(
        LEFT,
        20,
        "start",
        "black",
        report.path("scenario").asString()
            + ": "
            + report.path("violationCount").asLong()
            + " violations. The warm-up is shaded, and dashed lines are events.");
    drawTimeAxis();
    drawPanel(
        TOP,
        310,
        true,
        new Series("Delivery p99 (ms)", "/deliver/p99Millis", ORANGE),
        new Series("p50", "/deliver/p50Millis", BLUE),
        new Series("maximum", "/deliver/maxMillis", GRAY));
    drawPanel(350, 440, false, new Series("Records/s", "/recordsPerSecond", BLUE));
    drawPanel(480, BOTTOM, false, new Series("Ranges", "/ranges/rangeCount", BLUE));
    svg.format("</svg>%n");
    return svg.toString();
  }

  private void drawTimeAxis() {
    double warmUpSeconds =
        windows.stream()
            .filter(window -> window.path("phase").asString().equals("WARM_UP"))
            .mapToDouble(window -> window.path("endSeconds").asDouble())
            .max()
            .orElse(0);
    svg.format(
        "<rect x='%d' y='%d' width='%.1f' height='%d' fill='#f3f3f3'/>%n",
        LEFT, TOP, computeX(warmUpSeconds) - LEFT, BOTTOM - TOP);
    double stepSeconds = roundUpToStep(endSeconds / 12);
    for (int i = 0; i * stepSeconds <= endSeconds; i++) {
      drawText(
          computeX(i * stepSeconds), BOTTOM + 18, "middle", "black", formatTick(i * stepSeconds));
    }
    drawText((LEFT + RIGHT) / 2.0, BOTTOM + 36, "middle", "black", "Seconds");
    for (JsonNode event : report.path("events")) {
      svg.format(
          "<path d='M%.1f %d V%d' stroke='#bbbbbb' stroke-dasharray='3 4'><title>%s</title></path>%n",
          computeX(event.path("startSeconds").asDouble()),
          TOP,
          BOTTOM,
          escapeText(event.path("description").asString()));
    }
  }

  private void drawPanel(int top, int bottom, boolean isLogarithmic, Series... allSeries) {
    double[] values =
        List.of(allSeries).stream()
            .flatMap(series -> windows.stream().map(window -> window.at(series.pointer())))
            .mapToDouble(JsonNode::asDouble)
            .filter(value -> value > 0)
            .toArray();
    DoubleUnaryOperator transform = isLogarithmic ? Math::log10 : value -> value;
    double max = transform.applyAsDouble(DoubleStream.of(values).max().orElse(1));
    double low =
        isLogarithmic ? Math.floor(Math.log10(DoubleStream.of(values).min().orElse(1))) : 0;
    double step = isLogarithmic ? 1 : Math.max(1, roundUpToStep(max / 4));
    int stepCount = Math.max(1, (int) Math.ceil((max - low) / step));
    double stepHeight = (double) (bottom - top) / stepCount;
    for (int i = 0; i <= stepCount; i++) {
      double y = bottom - i * stepHeight;
      svg.format("<path d='M%d %.1f H%d' stroke='#dddddd'/>%n", LEFT, y, RIGHT);
      drawText(
          LEFT - 6,
          y + 4,
          "end",
          "black",
          formatTick(isLogarithmic ? Math.pow(10, low + i) : i * step));
    }
    int labelX = LEFT;
    for (Series series : allSeries) {
      drawText(labelX, top - 8, "start", series.color(), series.label());
      labelX += 7 * series.label().length() + 16;
      drawSeries(
          series, value -> bottom - (transform.applyAsDouble(value) - low) / step * stepHeight);
    }
  }

  /** A window without deliveries has no logarithm, and leaves a gap in the line. */
  private void drawSeries(Series series, DoubleUnaryOperator computeY) {
    StringBuilder path = new StringBuilder();
    boolean isConnected = false;
    for (JsonNode window : windows) {
      double y = computeY.applyAsDouble(window.at(series.pointer()).asDouble());
      if (Double.isFinite(y)) {
        double x = computeX(window.path("endSeconds").asDouble());
        path.append(
            String.format(Locale.ROOT, isConnected ? "L%.1f %.1f" : "M%.1f %.1f h0.1", x, y));
      }
      isConnected = Double.isFinite(y);
    }
    svg.format(
        "<path d='%s' fill='none' stroke='%s' stroke-width='1.5' stroke-linecap='round'/>%n",
        path, series.color());
  }

  private void drawText(double x, double y, String anchor, String color, String text) {
    svg.format(
        "<text x='%.1f' y='%.1f' text-anchor='%s' fill='%s'>%s</text>%n",
        x, y, anchor, color, escapeText(text));
  }

  private double computeX(double seconds) {
    return LEFT + seconds / endSeconds * (RIGHT - LEFT);
  }

  /** Rounds up to 1, 2 or 5 times a power of ten. */
  private static double roundUpToStep(double value) {
    double power = Math.pow(10, Math.floor(Math.log10(value)));
    return power
        * DoubleStream.of(1, 2, 5).filter(factor -> factor * power >= value).findFirst().orElse(10);
  }

  private static String formatTick(double value) {
    return new BigDecimal(value, new MathContext(6)).stripTrailingZeros().toPlainString();
  }

  private static String escapeText(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }
}
