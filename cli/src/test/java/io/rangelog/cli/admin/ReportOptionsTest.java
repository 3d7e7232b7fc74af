package io.rangelog.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.common.StandardStreams;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class ReportOptionsTest {
  @Test
  void arrayOfStringsIsPrintedAsOneField() throws IOException {
    ObjectNode report = JsonMapper.shared().createObjectNode().put("name", "alerts");
    report.putArray("filter").add("priority=high");
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    new ReportOptions()
        .printReport(
            report, new StandardStreams(InputStream.nullInputStream(), output, System.err));

    assertThat(output.toString(UTF_8).lines())
        .containsExactly("name    alerts", "filter  priority=high");
  }
}
