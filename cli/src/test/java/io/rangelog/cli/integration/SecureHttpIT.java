package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.createInput;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.rangelog.cli.CommandResult;
import io.rangelog.localcluster.LocalCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** HTTPS and bearer tokens on a broker process. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecureHttpIT {
  private static final String RECORDS_PATH = "/v1/topics/parcels/records";
  private static final Duration MIN_QUOTA_PAUSE = Duration.ofMillis(1_500);
  private static final String WORKERS_PATH = "/v1/topics/parcels/groups/reader/workers";

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  @TempDir static Path directory;
  private static LocalCredentials credentials;
  private static HttpClient client;
  private static String url;
  private static HttpCaller admin;
  private static HttpCaller reader;
  private static HttpCaller writer;

  @BeforeAll
  static void startCluster() throws Exception {
    credentials = new LocalCredentials(directory);
    credentials.createFiles();
    String readerToken = createToken("reader", "--consume=parcels");
    String writerToken = createToken("writer", "--produce=parcels");
    CLUSTER.startCluster(
        directory, 1, "--secure", "--set=warm-up=0s", "--set=cluster.shardCount=1");
    client = HttpClient.newBuilder().sslContext(createTlsContext()).build();
    url = CLUSTER.getBroker(0).findHttpUrl().orElseThrow();
    admin = new HttpCaller(client, url, credentials.readClientSecurity().token());
    reader = new HttpCaller(client, url, readerToken);
    writer = new HttpCaller(client, url, writerToken);
    for (String topic : List.of("parcels", "secret")) {
      assertThat(admin.sendPost("/v1/topics", "{\"name\": \"" + topic + "\"}").status())
          .isEqualTo(201);
    }
    assertThat(writer.sendPost(RECORDS_PATH, createInput(0, 1)).status()).isEqualTo(200);
  }

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
    client.shutdownNow();
    assertThat(CLUSTER.getBroker(0).getLogFile()).content().doesNotContain(reader.token());
  }

  /** A client checks no certificate when it resumes, so it would miss a revocation or an expiry. */
  @Test
  void sessionIsNotResumedAfterItsTimeout() throws Exception {
    SSLContext context = createTlsContext();
    long creationMillis = readSessionCreationMillis(context);
    Thread.sleep(Duration.ofSeconds(3));

    assertThat(readSessionCreationMillis(context)).isGreaterThan(creationMillis);
  }

  private static SSLContext createTlsContext() throws IOException {
    var context =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(credentials.getCertificateFile().toFile())
            .build();
    return ((JdkSslContext) context).context();
  }

  /** A resumed session keeps its creation time. A ticket arrives before the response. */
  private static long readSessionCreationMillis(SSLContext context) throws Exception {
    try (HttpClient caller = HttpClient.newBuilder().sslContext(context).build()) {
      HttpRequest request = HttpRequest.newBuilder(URI.create(url).resolve("/healthz")).build();
      return caller
          .send(request, HttpResponse.BodyHandlers.discarding())
          .sslSession()
          .orElseThrow()
          .getCreationTime();
    }
  }

  @Test
  void requestsNeedTlsAndAKnownToken() throws Exception {
    assertThatThrownBy(
            () -> new HttpCaller(client, url.replace("https", "http"), "").sendGet("/v1/cluster"))
        .isInstanceOf(IOException.class);
    for (String token : List.of("", "unknown", "two words")) {
      HttpCaller caller = new HttpCaller(client, url, token);
      assertThat(List.of(caller.sendGet("/v1/cluster"), caller.sendPost(RECORDS_PATH, "{}")))
          .map(HttpCaller.Result::formatError)
          .containsOnly("401 UNAUTHENTICATED");
    }
  }

  @Test
  void brokerChecksTheRightsOfEachToken() throws Exception {
    // The gateway now caches a consumer and a worker of the reader, and a producer of the writer.
    String cursor = reader.sendGet(RECORDS_PATH).body().get("cursor").asString();
    String workerId = reader.sendPost(WORKERS_PATH, "").body().get("workerId").asString();
    assertThat(
            List.of(
                writer.sendGet(RECORDS_PATH + "?cursor=" + cursor),
                writer.sendPost(WORKERS_PATH, ""),
                writer.sendGet("/v1/topics/parcels/hot-keys"),
                writer.sendPost("/v1/topics/secret/records", createInput(0, 1)),
                reader.sendPost(RECORDS_PATH, createInput(0, 1)),
                reader.sendGet("/v1/topics/secret/events"),
                reader.sendGet("/v1/topics/secret/key-space"),
                reader.sendPost("/v1/topics/parcels/split", "")))
        .map(HttpCaller.Result::formatError)
        .containsOnly("403 PERMISSION_DENIED");
    assertThat(writer.sendPost(WORKERS_PATH + "/" + workerId + "/poll", "").formatError())
        .isEqualTo("404 WORKER_NOT_FOUND");
  }

  @Test
  void groupMetricsShowThatTheTokenLacksRights() throws Exception {
    assertThat(writer.sendGet("/v1/groups").status()).isEqualTo(200);
    assertThat(writer.sendGet("/v1/groups/metrics").formatError())
        .isEqualTo("403 PERMISSION_DENIED");
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url).resolve("/v1/groups/metrics"))
            .header("Authorization", "Bearer " + reader.token())
            .build();
    assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
        .contains("\nrangelog_group_listed_topics 1\n");
  }

  @Test
  void servicesShareNoProducerIdOrGroupAndARotationStoresNoRetryTwice() throws Exception {
    List<HttpCaller> callers = new ArrayList<>();
    for (String name : List.of("billing", "reports", "billing")) {
      String token = createToken(name, "--produce=secret", "--consume=secret");
      callers.add(new HttpCaller(client, url, token));
    }
    waitForProduceStatus(callers.getLast(), 200);

    List<Integer> appendedCounts = new ArrayList<>();
    List<Integer> joinStatuses = new ArrayList<>();
    for (HttpCaller caller : callers) {
      String path = "/v1/topics/secret/records?producerId=main&firstSequence=0";
      appendedCounts.add(caller.sendPost(path, createInput(0, 3)).body().get("appended").asInt());
      joinStatuses.add(caller.sendPost("/v1/topics/secret/groups/billing/workers", "").status());
    }

    assertThat(appendedCounts).containsExactly(3, 3, 0);
    assertThat(joinStatuses).containsExactly(201, 403, 201);
  }

  @Test
  void quotasDelayRecordsWhoseBytesTheMetricsCount() throws Exception {
    admin.sendPost("/v1/topics", "{\"name\": \"limited\"}");
    String token =
        createToken(
            "slow",
            "--produce=limited --consume=limited --produce-rate=100KB --consume-rate=100KB");
    HttpCaller caller = new HttpCaller(client, url, token);
    waitForProduceStatus(caller, 403);
    String path = "/v1/topics/limited/records";
    byte[] value = new byte[300_000];
    new Random(1).nextBytes(value);
    String line =
        "{\"key\": \"k\", \"value\": \"%s\"}".formatted(Base64.getEncoder().encodeToString(value));

    // Each pause is a lower bound, which a slow machine cannot break.
    long startNanos = System.nanoTime();
    // A new automatic producer would send its first record twice, to learn the send time.
    assertThat(caller.sendPost(path + "?producerId=p&firstSequence=0", line).status())
        .isEqualTo(200);
    assertThat(caller.sendPost(path, createInput(0, 1)).status()).isEqualTo(200);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(MIN_QUOTA_PAUSE);

    startNanos = System.nanoTime();
    Iterator<String> events = caller.openEvents("/v1/topics/limited/events?from=earliest", "");
    skipEventsThrough(events, "\"k\"");
    admin.sendPost(path, "{\"key\": \"last\", \"value\": \"\"}");
    skipEventsThrough(events, "\"last\"");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(MIN_QUOTA_PAUSE);

    HttpRequest.Builder scrape = HttpRequest.newBuilder(URI.create(url + "/metrics"));
    assertThat(client.send(scrape.build(), HttpResponse.BodyHandlers.ofString()).body())
        .contains("rangelog_ready")
        .doesNotContain("client_bytes");
    scrape.header("Authorization", "Bearer " + token);
    assertThat(client.send(scrape.build(), HttpResponse.BodyHandlers.ofString()).body())
        .doesNotContain("parcels")
        .containsPattern("direction=.produce.,token=.slow.,topic=.limited.} 4\\d{5}\\.")
        .containsPattern("direction=.consume.,token=.slow.,topic=.limited.} [34]\\d{5}\\.");
    assertThat(CLUSTER.getBroker(0).getLogFile())
        .content()
        .containsOnlyOnce("Token 'admin' requested {topic_name: \"limited\" create_topic");
  }

  private static void skipEventsThrough(Iterator<String> events, String text) {
    assertThat(Stream.generate(events::next).anyMatch(line -> line.contains(text))).isTrue();
  }

  @Test
  void revocationEndsStreamsAndCachedProducersUntilTheTokenReturns() throws Exception {
    String tokensBefore = Files.readString(credentials.getTokensFile());
    HttpCaller caller =
        new HttpCaller(client, url, createToken("revoked", "--produce=secret", "--consume=secret"));
    String tokensAfter = Files.readString(credentials.getTokensFile());
    waitForProduceStatus(caller, 200);
    Iterator<String> events = caller.openEvents("/v1/topics/secret/events", "");

    replaceTokensFile(tokensBefore);
    assertThat(events).toIterable().anyMatch(line -> line.contains("UNAUTHENTICATED"));
    assertThat(caller.sendPost("/v1/topics/secret/records", createInput(0, 1)).formatError())
        .isEqualTo("401 UNAUTHENTICATED");

    replaceTokensFile(tokensAfter);
    waitForProduceStatus(caller, 200);
  }

  @Test
  void removedRightEndsLongPollDespitePrefetchedRecords() throws Exception {
    String token = createToken("demoted", "--produce=secret", "--consume=secret");
    HttpCaller caller = new HttpCaller(client, url, token);
    waitForProduceStatus(caller, 200);
    caller.sendPost("/v1/topics/secret/records", createInput(0, 10));
    String pollPath = "/v1/topics/secret/records?maxRecords=1&timeout=30s";
    String cursor = caller.sendGet(pollPath).body().path("cursor").asString();

    replaceTokensFile(
        Files.readString(credentials.getTokensFile())
            .replaceAll("(?m)^(demoted .*) produce=secret consume=secret", "$1 consume=other"));
    waitForProduceStatus(caller, 403);

    assertThat(caller.sendGet(pollPath + "&cursor=" + cursor).formatError())
        .isEqualTo("403 PERMISSION_DENIED");
  }

  @Test
  void consoleAsksForATokenAndShowsOnlyItsTopics() throws Exception {
    try (Browser browser =
        new Browser("--ignore-certificate-errors-spki-list=" + hashPublicKey())) {
      browser.driver.get(url);
      browser.waitForText("#token-form", "needs a token");
      assertThat(browser.findElement("#racks").getText()).isEmpty();
      browser.findElement("#token").sendKeys("€\n");
      assertThat(browser.findElement("#token").getDomProperty("validationMessage")).isNotEmpty();
      browser.findElement("#token").clear();
      browser.findElement("#token").sendKeys(reader.token() + "\n");
      browser.waitForText("#counters", "Ranges 1");
      browser.waitForText("#racks", "Broker 0");
      assertThat(browser.findElement("#topic").getText().strip()).isEqualTo("parcels");
      assertThat(browser.driver.getCurrentUrl()).doesNotContain(reader.token());
      browser.driver.executeScript("sessionStorage.setItem('rangelog-token', 'revoked')");
      browser.waitForText("#cluster-error", "UNAUTHENTICATED");
      assertThat(browser.findElement("body").getText())
          .doesNotContain("parcels", "Broker 0", "Ranges", "brokers up");
      browser.findElement("#sign-out").click();
      browser.waitForText("#token-form", "needs a token");
    }
  }

  private static void waitForProduceStatus(HttpCaller caller, int status) throws Exception {
    TestCluster.waitUntil(
        "produce returns " + status,
        () -> caller.sendPost("/v1/topics/secret/records", createInput(0, 1)).status() == status);
  }

  private static String createToken(String name, String... rights) {
    String commandLine = "token create " + name + " " + String.join(" ", rights);
    List<String> arguments = new ArrayList<>(List.of(commandLine.split(" ", -1)));
    arguments.add("--tokens-file=" + credentials.getTokensFile());
    return CommandResult.runCommand("", arguments).requireSuccess().output().strip();
  }

  private static void replaceTokensFile(String contents) throws IOException {
    Files.move(
        Files.writeString(directory.resolve("tokens.new"), contents),
        credentials.getTokensFile(),
        StandardCopyOption.ATOMIC_MOVE);
  }

  /** Chromium then trusts exactly the broker's certificate. */
  private static String hashPublicKey() throws Exception {
    try (InputStream input = Files.newInputStream(credentials.getCertificateFile())) {
      byte[] key =
          CertificateFactory.getInstance("X.509")
              .generateCertificate(input)
              .getPublicKey()
              .getEncoded();
      return Base64.getEncoder().encodeToString(MessageDigest.getInstance("SHA-256").digest(key));
    }
  }
}
