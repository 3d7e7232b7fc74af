package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.assertExactRecords;
import static io.rangelog.cli.integration.NumberedRecords.createInput;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.SimpleFileServer;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.gateway.api.Api;
import io.rangelog.gateway.api.ApiLimits;
import io.rangelog.gateway.http.HttpLimits;
import io.rangelog.gateway.http.HttpServer;
import io.rangelog.gateway.http.OriginPolicy;
import io.rangelog.runtime.SharedHeapBudget;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The HTTP API and the console of three broker processes. The last test kills one. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HttpIT {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final InetSocketAddress ANY_LOOPBACK_PORT =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);

  /** Counts the pixels of the chart that have the color of the custom property arguments[0]. */
  private static final String COUNT_PIXELS_SCRIPT =
      """
      const chart = document.getElementById("chart");
      const color = getComputedStyle(chart).getPropertyValue(arguments[0]);
      const bytes = chart.getContext("2d").getImageData(0, 100, chart.width, 380).data;
      const expected = new Uint32Array(Uint8Array.from([1, 3, 5].map(
          (index) => parseInt(color.substr(index, 2), 16)).concat(255)).buffer)[0];
      return new Uint32Array(bytes.buffer).filter((pixel) => pixel === expected).length;
      """;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  @TempDir static Path directory;
  private static List<String> urls;
  private static Browser browser;

  @BeforeAll
  static void startCluster() throws IOException {
    CLUSTER.startCluster(directory, 3, "--set=warm-up=0s", "--set=cluster.shardCount=2");
    urls = Files.readAllLines(directory.resolve("http-urls"));
    browser = new Browser();
  }

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
    CLIENT.shutdownNow();
    browser.close();
  }

  @Test
  @Order(1)
  void pythonScriptWithoutRangelogCodePasses() throws Exception {
    Path log = directory.resolve("python.log");
    ProcessBuilder builder =
        new ProcessBuilder("python3", "-B", "src/test/python/test_http_api.py", "--verbose")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("RANGELOG_HTTP_URLS", String.join(" ", urls));
    Process python = builder.start();
    try {
      int exitCode = python.waitFor();
      assertThat(exitCode).as(Files.readString(log)).isZero();
    } finally {
      python.destroyForcibly();
    }
  }

  @Test
  @Order(2)
  void consoleShowsBrokersGroupsAndLiveSeals() throws Exception {
    CLUSTER.runCommand("topic create console --ranges 1 --no-autoscale");
    createCaller(0).sendPost("/v1/topics/console/records", createInput(0, 10));
    try (RangelogClient client = CLUSTER.connectClient()) {
      client.joinGroup("console", "billing", GroupOptions.createDefault());
      browser.driver.get(urls.get(2));
      browser.waitForText("#racks", "rack-0 · 1 of 1 up Broker 0.*rack-2 · 1 of 1 up Broker 2");
      browser.waitForText("#groups", "billing 1 .*[0-9.]+ s 7.0 d");
      browser.waitForText("#counters", "Ranges 1 Splits 0");
    }
    assertThat(browser.driver.executeScript(COUNT_PIXELS_SCRIPT, "--split")).isEqualTo(0L);
    CLUSTER.runCommand("topic split console --count 15");
    CLUSTER.runCommand("topic merge console --count 2");
    CLUSTER.runCommand("topic handoff console --count 1");
    browser.waitForText("#counters", "Ranges 14 Splits 15 Merges 2 Handoffs 1");
    assertThat(browser.driver.executeScript(COUNT_PIXELS_SCRIPT, "--handoff")).isNotEqualTo(0L);

    browser.findElement("#chart").click();
    browser.waitForText("#view", "1/8 of the keys");
    browser.findElement("#zoom-out").click();
    browser.waitForText("#view", "All keys");

    CLUSTER.runCommand("broker drain 0");
    browser.waitForText("#racks", "Broker 0 ?up, drained .*Broker 1 ?up 127");
    CLUSTER.runCommand("broker activate 0");
    assertThat(browser.takeErrors()).isEmpty();

    // The error repeats the window from the URL.
    browser.driver.get(urls.get(2) + "/#topic=console&window=<img src=x>");
    browser.waitForText("#key-space-error", "INVALID_ARGUMENT: '<img src=x>' is not a duration");
    assertThat(browser.driver.findElements(By.cssSelector("main img"))).isEmpty();
  }

  @Test
  @Order(3)
  void pageOfAnotherOriginCanNeitherWriteNorRead(@TempDir Path site) throws Exception {
    CLUSTER.runCommand("topic create origins");
    String script =
        """
        const [url, done] = arguments;
        const body = '{"key": "k", "value": "v"}';
        const report = (response) => response.status;
        fetch(url, {method: "POST", mode: "no-cors", body}).catch(() => {})
            .then(() => fetch(url + "?timeout=0")).then(report, () => "blocked").then(done);
        """;
    String path = "/v1/topics/origins/records";
    var server =
        SimpleFileServer.createFileServer(
            ANY_LOOPBACK_PORT, site, SimpleFileServer.OutputLevel.NONE);
    server.start();
    try {
      browser.driver.get("http://127.0.0.1:" + server.getAddress().getPort());
      assertThat(browser.driver.executeAsyncScript(script, urls.get(0) + path))
          .isEqualTo("blocked");
    } finally {
      server.stop(0);
    }
    // After DNS rebinding, the broker's port is the page's own origin.
    browser.driver.get(urls.get(0).replace("127.0.0.1", Browser.FOREIGN_HOST));
    assertThat(browser.driver.executeAsyncScript(script, path)).isEqualTo(403L);
    assertThat(CLUSTER.runCommand("consume origins --until-end").output()).isEmpty();

    browser.driver.get(urls.get(0));
    assertThat(browser.driver.executeAsyncScript(script, path)).isEqualTo(200L);
    assertThat(CLUSTER.runCommand("consume origins --until-end").output()).hasLineCount(1);
    browser.driver.get("about:blank");
  }

  @Test
  @Order(4)
  void streamThatIsNotReadYieldsItsConsumerAndLaterContinuesExactly() throws Exception {
    CLUSTER.runCommand("topic create stalled --no-autoscale");
    // Escapes make each record 60 kB of JSON, so the topic exceeds any socket buffer.
    int recordCount = 400;
    String padding =
        ",\"headers\":[{\"name\":\"padding\",\"value\":\"" + "\\u0001".repeat(10_000) + "\"}]";
    CLUSTER
        .tryCommand("produce stalled", createInput(0, recordCount).replace("}", padding + "}"))
        .requireSuccess();
    try (SmallGateway gateway = new SmallGateway()) {
      String path = "/v1/topics/stalled/";
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(gateway.caller.url() + path + "events?untilEnd"))
              .build();
      try (InputStream stalled =
          CLIENT.send(request, HttpResponse.BodyHandlers.ofInputStream()).body()) {
        // The stream fails instead of waiting if it needs the only consumer during this request.
        TestCluster.waitUntil(
            "a poll gets the only consumer",
            () -> gateway.caller.sendGet(path + "records?maxRecords=1").status() == 200);
        StringBuilder output = new StringBuilder();
        String lastEventId =
            readEvents(
                new String(stalled.readAllBytes(), UTF_8).lines().iterator(), recordCount, output);
        readEvents(
            gateway.caller.openEvents(path + "events?untilEnd", lastEventId), recordCount, output);
        assertExactRecords(output.toString().replace(padding, ""), 0, recordCount);
      }
    }
  }

  @Test
  @Order(4)
  void eventSourceGetsAnOverloadAsAnEvent() throws Exception {
    CLUSTER.runCommand("topic create overload --ranges 1");
    try (SmallGateway gateway = new SmallGateway()) {
      String path = "/v1/topics/overload/";
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(gateway.caller.url() + path + "events?untilEnd"))
              .header("Accept", "text/event-stream")
              .build();
      assertThat(
              CLIENT
                  .send(request, HttpResponse.BodyHandlers.ofString())
                  .headers()
                  .firstValue("X-Accel-Buffering"))
          .contains("no");
      // The worker takes the only consumer.
      assertThat(gateway.caller.sendPost(path + "groups/billing/workers", "").status())
          .isEqualTo(201);

      HttpResponse<String> response = CLIENT.send(request, HttpResponse.BodyHandlers.ofString());

      assertThat(response.statusCode()).isEqualTo(200);
      assertThat(response.body()).startsWith("event: failure\n").contains("OVERLOADED");
      assertThat(gateway.caller.sendGet(path + "events").formatError()).isEqualTo("503 OVERLOADED");
    }
  }

  @Test
  @Order(5)
  void recordWithoutQuorumHasAnUnknownOutcomeAndIsSafeToRepeat() throws Exception {
    CLUSTER.runCommand("topic create quorum --ranges 1");
    String produce = "/v1/topics/quorum/records?producerId=p&firstSequence=0";
    try (SmallGateway gateway = new SmallGateway()) {
      TestCluster.waitUntil(
          "the producer is connected",
          () -> gateway.caller.sendPost(produce, createInput(0, 1)).status() == 200);
      int leaderId =
          createCaller(1)
              .sendGet("/v1/topics/quorum?ranges")
              .body()
              .at("/ranges/0/replicas/0")
              .intValue();
      List<Integer> followerIds = List.of((leaderId + 1) % 3, (leaderId + 2) % 3);
      for (int brokerId : followerIds) {
        CLUSTER.getBroker(brokerId).pause();
      }
      HttpCaller.Result result =
          gateway.caller.sendPost(produce.replace("=0", "=1"), createInput(1, 3));
      for (int brokerId : followerIds) {
        CLUSTER.getBroker(brokerId).resume();
      }
      assertThat(result.formatError()).isEqualTo("504 TIMEOUT");
      assertThat(result.body().at("/failures/0/outcome").asString()).isEqualTo("UNKNOWN");
      assertThat(result.body().at("/failures/0/lines")).hasToString("[1,2]");
    }
    assertThat(createCaller(1).sendPost(produce, createInput(0, 3)).status()).isEqualTo(200);
    assertExactRecords(CLUSTER.runCommand("consume quorum --until-end").output(), 0, 3);
  }

  @Test
  @Order(6)
  void producerAndStreamContinueOnAnotherBrokerAfterAKill() throws Exception {
    CLUSTER.runCommand("topic create failover --ranges 6");
    String produce = "/v1/topics/failover/records?producerId=p&firstSequence=0";
    String events = "/v1/topics/failover/events?maxRecords=50";
    assertThat(createCaller(0).sendPost(produce, createInput(0, 500)).status()).isEqualTo(200);
    StringBuilder output = new StringBuilder();
    String lastEventId = readEvents(createCaller(0).openEvents(events, ""), 120, output);
    CLUSTER.getBroker(0).kill();

    JsonNode result = createCaller(1).sendPost(produce, createInput(0, 1000)).body();
    assertThat(result.get("duplicates").intValue()).isEqualTo(500);
    readEvents(createCaller(2).openEvents(events + "&untilEnd", lastEventId), 1000, output);
    assertExactRecords(output.toString(), 0, 1000);
    browser.driver.get(urls.get(2));
    browser.waitForText("#racks", "rack-0 · 0 of 1 up Broker 0 ?down");
  }

  /** Appends whole events as JSON Lines until there are enough, and returns the last event ID. */
  private static String readEvents(Iterator<String> lines, int recordCount, StringBuilder output) {
    String lastEventId = "";
    while (lines.hasNext()) {
      String line = lines.next();
      if (line.startsWith("data: [")) {
        JsonMapper.shared()
            .readTree(line.substring("data: ".length()))
            .forEach(record -> output.append(record).append('\n'));
      } else if (line.startsWith("id: ")) {
        lastEventId = line.substring("id: ".length());
        if (output.toString().lines().count() >= recordCount) {
          break;
        }
      }
    }
    return lastEventId;
  }

  private static HttpCaller createCaller(int brokerId) throws IOException {
    return new HttpCaller(CLIENT, CLUSTER.getBroker(brokerId).findHttpUrl().orElseThrow(), "");
  }

  /** A gateway in this process, with one consumer and a short send timeout. */
  private static final class SmallGateway implements AutoCloseable {
    private static final Duration SEND_TIMEOUT = Duration.ofMillis(400);

    private final HttpServer server;
    private final Api api;
    private final HttpCaller caller;

    SmallGateway() throws IOException {
      ClientConfig config =
          ClientConfig.createBuilder(Files.readString(directory.resolve("bootstrap")))
              .setSendTimeout(SEND_TIMEOUT)
              .build();
      server =
          new HttpServer(
              ANY_LOOPBACK_PORT,
              null,
              new HttpLimits(
                  16, 16, 1 << 20, 64 << 20, Duration.ofHours(1), new SharedHeapBudget()),
              new OriginPolicy(List.of(), List.of(), /* usesTls= */ false));
      api =
          new Api(
              _ -> RangelogClient.connect(config),
              new ApiLimits(1, 1, 1 << 20, 1 << 20, 1 << 20, SEND_TIMEOUT, new SharedHeapBudget()));
      server.serveRoutes(api.createRoutes(config::clusterId));
      caller = new HttpCaller(CLIENT, "http://127.0.0.1:" + server.getPort(), "");
    }

    @Override
    public void close() {
      server.close();
      api.close();
    }
  }
}
