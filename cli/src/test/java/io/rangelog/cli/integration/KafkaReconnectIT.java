package io.rangelog.cli.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Unmodified idempotent producers lose every seventh response, and with it their connection. Each
 * record is written as KEY=VALUE.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaReconnectIT {
  private static final Path JAVASCRIPT_DIRECTORY = Path.of("src/test/javascript");
  private static final List<String> RECORDS =
      IntStream.range(0, 1000).mapToObj(index -> "key-" + index % 7 + "=" + index).toList();

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  @TempDir static Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    runProcess(
        "", "bash", "-c", "source ../../../../bin/install-npm-packages.sh && install_npm_packages");
    CLUSTER.startCluster(directory, 1, "--kafka", "--set=warm-up=0s");
  }

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
  }

  @Test
  void javaClientStaysExactWithoutAnError() throws Exception {
    try (KafkaProxy proxy = startProxy("java");
        KafkaProducer<String, String> producer = createProducer(proxy)) {
      List<Future<?>> results = new ArrayList<>();
      for (String record : RECORDS) {
        String[] fields = record.split("=", -1);
        results.add(producer.send(new ProducerRecord<>("java", fields[0], fields[1])));
      }
      for (Future<?> result : results) {
        result.get();
      }
      assertExact(proxy, RECORDS, "java");
    }
  }

  @Test
  void librdkafkaStaysExactWithoutAnError() throws Exception {
    try (KafkaProxy proxy = startProxy("kcat")) {
      runProcess(
          String.join("\n", RECORDS),
          ("kcat -PE -K= -t kcat -Xenable.idempotence=true -Xbatch.num.messages=20"
                  + " -Xreconnect.backoff.max.ms=100 -b "
                  + proxy.getAddress())
              .split(" ", -1));
      assertExact(proxy, RECORDS, "kcat");
    }
  }

  @Test
  void sequentialKafkaJsStaysExactWithoutAnError() throws Exception {
    try (KafkaProxy proxy = startProxy("parcels", "invoices")) {
      List<String> acknowledged = runKafkaJs(proxy, 1, "parcels", "invoices");

      assertThat(acknowledged).hasSize(50);
      assertExact(proxy, acknowledged, "parcels", "invoices");
    }
  }

  /** KafkaJS gives the sequence of a request without a response to the next waiting send. */
  @Test
  void concurrentKafkaJsGetsAnErrorForEachRecordThatIsNotStored() throws Exception {
    try (KafkaProxy proxy = startProxy("concurrent")) {
      List<String> acknowledged = runKafkaJs(proxy, 4, "concurrent");

      assertThat(proxy.getLostCount()).isPositive();
      assertThat(proxy.getErrors()).isSubsetOf(Errors.NONE, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
      List<String> stored = readRecords(CLUSTER, "concurrent");
      assertThat(stored).doesNotHaveDuplicates();
      // KafkaJS also fails some stored sends by itself, with "Broker not connected".
      assertThat(groupByKey(stored.stream().filter(acknowledged::contains).toList()))
          .isEqualTo(groupByKey(acknowledged));
    }
  }

  static KafkaProducer<String, String> createProducer(KafkaProxy proxy) {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers", proxy.getAddress(),
            "batch.size", "300",
            "delivery.timeout.ms", "120000"),
        new StringSerializer(),
        new StringSerializer());
  }

  static List<String> readRecords(TestCluster cluster, String topic) throws IOException {
    List<String> records = new ArrayList<>();
    try (RangelogClient client = cluster.connectClient();
        var consumer =
            client.createConsumer(
                topic,
                StartPosition.earliest(),
                ConsumerOptions.createDefault().withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          records.add(
              new String(record.getKey(), UTF_8) + "=" + new String(record.getValue(), UTF_8));
        }
      }
    }
    return records;
  }

  private static KafkaProxy startProxy(String... topics) throws IOException {
    for (String topic : topics) {
      CLUSTER.runCommand("topic create " + topic + " --ranges 4 --kafka-partitions 2");
    }
    return new KafkaProxy(
        Files.readString(directory.resolve("kafka-bootstrap")).strip(), number -> number % 7 == 0);
  }

  private static void assertExact(KafkaProxy proxy, List<String> expected, String... topics)
      throws IOException {
    for (String topic : topics) {
      assertThat(groupByKey(readRecords(CLUSTER, topic))).isEqualTo(groupByKey(expected));
    }
    assertThat(proxy.getLostCount()).isGreaterThan(2);
    assertThat(proxy.getErrors()).containsExactly(Errors.NONE);
  }

  private static Map<String, List<String>> groupByKey(List<String> records) {
    return records.stream().collect(Collectors.groupingBy(record -> record.split("=", -1)[0]));
  }

  private static List<String> runKafkaJs(KafkaProxy proxy, int senderCount, String... topics)
      throws Exception {
    String command =
        "node kafkajs-producer.js %s %d 50 %s"
            .formatted(proxy.getAddress(), senderCount, String.join(" ", topics));
    return runProcess("", command.split(" ", -1));
  }

  private static List<String> runProcess(String input, String... command) throws Exception {
    Path errorFile = Files.createTempFile(directory, "process", ".log");
    Process process =
        new ProcessBuilder(command)
            .directory(JAVASCRIPT_DIRECTORY.toFile())
            .redirectInput(
                Files.writeString(Files.createTempFile(directory, "input", ".txt"), input).toFile())
            .redirectError(errorFile.toFile())
            .start();
    try {
      List<String> lines = process.inputReader(UTF_8).lines().toList();
      assertThat(process.waitFor()).as(Files.readString(errorFile)).isZero();
      return lines;
    } finally {
      process.destroyForcibly();
    }
  }
}
