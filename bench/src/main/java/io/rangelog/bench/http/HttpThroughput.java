package io.rangelog.bench.http;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** A closed loop: each connection sends its next request when it has the previous response. */
public final class HttpThroughput {
  private record Shape(int recordsPerRequest, int connectionCount) {}

  private static final List<Shape> SHAPES =
      List.of(
          new Shape(1, 256),
          new Shape(10, 256),
          new Shape(100, 32),
          new Shape(1000, 8),
          new Shape(10_000, 1));

  /** The shape whose records are also read in every other way. */
  private static final Shape READ_SHAPE = SHAPES.get(3);

  private final URI url;
  private final Duration duration;
  private final PrintStream out;

  private interface Reader {
    void readRecords(HttpSocket socket, NumberedLines.Checker checker) throws IOException;
  }

  public HttpThroughput(URI url, Duration duration, PrintStream out) {
    this.url = url;
    this.duration = duration;
    this.out = out;
  }

  /** Prints one line per request size and way of reading. Each size has a temporary topic. */
  public void measureRates() throws IOException, InterruptedException, ExecutionException {
    for (Shape shape : SHAPES) {
      String topic = "http-bench-" + UUID.randomUUID();
      String path = "/v1/topics/" + topic;
      sendRequest(
          "POST /v1/topics", "{\"name\": \"" + topic + "\", \"ranges\": 48, \"autoscale\": false}");
      try {
        measureReads(shape, path, produceRecords(shape, path));
      } finally {
        sendRequest("DELETE " + path, "");
      }
    }
  }

  private int[] produceRecords(Shape shape, String path)
      throws InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    List<Future<Integer>> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < shape.connectionCount(); i++) {
        int connectionIndex = i;
        results.add(executor.submit(() -> sendBodies(shape, path, connectionIndex, startNanos)));
      }
    }
    int[] sentCounts = new int[results.size()];
    for (int i = 0; i < sentCounts.length; i++) {
      sentCounts[i] = results.get(i).get();
    }
    printRate(
        "produce, %d per request, %d connections"
            .formatted(shape.recordsPerRequest(), shape.connectionCount()),
        Arrays.stream(sentCounts).sum(),
        startNanos);
    return sentCounts;
  }

  private int sendBodies(Shape shape, String path, int connectionIndex, long startNanos)
      throws IOException {
    SplittableRandom random = new SplittableRandom();
    int sentCount = 0;
    try (HttpSocket socket = new HttpSocket(url)) {
      while (!hasElapsed(startNanos)) {
        socket.sendRequest(
            "POST "
                + path
                + "/records?producerId=p"
                + connectionIndex
                + "&firstSequence="
                + sentCount,
            NumberedLines.createBody(
                connectionIndex, sentCount, shape.recordsPerRequest(), random));
        sentCount += shape.recordsPerRequest();
      }
    }
    return sentCount;
  }

  private void measureReads(Shape shape, String path, int[] sentCounts) throws IOException {
    long sentCount = Arrays.stream(sentCounts).sum();
    long readCount =
        measureRead(
            "long poll", sentCounts, (socket, checker) -> pollRecords(socket, checker, path, 0));
    if (shape.equals(READ_SHAPE)) {
      readCount =
          Math.min(
              readCount,
              measureRead(
                  "events", sentCounts, (socket, checker) -> readEvents(socket, checker, path)));
      measureRead(
          "group worker",
          sentCounts,
          (socket, checker) -> runWorker(socket, checker, path, sentCount));
      for (int limit : List.of(100, 1)) {
        measureRead(
            "long poll, " + limit + " per response",
            sentCounts,
            (socket, checker) -> pollRecords(socket, checker, path, limit));
      }
    }
    if (readCount != sentCount) {
      throw new IllegalStateException("read " + readCount + " records, expected " + sentCount);
    }
  }

  private long measureRead(String label, int[] sentCounts, Reader reader) throws IOException {
    NumberedLines.Checker checker = new NumberedLines.Checker(sentCounts);
    long startNanos = System.nanoTime();
    try (HttpSocket socket = new HttpSocket(url)) {
      reader.readRecords(socket, checker);
    }
    printRate("  " + label, checker.getRecordCount(), startNanos);
    return checker.getRecordCount();
  }

  /** Without a {@code limit} per response it reads the whole topic, and else for the duration. */
  private void pollRecords(HttpSocket socket, NumberedLines.Checker checker, String path, int limit)
      throws IOException {
    long startNanos = System.nanoTime();
    String request =
        "GET " + path + "/records?untilEnd" + (limit == 0 ? "" : "&maxRecords=" + limit);
    Map<String, String> fields = checkJson(socket.sendRequest(request, ""), checker);
    while (!Boolean.parseBoolean(fields.get("atEnd")) && (limit == 0 || !hasElapsed(startNanos))) {
      fields =
          checkJson(socket.sendRequest(request + "&cursor=" + fields.get("cursor"), ""), checker);
    }
  }

  private static void readEvents(HttpSocket socket, NumberedLines.Checker checker, String path)
      throws IOException {
    BufferedReader events = socket.openEvents(path + "/events?untilEnd");
    for (String line = events.readLine(); line != null; line = events.readLine()) {
      if (line.startsWith("data: [")) {
        checkTokens(JsonMapper.shared().createParser(line.substring("data: ".length())), checker);
      }
    }
  }

  private static void runWorker(
      HttpSocket socket, NumberedLines.Checker checker, String path, long sentCount)
      throws IOException {
    String workers = "POST " + path + "/groups/bench/workers";
    String worker =
        workers + "/" + checkJson(socket.sendRequest(workers, ""), checker).get("workerId");
    while (checker.getRecordCount() < sentCount) {
      long previousCount = checker.getRecordCount();
      String batchId = checkJson(socket.sendRequest(worker + "/poll", ""), checker).get("batchId");
      socket.sendRequest(worker + "/commit", "{\"batchId\": \"" + batchId + "\"}");
      if (checker.getRecordCount() == previousCount) {
        throw new IllegalStateException(
            "the worker read " + previousCount + " records, expected " + sentCount);
      }
    }
  }

  private static Map<String, String> checkJson(byte[] json, NumberedLines.Checker checker) {
    return checkTokens(JsonMapper.shared().createParser(json), checker);
  }

  /** Checks each record, and returns the other scalar fields. */
  private static Map<String, String> checkTokens(JsonParser parser, NumberedLines.Checker checker) {
    Map<String, String> fields = new HashMap<>();
    String key = "";
    try (parser) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token.isScalarValue()) {
          switch (parser.currentName()) {
            case "key" -> key = parser.getString();
            case "value" -> checker.checkRecord(key, parser.getString());
            default -> fields.put(parser.currentName(), parser.getString());
          }
        }
      }
    }
    return fields;
  }

  private void sendRequest(String methodAndPath, String body) throws IOException {
    try (HttpSocket socket = new HttpSocket(url)) {
      socket.sendRequest(methodAndPath, body);
    }
  }

  private boolean hasElapsed(long startNanos) {
    return System.nanoTime() - startNanos > duration.toNanos();
  }

  private void printRate(String label, long recordCount, long startNanos) {
    out.printf(
        "%-50s %,11.0f records/s%n", label, recordCount * 1e9 / (System.nanoTime() - startNanos));
    out.flush();
  }
}
