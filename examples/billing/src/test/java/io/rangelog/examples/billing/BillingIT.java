package io.rangelog.examples.billing;

import static io.rangelog.examples.billing.PostgresServer.executeStatement;
import static io.rangelog.examples.billing.PostgresServer.queryColumn;
import static io.rangelog.examples.testing.ExampleFixture.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.Header;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.examples.billing.FaultyWorker.Fault;
import io.rangelog.examples.testing.ExampleFixture;
import io.rangelog.examples.testing.ExampleProcess;
import io.rangelog.protocol.proto.TopicSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Worker processes, three broker processes and PostgreSQL. */
@Timeout(300)
class BillingIT {
  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  /** Keys and values in ISO 8859-1. The last one overflows the total of its account. */
  private static final List<Map.Entry<String, String>> BAD_RECORDS =
      List.of(
          Map.entry("account-0", "twelve"),
          Map.entry("account-0", "1\0"),
          Map.entry("not UTF-8 \u00ff", "1"),
          Map.entry("x".repeat(65), "1"),
          Map.entry("maximum", "1"));

  private static final String TOTALS_QUERY =
      "SELECT concat_ws(' ', account, total_cents, charge_count) FROM account_totals";

  private ExampleFixture fixture;
  private RangelogClient client;
  private String bootstrap;
  private String jdbcUrl;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    fixture = new ExampleFixture(directory);
    fixture.getCluster().startBrokers(3);
    bootstrap = fixture.getCluster().getBootstrap();
    client = RangelogClient.connect(bootstrap);
    jdbcUrl = POSTGRES.createSchema();
    executeStatement(jdbcUrl, Files.readString(Path.of("schema.sql")));
    fixture.getCluster().waitUntilReady();
    TopicSettings settings = TopicSettings.newBuilder().setAutoscale(false).build();
    client.getAdmin().createTopic("charges", 2, settings);
  }

  @AfterEach
  void stopProcesses() throws Exception {
    client.close();
    fixture.close();
  }

  @Test
  void totalsMatchExactlyAfterWorkersAreKilledPausedAndRescaledDuringSplits() throws Exception {
    List<String> expectedTotals = new ArrayList<>(List.of("maximum " + Long.MAX_VALUE + " 1"));
    ExampleProcess first = fixture.startProcess(BillingWorker.class, bootstrap, jdbcUrl);
    try (ChargeTraffic traffic = new ChargeTraffic(client)) {
      produceBadRecords();
      waitUntilBilled(traffic);

      // From 1 worker to 5, of which 4 fail.
      Map<Fault, ExampleProcess> faulty = new EnumMap<>(Fault.class);
      for (Fault fault : Fault.values()) {
        faulty.put(
            fault, fixture.startProcess(FaultyWorker.class, bootstrap, jdbcUrl, fault.name()));
      }
      for (ExampleProcess worker : faulty.values()) {
        waitForOutput(worker, FaultyWorker.FAULT_LINE);
      }
      // The paused workers stay paused until their keys have been billed without them.
      waitUntilBilled(traffic);
      waitUntil("one worker is left", () -> describeGroup().workers().size() == 1);

      // To 3 workers, of which 2 still try to commit their old batches.
      ExampleProcess second = faulty.get(Fault.STOP_BEFORE_TRANSACTION);
      ExampleProcess third = faulty.get(Fault.STOP_BEFORE_COMMIT);
      ExampleProcess.sendSignal(second.process().pid(), "CONT");
      ExampleProcess.sendSignal(third.process().pid(), "CONT");
      waitForOutput(second, FaultyWorker.RECOVERY_LINE);
      waitForOutput(third, FaultyWorker.RECOVERY_LINE);

      // To 1 worker, by SIGTERM and by SIGKILL at an arbitrary point, and the database crashes.
      second.process().destroy();
      first.killProcess();
      POSTGRES.crashAndRestart();
      waitUntilBilled(traffic);
      expectedTotals.addAll(traffic.stopAndGetTotals());
      waitUntilBilled(traffic);
      waitUntil("the group has no lag", () -> describeGroup().lag().duration().isZero());

      assertThat(queryColumn(jdbcUrl, TOTALS_QUERY))
          .containsExactlyInAnyOrderElementsOf(expectedTotals);
      assertThat(second.readErrorOutput()).contains("Discarded an outdated batch");
      assertThat(third.readErrorOutput()).contains("Retrying after a database failure");
      assertDeadLetters();
      long splitCount = client.getAdmin().describeTopic("charges", false).getSplitCount();
      assertThat(splitCount).isGreaterThanOrEqualTo(10);
      long chargeCount =
          traffic.getChargeCounts().values().stream().mapToLong(count -> count).sum();
      System.out.printf("%d charges, %d splits%n", chargeCount, splitCount);
    }
  }

  @Test
  void billsOneAccountTwiceInABatchThatTheDriverRewrites() throws Exception {
    try (Producer producer = client.createProducer("charges")) {
      for (int count = 0; count < 100; count++) {
        sendRecord(producer, "account-0", "5");
      }
    }
    fixture.startProcess(BillingWorker.class, bootstrap, jdbcUrl + "&reWriteBatchedInserts=true");
    waitUntil(
        "the charges are billed",
        () -> queryColumn(jdbcUrl, "SELECT total_cents FROM account_totals").contains("500"));
    assertThat(queryColumn(jdbcUrl, "SELECT reason FROM dead_letters")).isEmpty();
  }

  @Test
  void resentRecordsTakeEffectOnce() throws Exception {
    fixture.startProcess(BillingWorker.class, bootstrap, jdbcUrl);
    // The random ID is too long for a B-tree, even after compression.
    byte[] longId = new byte[4000];
    new Random(1).nextBytes(longId);
    try (Producer producer = client.createProducer("charges")) {
      for (int round = 1; round <= 2; round++) {
        sendEvent(producer, new byte[] {1}, "1");
        sendEvent(producer, new byte[] {1}, "1");
        sendEvent(producer, new byte[] {2}, "twelve");
        sendEvent(producer, longId, "20");
        sendRecord(producer, "account-0", "300");
        long minTotalCents = 21 + 300L * round;
        waitUntil(
            "the round's last charge is billed",
            () ->
                queryColumn(jdbcUrl, "SELECT total_cents FROM account_totals").stream()
                    .anyMatch(total -> Long.parseLong(total) >= minTotalCents));
      }
    }

    assertThat(queryColumn(jdbcUrl, TOTALS_QUERY)).containsExactly("account-0 621 4");
    assertThat(queryColumn(jdbcUrl, "SELECT reason FROM dead_letters")).hasSize(1);
  }

  @Test
  void emptyEventIdDropsNoCharge() throws Exception {
    fixture.startProcess(BillingWorker.class, bootstrap, jdbcUrl);
    try (Producer producer = client.createProducer("charges")) {
      sendEvent(producer, new byte[0], "1");
      sendEvent(producer, new byte[0], "20");
      sendEvent(producer, new byte[] {1}, "300");
    }
    waitUntil(
        "the last charge is billed",
        () ->
            queryColumn(jdbcUrl, "SELECT total_cents FROM account_totals").stream()
                .anyMatch(total -> Long.parseLong(total) >= 300));

    assertThat(queryColumn(jdbcUrl, TOTALS_QUERY)).containsExactly("account-0 321 3");
  }

  @Test
  void badRecordBecomesADeadLetterInADatabaseThatCannotEncodeIt() throws Exception {
    String latinUrl = POSTGRES.createDatabase("LATIN1");
    executeStatement(latinUrl, Files.readString(Path.of("schema.sql")));
    try (Producer producer = client.createProducer("charges")) {
      // These bytes are not UTF-8, so the error message quotes them as U+FFFD.
      sendRecord(producer, "account-0", "\u00ff");
      sendRecord(producer, "account-0", "5");
    }
    fixture.startProcess(BillingWorker.class, bootstrap, latinUrl);
    waitUntil(
        "the charge is billed",
        () -> queryColumn(latinUrl, "SELECT total_cents FROM account_totals").contains("5"));
    assertThat(queryColumn(latinUrl, "SELECT reason FROM dead_letters")).hasSize(1);
  }

  @Test
  void skipMovesTheRunningWorkerPastOneRecordThatTheDatabaseRefuses() throws Exception {
    executeStatement(jdbcUrl, "ALTER TABLE dead_letters ADD CHECK (false)");
    try (Producer producer = client.createProducer("charges")) {
      List.of("1", "poison", "20").forEach(value -> sendRecord(producer, "blocked", value));
      sendRecord(producer, "other", "300");
      producer.flush();
    }
    ExampleProcess worker = fixture.startProcess(BillingWorker.class, bootstrap, jdbcUrl);
    waitUntil("a batch fails", () -> worker.readErrorOutput().contains("database failure"));

    ConsumerRecord poison = findRecord("poison");
    client
        .getGroupAdmin()
        .skipRecord("charges", "billing", poison.getKey(), poison.getAppendTime());

    waitUntil("the group has no lag", () -> describeGroup().lag().duration().isZero());
    assertThat(queryColumn(jdbcUrl, TOTALS_QUERY))
        .containsExactlyInAnyOrder("blocked 21 2", "other 300 1");
  }

  private ConsumerRecord findRecord(String value) {
    try (Consumer consumer = client.createConsumer("charges", StartPosition.earliest())) {
      while (true) {
        for (ConsumerRecord record : consumer.poll(Duration.ofSeconds(1))) {
          if (value.equals(new String(record.getValue(), ISO_8859_1))) {
            return record;
          }
        }
      }
    }
  }

  private void produceBadRecords() {
    try (Producer producer = client.createProducer("charges")) {
      sendRecord(producer, "maximum", Long.toString(Long.MAX_VALUE));
      BAD_RECORDS.forEach(record -> sendRecord(producer, record.getKey(), record.getValue()));
      producer.flush();
    }
  }

  private static void sendRecord(Producer producer, String key, String value) {
    var _ = producer.send(key.getBytes(ISO_8859_1), value.getBytes(ISO_8859_1));
  }

  private static void sendEvent(Producer producer, byte[] eventId, String value) {
    var _ =
        producer.send(
            "account-0".getBytes(ISO_8859_1),
            value.getBytes(ISO_8859_1),
            List.of(new Header("event-id", eventId)));
  }

  private void assertDeadLetters() throws SQLException {
    assertThat(
            queryColumn(
                jdbcUrl,
                "SELECT encode(record_key || '=' || record_value, 'hex') FROM dead_letters"))
        .map(hex -> new String(HexFormat.of().parseHex(hex), ISO_8859_1))
        .containsExactlyInAnyOrderElementsOf(BAD_RECORDS.stream().map(Object::toString).toList());
  }

  /** Waits until every account has been billed for the charges that have been sent by now. */
  private void waitUntilBilled(ChargeTraffic traffic) throws Exception {
    Map<String, Long> expectedCounts = traffic.getChargeCounts();
    long startNanos = System.nanoTime();
    try (Connection connection = DriverManager.getConnection(jdbcUrl);
        PreparedStatement query =
            connection.prepareStatement("SELECT account, charge_count FROM account_totals")) {
      waitUntil(
          "the charges are billed",
          () -> {
            try (ResultSet rows = query.executeQuery()) {
              while (rows.next()) {
                long billedCount = rows.getLong(2);
                expectedCounts.computeIfPresent(
                    rows.getString(1), (_, count) -> billedCount >= count ? null : count);
              }
            }
            return expectedCounts.isEmpty();
          });
    }
    System.out.printf("Billed after %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
  }

  private static void waitForOutput(ExampleProcess worker, String line) throws Exception {
    waitUntil("a worker prints '" + line + "'", () -> worker.readOutputLines().contains(line));
  }

  private GroupDescription describeGroup() {
    return client.getGroupAdmin().describeGroup("charges", "billing");
  }
}
