package io.rangelog.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Header;
import io.rangelog.gateway.json.RecordParser.InputRecord;
import io.rangelog.protocol.MalformedDataException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordParserTest {
  @Test
  void parsesTextBase64AndHeadersInAnyOrder() {
    InputRecord record =
        parseLine(
            ("{ \"valueBase64\": \"/wA=\", \"headers\": [{\"value\": \"v\", \"name\": \"n\"}],"
                    + " \"key\": \"é\\ud83d\\udce6\\n\" }\r")
                .getBytes(UTF_8));
    assertThat(record.key).isEqualTo("é📦\n".getBytes(UTF_8));
    assertThat(record.value).containsExactly(0xff, 0);
    assertThat(record.headers).containsExactly(new Header("n", new byte[] {'v'}));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"é\": [1.10, \"}\"] }", "\"a\\\"b\"", "12345678901234567890.10", "null", "0"})
  void storesAJsonValueByteForByte(String value) {
    for (String suffix : new String[] {"}", " }", ",\"headers\":[]}"}) {
      byte[] input = ("xx{\"key\":\"é\",\"valueJson\": " + value + suffix).getBytes(UTF_8);
      assertThat(RecordParser.parseLine(input, 2, input.length - 2).value)
          .asString(UTF_8)
          .isEqualTo(value);
    }
  }

  @Test
  void acceptsTheOutputOfARecordWithUndecodableHeaders() {
    InputRecord record =
        parseLine("{\"key\":\"k\",\"value\":\"v\",\"headersError\":\"truncated\"}".getBytes(UTF_8));
    assertThat(record.value).containsExactly('v');
    assertThat(record.headers).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          plain text; invalid JSON
          ["k", "v"]; expected an object
          {"key": "k", "value": "v"; invalid JSON
          {"key": "k", "value": "v"} {"key": "l", "value": "w"}; more than one JSON value
          {"key": "k"}; "value" is missing
          {"key": 17, "value": "v"}; "key" must be a string
          {"key": "k", "value": null}; "value" must be a string
          {"key": "k", "value": "v", "weight": "3"}; unknown field "weight"
          {"key": "k", "keyBase64": "aw==", "value": "v"}; repeats an earlier field
          {"key": "k", "value": "v", "valueJson": 1}; repeats an earlier field
          {"key": "k", "valueJson": [1}; invalid JSON
          {"key": "k", "valueBase64": "!"}; not Base64
          {"key": "\\ud83d", "value": "v"}; surrogate
          {"key": "k", "value": "v", "headers": {}}; must be an array
          {"key": "k", "value": "v", "headers": [{"name": "n"}]}; "headers[].value" is missing
          {"key": "é", "value": "v"}; not UTF-8
          """)
  void rejectsLinesThatItWouldHaveToAlter(String line, String expectedDetail) {
    assertThatThrownBy(() -> parseLine(line.getBytes(ISO_8859_1)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(expectedDetail)
        .hasMessageNotContaining("Source");
  }

  private static InputRecord parseLine(byte[] line) {
    return RecordParser.parseLine(line, 0, line.length);
  }
}
