package io.rangelog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeaderSignaturesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "depot=7; 1; 20",
        "depot=7,8,9; 3; 40",
        "depot=7 kind=scan; 1; 20",
        "depot=99*; 11; 1000"
      })
  void signaturesKeepEveryMatchAndFewOtherRecords(
      String conditions, int expectedMatchCount, int maxCandidateCount) {
    HeaderFilter filter = HeaderFilter.parseConditions(List.of(conditions.split(" ", -1)));

    List<byte[]> candidates =
        IntStream.range(0, 1000)
            .mapToObj(
                depot ->
                    List.of(Map.entry("kind", "scan"), Map.entry("depot", Integer.toString(depot))))
            .map(
                headers ->
                    HeaderCodec.encode(
                        headers, Map.Entry::getKey, header -> header.getValue().getBytes(UTF_8)))
            .filter(
                bytes ->
                    filter.mayMatchSignature(
                        HeaderSignatures.computeSignature(bytes, 0, bytes.length)))
            .toList();

    assertThat(candidates)
        .hasSizeLessThanOrEqualTo(maxCandidateCount)
        .filteredOn(bytes -> filter.matchesHeaders(bytes, 0, bytes.length))
        .hasSize(expectedMatchCount);
  }
}
