package io.rangelog.broker.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class RoundMarkerFuzzTest {
  static Stream<byte[]> createSeeds() {
    return Stream.of(
            "cluster/brokers/7",
            "cluster/brokers/7-0000000000000003-ffffffffffffffff",
            "cluster/brokers/2147483648-0000000000000003-0000000000000001",
            "cluster/brokers/7-7fffffffffffffff-0000000000000001")
        .map(key -> key.getBytes(UTF_8));
  }

  @MethodSource("createSeeds")
  @FuzzTest
  void parseKey(byte[] input) {
    String key = new String(input, UTF_8);
    RoundMarker.parseKey(key)
        .ifPresent(
            marker -> {
              assertThat(marker.round() + 1).isPositive();
              assertThat(key)
                  .endsWith(
                      "/%d-%016x-%016x"
                          .formatted(marker.brokerId(), marker.round(), marker.incarnation()));
            });
  }
}
