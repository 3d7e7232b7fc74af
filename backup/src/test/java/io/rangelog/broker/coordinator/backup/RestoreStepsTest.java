package io.rangelog.broker.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.RestorePoint;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoreStepsTest {
  @ParameterizedTest
  @CsvSource({
    "gateway=g:1, gateway=g:1 other=o:1, false",
    "gateway=g:1, renamed=g:1, false",
    "gateway=g:1, gateway=g:2, true",
    "gateway=g:1, =, true",
    "gateway=, gateway=g:1 other=, true",
    "=, admin=, false",
    "=, admin= gateway=g:1, true"
  })
  void namespaceMustHaveTheSameFingerprintInTheNewCluster(
      String source, String target, boolean isMissing) {
    List<RestorePoint.Namespace> present =
        Stream.of(target.split(" ", -1)).map(RestoreStepsTest::parseNamespace).toList();

    assertThat(RestoreSteps.isNamespaceMissing(parseNamespace(source), present))
        .isEqualTo(isMissing);
  }

  private static RestorePoint.Namespace parseNamespace(String text) {
    String[] fields = text.split("=", -1);
    return RestorePoint.Namespace.newBuilder()
        .setTokenName(fields[0])
        .setNamespace(fields[1])
        .build();
  }
}
