package io.rangelog.audit.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.StartPosition;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;

/**
 * One stream of server-sent events, or a series of long polls that sometimes changes its broker.
 */
final class HttpConsumer implements AutoCloseable {
  record Batch(JsonNode records, String cursor, boolean atEnd) {}

  private final HttpApi api;
  private final boolean streaming;
  private final String query;
  private final SplittableRandom random = new SplittableRandom();
  private final InputStream stream;
  private final BufferedReader lines;
  private String brokerUrl;

  /** Empty until there is a cursor. It overrides the start in {@link #query}. */
  private String cursor;

  HttpConsumer(HttpApi api, StartPosition start, boolean stopAtEnd, boolean streaming) {
    this.api = api;
    this.streaming = streaming;
    brokerUrl = api.chooseBroker();
    cursor = start instanceof StartPosition.AfterCursor after ? after.cursor().encode() : "";
    query =
        "?appendTime&timeout=100ms&maxRecords=%d&from=%s%s"
            .formatted(random.nextInt(100, 5000), formatStart(start), stopAtEnd ? "&untilEnd" : "");
    String url = brokerUrl + api.topicPath + "/events" + query;
    stream =
        streaming
            ? api.openResponse("GET", url, "", HttpApi.TIMEOUT, cursor)
            : InputStream.nullInputStream();
    lines = new BufferedReader(new InputStreamReader(stream, UTF_8));
  }

  Batch poll() {
    Batch batch =
        streaming ? HttpApi.readWithTimeout(brokerUrl, stream, this::readEvent) : sendLongPoll();
    cursor = batch.cursor();
    return batch;
  }

  @Override
  public void close() {
    HttpApi.closeBody(brokerUrl, stream);
  }

  private Batch sendLongPoll() {
    if (random.nextInt(20) == 0) {
      brokerUrl = api.chooseBroker();
    }
    String url =
        brokerUrl
            + api.topicPath
            + "/records"
            + query
            + (cursor.isEmpty() ? "" : "&cursor=" + cursor);
    if (random.nextInt(20) == 0) {
      // The response is discarded as if it were lost. Repeating the request must lose nothing.
      api.sendRequest("GET", url, "");
    }
    JsonNode response = api.sendRequest("GET", url, "");
    return new Batch(
        response.required("records"),
        response.required("cursor").asString(),
        response.required("atEnd").asBoolean());
  }

  /** As in {@code EventSource}, an event counts only once its terminating blank line is read. */
  private Batch readEvent() throws IOException {
    Map<String, String> fields = new HashMap<>();
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      if (!line.isEmpty()) {
        String[] parts = line.split(": ?", 2);
        fields.merge(parts[0], parts.length == 2 ? parts[1] : "", (a, b) -> a + "\n" + b);
        continue;
      }
      String name = fields.getOrDefault("event", "");
      JsonNode data = HttpApi.parseJson(fields.getOrDefault("data", "[]"));
      if (name.equals("failure")) {
        throw new HttpFailure(brokerUrl, data);
      } else if (fields.containsKey("id") || fields.containsKey("data")) {
        return new Batch(data, fields.getOrDefault("id", cursor), name.equals("end"));
      }
      fields.clear();
    }
    throw new EOFException("the event stream ended without an end event");
  }

  private static String formatStart(StartPosition start) {
    if (start instanceof StartPosition.AtTime at) {
      return at.time().toString();
    }
    return start.equals(StartPosition.latest()) ? "latest" : "earliest";
  }
}
