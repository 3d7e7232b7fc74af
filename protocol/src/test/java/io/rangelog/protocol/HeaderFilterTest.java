package io.rangelog.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.proto.Filter;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeaderFilterTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "type=late            | type:late               | true",
        "type=late            | type:later              | false",
        "type=late            | type:lat                | false",
        "type=late            | Type:late               | false",
        "type=late            | kind:late type:lost     | false",
        "type=late            | type:lost type:late     | true",
        "type=a,late,lost,z   | type:lost               | true",
        "type=a,late,lost,z   | type:m                  | false",
        "type=a,la*,lb,z      | type:late               | true",
        "type=la*             | type:la                 | true",
        "type=la*             | type:l                  | false",
        "type=*               | type:                   | true",
        "type=*               | kind:late               | false",
        "type=late hub=a*     | hub:ams type:late       | true",
        "type=late hub=a*     | hub:ber type:late       | false",
        "tag=a tag=b          | tag:b tag:a             | true",
        "a\\=b=c\\,d\\*       | a=b:c,d*                | true",
        "a\\=b=c\\,d\\*       | a=b:c,de                | false",
        "id=\\x01,\\xff       | id:\u00ff               | true"
      })
  void matchesHeaders(String conditions, String headers, boolean expected) {
    HeaderFilter filter = HeaderFilter.parseConditions(List.of(conditions.split(" ")));
    byte[] encoded = encodeHeaders(headers);

    assertThat(filter.matchesHeaders(encoded, 0, encoded.length)).isEqualTo(expected);
    assertThat(HeaderFilter.parseConditions(filter.formatConditions())).isEqualTo(filter);
  }

  @Test
  void absentOrTruncatedHeadersMatchOnlyFilterWithoutConditions() {
    byte[] encoded = encodeHeaders("type:late");
    for (int length = 0; length < encoded.length; length++) {
      byte[] truncated = Arrays.copyOf(encoded, length);
      assertThat(HeaderFilter.parse("type=*").matchesHeaders(truncated, 0, length)).isFalse();
      assertThat(HeaderFilter.MATCH_ALL.matchesHeaders(truncated, 0, length)).isTrue();
    }
  }

  @Test
  void orderRepetitionsAndCoveredValuesDoNotAffectEquality() {
    HeaderFilter built =
        HeaderFilter.matchValues("type", "late", "lost").and(HeaderFilter.matchPrefix("hub", "a"));
    HeaderFilter parsed =
        HeaderFilter.parseConditions(List.of("hub=ams,a*,ab*,a", "type=lost,late,lost", "hub=a*"));

    assertThat(parsed).isEqualTo(built).hasSameHashCodeAs(built);
    assertThat(parsed).hasToString("hub=a* and type=late,lost");
    assertThat(HeaderFilter.fromProto(built.toProto())).isEqualTo(built);
    assertThat(HeaderFilter.parse("hub=a")).isNotEqualTo(HeaderFilter.parse("hub=a*"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "type        | expected NAME=VALUE",
        "=late       | empty header name",
        "type=       | empty value",
        "type=a,,b   | empty value",
        "type=a*b    | must end a value",
        "a=1,b=2     | one header name",
        "type=a\\    | a backslash must precede",
        "type=\\x4g  | a backslash must precede"
      })
  void malformedTextIsRefused(String text, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> HeaderFilter.parse(text))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void oversizedFilterIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> HeaderFilter.matchValues("type", "x".repeat(4096)))
        .withMessageContaining("the limit is 4096");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> HeaderFilter.parse("x".repeat(1 << 20)))
        .withMessage("filter has 1048576 characters; the limit is 4096 bytes");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> HeaderFilter.parseConditions(Collections.nCopies(17, "a=b")))
        .withMessage("filter has 17 conditions; the limit is 16");
  }

  @Test
  void invalidProtoIsMalformedData() {
    Filter filter =
        Filter.newBuilder().addConditions(Filter.Condition.newBuilder().setName("type")).build();

    assertThatThrownBy(() -> HeaderFilter.fromProto(filter))
        .isInstanceOf(MalformedDataException.class);
  }

  private static byte[] encodeHeaders(String headers) {
    return HeaderCodec.encode(
        List.of(headers.split(" ")),
        header -> header.substring(0, header.indexOf(':')),
        header -> header.substring(header.indexOf(':') + 1).getBytes(ISO_8859_1));
  }
}
