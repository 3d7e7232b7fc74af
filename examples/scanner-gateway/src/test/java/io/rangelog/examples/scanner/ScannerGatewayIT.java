package io.rangelog.examples.scanner;

import static io.rangelog.examples.testing.ExampleFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.StartPosition;
import io.rangelog.examples.testing.ExampleFixture;
import io.rangelog.examples.testing.ExampleProcess;
import io.rangelog.localcluster.LocalBrokerProcess;
import io.rangelog.localcluster.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gateway processes and a broker process. */
@Timeout(180)
class ScannerGatewayIT {
  private static final int SCANS_PER_PROCESS = 200;

  @TempDir private Path directory;
  private final List<String> expectedScans = new ArrayList<>();
  private final List<String> unansweredScans = new ArrayList<>();
  private ExampleFixture fixture;
  private RangelogClient client;
  private int scanCount;

  @BeforeEach
  void startCluster() throws Exception {
    fixture = new ExampleFixture(directory);
    LocalCluster cluster = fixture.getCluster();
    cluster.startBrokers(1);
    client = RangelogClient.connect(cluster.getBootstrap());
    cluster.waitUntilReady();
    client.getAdmin().createTopic("parcels");
  }

  @AfterEach
  void stopProcesses() throws IOException {
    client.close();
    fixture.close();
  }

  @Test
  void everyAcceptedScanIsStoredOnceAndInOrderAcrossKills() throws Exception {
    killWhileTheClusterIsUnreachable();
    killBetweenSendAndDeletion();
    killWhileAcceptingScans();
    runUntilEndOfInput("outbox.db");
    // Sequences continue after the outbox was empty, and start again in a new file.
    runUntilEndOfInput("outbox.db");
    runUntilEndOfInput("replacement.db");

    List<String> storedScans = readTopic();
    assertThat(storedScans).doesNotHaveDuplicates();
    // The scan that was being accepted at the kill may be stored without an answer.
    unansweredScans.stream().findFirst().ifPresent(storedScans::remove);
    assertThat(groupByParcel(storedScans)).isEqualTo(groupByParcel(expectedScans));
  }

  @Test
  void restoredOutboxRepeatsNoScanAndDropsNoNewOne() throws Exception {
    killWhileTheClusterIsUnreachable();
    try (Connection connection = connectToOutbox();
        Statement statement = connection.createStatement()) {
      statement.execute("VACUUM INTO '%s'".formatted(directory.resolve("backup.db")));
    }
    runUntilEndOfInput("outbox.db");
    Files.copy(directory.resolve("backup.db"), directory.resolve("restored.db"));
    runUntilEndOfInput("restored.db");

    assertThat(groupByParcel(readTopic())).isEqualTo(groupByParcel(expectedScans));
  }

  @Test
  void copyOfTheOutboxOfATerminatedGatewayHasEveryScan() throws Exception {
    LocalBrokerProcess broker = fixture.getCluster().getBroker(0);
    broker.pause();
    ExampleProcess gateway = startGateway("outbox.db");
    expectedScans.addAll(writeScans(gateway));
    waitForAnswers(gateway, SCANS_PER_PROCESS);
    gateway.process().toHandle().destroy();
    gateway.process().waitFor();
    broker.resume();

    assertThat(directory.resolve("outbox.db-wal")).doesNotExist();
    Files.copy(directory.resolve("outbox.db"), directory.resolve("restored.db"));
    runUntilEndOfInput("restored.db");

    assertThat(groupByParcel(readTopic())).isEqualTo(groupByParcel(expectedScans));
  }

  @Test
  void scansOfAnOutboxWithOneProducerIdKeepThatId() throws Exception {
    try (Connection connection = connectToOutbox();
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(
          """
          CREATE TABLE scans (
            sequence INTEGER PRIMARY KEY AUTOINCREMENT, parcel_id TEXT NOT NULL, event TEXT NOT NULL);
          CREATE TABLE producer AS SELECT 'scanner-1' AS id;
          INSERT INTO scans VALUES (1, 'parcel-1', 'stored'), (2, 'parcel-1', 'pending');
          """);
    }
    try (SequencedProducer producer = client.createProducer("parcels", "scanner-1")) {
      producer.send(1, "parcel-1".getBytes(UTF_8), "stored".getBytes(UTF_8)).join();
    }
    expectedScans.addAll(List.of("parcel-1 stored", "parcel-1 pending"));

    runUntilEndOfInput("outbox.db");

    assertThat(groupByParcel(readTopic())).isEqualTo(groupByParcel(expectedScans));
  }

  @Test
  void exitsWithoutAClusterIfTheInputAndTheOutboxAreEmpty() throws Exception {
    fixture.getCluster().getBroker(0).kill();
    ExampleProcess gateway = startGateway("outbox.db");
    gateway.process().getOutputStream().close();
    assertThat(gateway.process().waitFor()).isZero();
  }

  @Test
  void skipsAByteOrderMarkAndRejectsOtherEncodings() throws Exception {
    ExampleProcess gateway = startGateway("outbox.db");
    try (OutputStream input = gateway.process().getOutputStream()) {
      input.write("\ufeffparcel-1 sorted\r\n".getBytes(UTF_8));
      input.write("K\u00d6LN-1 sorted\n".getBytes(StandardCharsets.ISO_8859_1));
      input.write("parcel-2 sorted\n".getBytes(StandardCharsets.UTF_16BE));
    }
    assertThat(gateway.process().waitFor()).isZero();
    assertThat(gateway.readOutputLines())
        .map(line -> line.substring(0, 8))
        .containsExactly("accepted", "rejected", "rejected");
    assertThat(readTopic()).containsExactly("parcel-1 sorted");
  }

  private void killWhileTheClusterIsUnreachable() throws Exception {
    LocalBrokerProcess broker = fixture.getCluster().getBroker(0);
    broker.pause();
    ExampleProcess gateway = startGateway("outbox.db");
    expectedScans.addAll(writeScans(gateway));
    waitForAnswers(gateway, SCANS_PER_PROCESS);
    gateway.killProcess();
    broker.resume();
  }

  /** A write lock on the outbox lets the gateway send scans, but not delete them. */
  private void killBetweenSendAndDeletion() throws Exception {
    try (Connection connection = connectToOutbox();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN IMMEDIATE");
      ExampleProcess gateway = startGateway("outbox.db");
      waitUntil("the topic has scans", () -> !readTopic().isEmpty());
      gateway.killProcess();
    }
  }

  private void killWhileAcceptingScans() throws Exception {
    int storedCount = readTopic().size();
    ExampleProcess gateway = startGateway("outbox.db");
    waitUntil("the gateway forwards scans", () -> readTopic().size() > storedCount);
    List<String> scans = writeScans(gateway);
    waitForAnswers(gateway, 1);
    gateway.killProcess();
    int acceptedCount = gateway.readOutputLines().size();
    expectedScans.addAll(scans.subList(0, acceptedCount));
    unansweredScans.addAll(scans.subList(acceptedCount, scans.size()));
  }

  private void runUntilEndOfInput(String outboxName) throws Exception {
    ExampleProcess gateway = startGateway(outboxName);
    expectedScans.addAll(writeScans(gateway));
    try (Writer input = gateway.process().outputWriter(UTF_8)) {
      input.write("no-event\n" + "x".repeat(2000) + " key-too-long\n");
    }
    assertThat(gateway.process().waitFor()).isZero();
    List<String> answers = gateway.readOutputLines();
    assertThat(answers.subList(0, SCANS_PER_PROCESS)).containsOnly("accepted");
    assertThat(answers.subList(SCANS_PER_PROCESS, answers.size()))
        .hasSize(2)
        .allMatch(answer -> answer.startsWith("rejected: "));
  }

  private Connection connectToOutbox() throws SQLException {
    return DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("outbox.db"));
  }

  private ExampleProcess startGateway(String outboxName) throws IOException {
    return fixture.startProcess(
        ScannerGateway.class,
        fixture.getCluster().getBootstrap(),
        directory.resolve(outboxName).toString());
  }

  private List<String> writeScans(ExampleProcess gateway) throws IOException {
    List<String> scans =
        IntStream.range(scanCount, scanCount + SCANS_PER_PROCESS)
            .mapToObj(number -> "parcel-%d scan %d".formatted(number % 23, number))
            .toList();
    scanCount += SCANS_PER_PROCESS;
    gateway.process().outputWriter(UTF_8).append(String.join("\n", scans)).append('\n').flush();
    return scans;
  }

  private static void waitForAnswers(ExampleProcess gateway, int answerCount) throws Exception {
    waitUntil(
        "the gateway has answered " + answerCount + " scans",
        () -> gateway.readOutputLines().size() >= answerCount);
  }

  private List<String> readTopic() {
    List<String> scans = new ArrayList<>();
    ConsumerOptions options = ConsumerOptions.createDefault().withStopAtEnd(true);
    try (Consumer consumer = client.createConsumer("parcels", StartPosition.earliest(), options)) {
      while (!consumer.isAtEnd()) {
        for (ConsumerRecord record : consumer.poll(Duration.ofSeconds(1))) {
          scans.add(
              new String(record.getKey(), UTF_8) + " " + new String(record.getValue(), UTF_8));
        }
      }
    }
    return scans;
  }

  private static Map<String, List<String>> groupByParcel(List<String> scans) {
    return scans.stream()
        .collect(Collectors.groupingBy(scan -> scan.substring(0, scan.indexOf(' '))));
  }
}
