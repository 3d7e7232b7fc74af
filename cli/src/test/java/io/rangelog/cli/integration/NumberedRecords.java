package io.rangelog.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Test records: record n has the value n, and one of a few keys, so that order is observable. */
final class NumberedRecords {
  private static final int KEY_COUNT = 101;

  private NumberedRecords() {}

  static String getKey(int number) {
    return "parcel-" + number % KEY_COUNT;
  }

  static String formatLine(String key, String value) {
    return "{\"key\":\"" + key + "\",\"value\":\"" + value + "\"}";
  }

  /** Returns the input of {@code produce} for the records from start (inclusive) to end. */
  static String createInput(int start, int end) {
    return IntStream.range(start, end)
        .mapToObj(number -> formatLine(getKey(number), Integer.toString(number)) + "\n")
        .collect(Collectors.joining());
  }

  static String formatSummary(int appendedCount, int duplicateCount, int failedCount) {
    return "{\"appended\": %d, \"duplicates\": %d, \"failed\": %d}\n"
        .formatted(appendedCount, duplicateCount, failedCount);
  }

  /** Asserts that {@code output} has exactly those records, once each and in order per key. */
  static void assertExactRecords(String output, int start, int end) {
    Map<String, List<String>> actual = groupLinesByKey(output);
    Map<String, List<String>> expected = groupLinesByKey(createInput(start, end));
    assertThat(actual.keySet()).isEqualTo(expected.keySet());
    expected.forEach((key, lines) -> assertThat(actual.get(key)).isEqualTo(lines));
  }

  private static Map<String, List<String>> groupLinesByKey(String text) {
    Map<String, List<String>> linesByKey = new TreeMap<>();
    for (String line : text.lines().toList()) {
      String key = line.substring(0, line.indexOf(','));
      linesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(line);
    }
    return linesByKey;
  }
}
