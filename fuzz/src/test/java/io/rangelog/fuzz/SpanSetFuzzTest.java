package io.rangelog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class SpanSetFuzzTest {
  static Stream<byte[]> createSeeds() {
    return Stream.of(encodeSpans(Samples.createSpans()));
  }

  @MethodSource("createSeeds")
  @FuzzTest
  void readSpanSet(byte[] input) {
    ParserCheck.checkParser(input, () -> checkSpans(SpanSet.read(new WireReader(input))));
  }

  private static void checkSpans(SpanSet spans) {
    long minFirst = 0;
    for (int i = 0; i < spans.getSpanCount(); i++) {
      if (spans.getFirst(i) < minFirst || spans.getLast(i) < spans.getFirst(i)) {
        throw new AssertionError("spans are unsorted or adjacent: " + spans);
      }
      minFirst = Math.min(spans.getLast(i), SpanSet.MAX_VALUE - 1) + 2;
    }
    ParserCheck.checkAccepted(
        () -> assertThat(SpanSet.read(new WireReader(encodeSpans(spans)))).isEqualTo(spans));
  }

  private static byte[] encodeSpans(SpanSet spans) {
    WireWriter writer = new WireWriter();
    spans.write(writer);
    return writer.toByteArray();
  }
}
