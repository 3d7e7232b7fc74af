package io.rangelog.cli.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.rangelog.cli.CommandResult;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.StartPosition;
import io.rangelog.localcluster.LocalCredentials;
import io.rangelog.protocol.proto.TopicSettings;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Producer namespaces and quotas on nine broker processes, whose clients use forwarders. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ForwardedTokensIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final int BROKER_COUNT = 9;
  private static final int RECORD_COUNT = 1000;
  private static final Duration SEND_TIMEOUT = Duration.ofSeconds(6);

  /** Each of nine leaders then gets what 100 KB/s pass in 9 s. */
  private static final int QUOTA_VALUE_BYTES = 8000;

  @TempDir static Path directory;

  private static LocalCredentials credentials;
  private static HttpClient httpClient;
  private static RangelogClient admin;
  private static List<String> tokens;

  @BeforeAll
  static void startCluster() throws Exception {
    credentials = new LocalCredentials(directory);
    credentials.createFiles();
    tokens =
        Stream.of("billing", "reports", "billing", "slow --produce-rate=100KB")
            .map(
                name ->
                    "token create "
                        + name
                        + " --produce=parcels --tokens-file="
                        + credentials.getTokensFile())
            .map(line -> CommandResult.runCommand("", List.of(line.split(" ", -1))))
            .map(result -> result.requireSuccess().output().strip())
            .toList();
    CLUSTER.startCluster(
        directory, BROKER_COUNT, "--secure", "--set=cluster.shardCount=1", "--set=warm-up=0s");
    var context =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(credentials.getCertificateFile().toFile())
            .build();
    httpClient = HttpClient.newBuilder().sslContext(((JdkSslContext) context).context()).build();
    admin = RangelogClient.connect(createConfig(credentials.readClientSecurity().token()).build());
    admin
        .getAdmin()
        .createTopic("parcels", 256, TopicSettings.newBuilder().setAutoscale(false).build());
  }

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
    admin.close();
    httpClient.shutdownNow();
  }

  @Test
  void forwardedAndDirectRecordsHaveTheNamespaceOfTheirToken() throws Exception {
    for (String token : tokens.subList(0, 2)) {
      try (RangelogClient client = connectThroughForwarders(createConfig(token))) {
        sendForwardedRecords(client, 200);
      }
    }
    assertThat(countStoredRecords(200)).isEqualTo(2 * RECORD_COUNT);

    try (RangelogClient client = connectThroughForwarders(createConfig(tokens.get(2)))) {
      assertThat(sendForwardedRecords(client, 200)).containsOnly(SendResult.DUPLICATE);
    }

    for (int number = 0; number < BROKER_COUNT; number++) {
      // A client with one leader connects directly.
      try (RangelogClient client = RangelogClient.connect(createConfig(tokens.get(1)).build())) {
        assertThat(sendRecord(client.createProducer("parcels", "main"), number, 200).join())
            .isEqualTo(SendResult.DUPLICATE);
      }
    }
  }

  @Test
  void quotaDelaysSendsBeyondTheirTimeoutAndFailsNone() throws Exception {
    try (RangelogClient client =
        connectThroughForwarders(createConfig(tokens.get(3)).setSendTimeout(SEND_TIMEOUT))) {
      long startNanos = System.nanoTime();

      sendForwardedRecords(client, QUOTA_VALUE_BYTES);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(SEND_TIMEOUT);
    }
    assertThat(countStoredRecords(QUOTA_VALUE_BYTES)).isEqualTo(RECORD_COUNT);
  }

  private static int countStoredRecords(int valueBytes) {
    int recordCount = 0;
    ConsumerOptions options = ConsumerOptions.createDefault().withStopAtEnd(true);
    try (Consumer consumer = admin.createConsumer("parcels", StartPosition.earliest(), options)) {
      while (!consumer.isAtEnd()) {
        for (ConsumerRecord record : consumer.poll(Duration.ofSeconds(1))) {
          recordCount += record.getValue().length == valueBytes ? 1 : 0;
        }
      }
    }
    return recordCount;
  }

  private static ClientConfig.Builder createConfig(String token) throws IOException {
    return ClientConfig.createBuilder(Files.readString(directory.resolve("bootstrap")).strip())
        .setSecurity(credentials.readClientSecurity().withToken(token));
  }

  private static RangelogClient connectThroughForwarders(ClientConfig.Builder config)
      throws Exception {
    RangelogClient client = RangelogClient.connect(config.build());
    Producer producer = client.createProducer("parcels");
    TestCluster.waitUntil(
        "a third of the client's bytes are forwarded",
        () -> {
          double startBytes = sumForwardedBytes();
          for (int number = 0; number < 101; number++) {
            var _ = producer.send(NumberedRecords.getKey(number).getBytes(UTF_8), new byte[300]);
          }
          // Cold brokers may take longer than the send timeout for their first records.
          producer.flushAsync().exceptionally(_ -> null).join();
          return sumForwardedBytes() - startBytes > 101 * 150;
        });
    return client;
  }

  private static List<SendResult> sendForwardedRecords(RangelogClient client, int valueBytes)
      throws Exception {
    double startBytes = sumForwardedBytes();
    SequencedProducer producer = client.createProducer("parcels", "main");
    List<CompletableFuture<SendResult>> sends =
        IntStream.range(0, RECORD_COUNT)
            .mapToObj(number -> sendRecord(producer, number, valueBytes))
            .toList();
    producer.flush();
    assertThat(sumForwardedBytes() - startBytes).isGreaterThan(RECORD_COUNT * valueBytes / 10.0);
    return sends.stream().map(CompletableFuture::join).toList();
  }

  private static CompletableFuture<SendResult> sendRecord(
      SequencedProducer producer, int number, int valueBytes) {
    return producer.send(
        number, NumberedRecords.getKey(number).getBytes(UTF_8), new byte[valueBytes]);
  }

  private static double sumForwardedBytes() throws Exception {
    String prefix = "rangelog_forwarded_bytes_total ";
    double sizeBytes = 0;
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      URI uri = URI.create(CLUSTER.getBroker(brokerId).findHttpUrl().orElseThrow() + "/metrics");
      sizeBytes +=
          httpClient
              .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofLines())
              .body()
              .filter(line -> line.startsWith(prefix))
              .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
              .sum();
    }
    return sizeBytes;
  }
}
