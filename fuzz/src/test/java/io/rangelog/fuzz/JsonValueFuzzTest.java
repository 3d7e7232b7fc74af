package io.rangelog.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Header;
import io.rangelog.gateway.json.RecordJson;
import io.rangelog.gateway.json.RecordParser;
import io.rangelog.gateway.json.RecordWriter;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.core.JsonGenerator;

class JsonValueFuzzTest {
  static Stream<byte[]> createSeeds() {
    return Stream.of("{\"a\":\n[1.5e3, null, \"\\u00e9\"]}", "1,\"key\":\"x\"", " true ")
        .map(text -> text.getBytes(UTF_8));
  }

  /** Whatever is stored, the output is one line with one record, and only whitespace differs. */
  @MethodSource("createSeeds")
  @FuzzTest
  void embedValue(byte[] value) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = RecordJson.createGenerator(output)) {
      new RecordWriter(generator, /* includeAppendTime= */ false, /* embedJsonValues= */ true)
          .writeRecord(new ValueRecord(value));
    }
    assertThat(output.toString(UTF_8)).doesNotContain("\n", "\r");
    RecordParser.InputRecord record =
        RecordParser.parseLine(output.toByteArray(), 0, output.size());
    String text = new String(value, ISO_8859_1);
    assertThat(record.key).isEmpty();
    assertThat(record.value)
        .asString(ISO_8859_1)
        .isIn(text, text.replace('\n', ' ').replace('\r', ' ').strip());
  }

  private static final class ValueRecord implements ConsumerRecord {
    private final byte[] value;

    ValueRecord(byte[] value) {
      this.value = value;
    }

    @Override
    public String getTopic() {
      return "topic";
    }

    @Override
    public List<Header> getHeaders() {
      return List.of();
    }

    @Override
    public long getAppendTimeNanos() {
      return 0;
    }

    @Override
    public byte[] getArray() {
      return value;
    }

    @Override
    public int getKeyOffset() {
      return 0;
    }

    @Override
    public int getKeyLength() {
      return 0;
    }

    @Override
    public int getValueOffset() {
      return 0;
    }

    @Override
    public int getValueLength() {
      return value.length;
    }
  }
}
