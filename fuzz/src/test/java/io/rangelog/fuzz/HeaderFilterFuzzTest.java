package io.rangelog.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import io.rangelog.client.Header;
import io.rangelog.protocol.HeaderCodec;
import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.HeaderIndex;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.Filter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class HeaderFilterFuzzTest {
  private static final String SAMPLE_TEXT = "type=late,lo*,\\x00\\,";

  static Stream<byte[]> createTextSeeds() {
    return Stream.of(SAMPLE_TEXT.getBytes(UTF_8));
  }

  @MethodSource("createTextSeeds")
  @FuzzTest
  void parseText(byte[] input) {
    HeaderFilter filter;
    try {
      filter = HeaderFilter.parse(new String(input, UTF_8));
    } catch (IllegalArgumentException e) {
      assertThat(e).hasMessageStartingWith("filter ");
      return;
    }
    assertThat(HeaderFilter.parseConditions(filter.formatConditions())).isEqualTo(filter);
  }

  /** Returns the length of an encoded filter, that filter, and encoded headers. */
  static Stream<byte[]> createMatchSeeds() {
    ByteString filter = HeaderFilter.parse(SAMPLE_TEXT).toProto().toByteString();
    byte[] headers =
        HeaderCodec.encode(List.of("lost"), value -> "type", value -> value.getBytes(UTF_8));
    return Stream.of(
        ByteString.copyFrom(new byte[] {(byte) filter.size()})
            .concat(filter)
            .concat(ByteString.copyFrom(headers))
            .toByteArray());
  }

  @MethodSource("createMatchSeeds")
  @FuzzTest
  void matchHeaders(byte[] input) {
    if (input.length > 0 && Byte.toUnsignedInt(input[0]) < input.length) {
      ParserCheck.checkParser(input, () -> checkMatch(input, 1 + Byte.toUnsignedInt(input[0])));
    }
  }

  /** Compares the canonical filter on encoded headers with the raw one on decoded headers. */
  private static void checkMatch(byte[] input, int headersOffset) {
    Filter proto = Messages.parse(Filter.parser(), input, 1, headersOffset - 1);
    HeaderFilter filter = HeaderFilter.fromProto(proto);
    assertThat(HeaderFilter.parseConditions(filter.formatConditions())).isEqualTo(filter);
    int headersLength = input.length - headersOffset;
    boolean matches = filter.matchesHeaders(input, headersOffset, headersLength);
    WireWriter encoded = new WireWriter();
    RecordView.write(
        encoded, new byte[0], new byte[0], Arrays.copyOfRange(input, headersOffset, input.length));
    RecordView record = new RecordView();
    record.read(new WireReader(encoded.toByteArray()));
    assertThat(new HeaderIndex(1).findMatches(filter, _ -> record).get(0)).isEqualTo(matches);
    List<Header> headers;
    try {
      headers = HeaderCodec.decode(input, headersOffset, headersLength, Header::new);
    } catch (MalformedDataException e) {
      return;
    }
    // The decoder replaces invalid UTF-8 in a name, and the filter compares its bytes.
    if (headers.stream().noneMatch(header -> header.getName().indexOf(0xfffd) >= 0)) {
      assertThat(matches)
          .isEqualTo(
              proto.getConditionsList().stream()
                  .allMatch(
                      each -> headers.stream().anyMatch(header -> meetsCondition(header, each))));
    }
  }

  private static boolean meetsCondition(Header header, Filter.Condition condition) {
    ByteString value = ByteString.copyFrom(header.getValue());
    return header.getName().equals(condition.getName())
        && (condition.getValuesList().contains(value)
            || condition.getPrefixesList().stream().anyMatch(value::startsWith));
  }
}
