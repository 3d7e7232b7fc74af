package io.rangelog.bench.kafka.driver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.bench.scenario.Scenario;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.localcluster.BrokerLauncher;
import io.rangelog.localcluster.LocalCluster;
import io.rangelog.localcluster.LocalClusterSettings;
import io.rangelog.protocol.proto.ForceOperations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Rehearses the manual's migration, with its connector file, from a real Kafka broker. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MigrationTest {
  private static final String TOPIC = "parcels";
  private static final int KEY_COUNT = 100;
  private static final int COPIED_COUNT = 300_000;
  private static final int TOTAL_COUNT = 305_000;
  private static final String FAST_START_OPTION = "-XX:TieredStopAtLevel=1";

  @TempDir Path directory;

  @Test
  void cursorAtTheCutoverContinuesAfterKafkasEndOffsets() throws Exception {
    JsonNode scenario = JsonMapper.shared().readTree(KafkaRunTest.SCENARIO);
    LocalClusterSettings settings =
        new LocalClusterSettings(
            1, 0, Duration.ZERO, 0, List.of(FAST_START_OPTION), Map.of("warm-up", "0s"));
    try (KafkaCluster kafka =
            new KafkaCluster(
                Scenario.parse(scenario, "test").cluster(),
                KafkaSettings.parse(scenario, "test", false));
        LocalCluster cluster = LocalCluster.open(directory.resolve("cluster"), settings)) {
      cluster.enableKafka();
      cluster.startBrokers(1);
      String source = kafka.startBrokers();
      String target = cluster.findKafkaBootstrap().orElseThrow();
      cluster.waitUntilReady();
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", source));
          RangelogClient client = RangelogClient.connect(cluster.getBootstrap())) {
        admin.createTopics(List.of(new NewTopic(TOPIC, 6, (short) 1))).all().get();
        produceRecords(source, 0, COPIED_COUNT);
        copyTopic(source, target, cluster, client);

        Cursor cutover = client.resolveCursor(TOPIC, StartPosition.latest());
        produceRecords(target, COPIED_COUNT, TOTAL_COUNT);

        assertThat(readValues(client, StartPosition.after(cutover)))
            .isEqualTo(groupByKey(COPIED_COUNT, TOTAL_COUNT));
        assertThat(readValues(client, StartPosition.earliest()))
            .isEqualTo(groupByKey(0, TOTAL_COUNT));
      }
    }
  }

  /** Splits ranges and kills the broker while MirrorMaker copies. */
  private void copyTopic(String source, String target, LocalCluster cluster, RangelogClient client)
      throws Exception {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                FAST_START_OPTION, "-Xmx512m", "org.apache.kafka.connect.cli.ConnectStandalone"));
    Matcher blocks =
        Pattern.compile("```properties\n# (\\S+)\n([^`]*)```")
            .matcher(Files.readString(Path.of("../docs/develop/kafka.md")));
    while (blocks.find()) {
      String text =
          blocks
              .group(2)
              .replace("kafka-1:9092", source)
              .replace("broker-1:9400", target)
              .replace(":8083", ":0");
      arguments.add(Files.writeString(directory.resolve(blocks.group(1)), text).toString());
    }
    Path logFile = directory.resolve("connect.log");
    Process connect =
        BrokerLauncher.prepareJvm(0, directory, 0, arguments)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      waitForRecords(client, 1, connect, logFile);
      client.getAdmin().forceOperations(TOPIC, ForceOperations.Kind.SPLIT, 20);
      cluster.getBroker(0).kill();
      cluster.getBroker(0).start();
      cluster.waitUntilReady();
      waitForRecords(client, COPIED_COUNT, connect, logFile);
    } finally {
      connect.destroyForcibly().waitFor();
    }
  }

  private static void waitForRecords(
      RangelogClient client, int recordCount, Process connect, Path logFile) throws Exception {
    while (!client.getAdmin().listTopics().contains(TOPIC)
        || readValues(client, StartPosition.earliest()).values().stream().mapToInt(List::size).sum()
            < recordCount) {
      if (connect.waitFor(Duration.ofMillis(200))) {
        throw new AssertionError(Files.readString(logFile));
      }
    }
  }

  private static void produceRecords(String bootstrap, int firstValue, int endValue) {
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", bootstrap),
            new StringSerializer(),
            new StringSerializer())) {
      for (int value = firstValue; value < endValue; value++) {
        var _ =
            producer.send(new ProducerRecord<>(TOPIC, formatKey(value), Integer.toString(value)));
      }
    }
  }

  private static Map<String, List<Integer>> readValues(RangelogClient client, StartPosition start) {
    Map<String, List<Integer>> values = new HashMap<>();
    try (var consumer =
        client.createConsumer(TOPIC, start, ConsumerOptions.createDefault().withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        for (ConsumerRecord record : consumer.poll(Duration.ofSeconds(1))) {
          values
              .computeIfAbsent(new String(record.getKey(), UTF_8), _ -> new ArrayList<>())
              .add(Integer.valueOf(new String(record.getValue(), UTF_8)));
        }
      }
    }
    return values;
  }

  private static Map<String, List<Integer>> groupByKey(int firstValue, int endValue) {
    return IntStream.range(firstValue, endValue)
        .boxed()
        .collect(Collectors.groupingBy(MigrationTest::formatKey));
  }

  private static String formatKey(int value) {
    return "parcel-" + value % KEY_COUNT;
  }
}
