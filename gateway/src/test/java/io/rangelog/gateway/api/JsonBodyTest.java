package io.rangelog.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.gateway.http.TestRequests;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonBodyTest {
  private record Row(String generation, String cursor) {}

  private record Claim(List<Row> checkpoints) {}

  @Test
  void readsTheRowsOfAClaim() throws IOException {
    assertThat(readRows(5000, 60)).hasSize(5000);
  }

  @Test
  void readsTheMarkersOfManyResets() throws IOException {
    assertThat(readRows(6000, 60)).hasSize(6000);
  }

  @Test
  void readsTheLargestCursorOfAConsumer() throws IOException {
    assertThat(readRows(1, 65_536 * 27)).hasSize(1);
  }

  @Test
  void refusesManyShortTokens() {
    String body = "{\"checkpoints\": %s}".formatted(Collections.nCopies(20_000, "{}"));

    assertThatThrownBy(() -> JsonBody.readBody(TestRequests.createWithBody(body), Claim.class))
        .hasMessageContaining("more than 32768 JSON tokens");
  }

  private static List<Row> readRows(int rowCount, int cursorLength) throws IOException {
    String row = "{\"generation\": \"-1\", \"cursor\": \"%s\"}".formatted("A".repeat(cursorLength));
    String body = "{\"checkpoints\": %s}".formatted(Collections.nCopies(rowCount, row));
    return JsonBody.readBody(TestRequests.createWithBody(body), Claim.class).checkpoints();
  }
}
