package io.rangelog.cli.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContextBuilder;
import io.rangelog.cli.CommandResult;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.localcluster.LocalCredentials;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.runtime.HostAndPort;
import java.io.BufferedWriter;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.clients.producer.internals.TransactionManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Unmodified Kafka clients against three broker processes with TLS and tokens. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaIT {
  private static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");
  private static final int KEY_COUNT = 50;

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  @TempDir static Path directory;
  private static LocalCredentials credentials;
  private static RangelogClient client;
  private static String bootstrap;
  private static String writerToken;
  private static String readerToken;
  private static String revokedToken;

  private volatile boolean isProducing = true;

  @BeforeAll
  static void startCluster() throws Exception {
    credentials = new LocalCredentials(directory);
    credentials.createFiles();
    writerToken = createToken("writer", "--produce=*", "--admin=*");
    readerToken = createToken("reader", "--consume=*");
    revokedToken = createToken("revoked", "--produce=*");
    CLUSTER.startCluster(
        directory, 3, "--secure", "--kafka", "--set=warm-up=0s", "--set=cluster.shardCount=2");
    bootstrap = Files.readString(directory.resolve("kafka-bootstrap")).strip();
    client =
        RangelogClient.connect(
            ClientConfig.createBuilder(
                    List.of(
                        Files.readString(directory.resolve("bootstrap")).strip().split(",", -1)))
                .setSecurity(credentials.readClientSecurity())
                .build());
  }

  @AfterAll
  static void killCluster() throws IOException {
    client.close();
    CLUSTER.killBrokers();
  }

  /**
   * A paused broker withholds acknowledgements, and later sends batches that were repeated
   * elsewhere.
   */
  @Test
  void idempotentProducersStayExactThroughKillsPausesAndSplits() throws Exception {
    try (Admin admin = Admin.create(createSettings(writerToken))) {
      admin.createTopics(List.of(new NewTopic("faults", 3, (short) 3))).all().get();
    }
    Map<String, Future<Integer>> countsByProducer = new TreeMap<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (String codec : CODECS) {
        countsByProducer.put("java-" + codec, executor.submit(() -> produceWithJava(codec)));
        countsByProducer.put("kcat-" + codec, executor.submit(() -> produceWithKcat(codec)));
      }
      try {
        for (int round = 0; round < Integer.getInteger("faultRoundCount", 2); round++) {
          runFaults(round % 3);
        }
      } finally {
        isProducing = false;
      }
    }

    Map<String, Integer> expectedCounts = new TreeMap<>();
    for (var entry : countsByProducer.entrySet()) {
      expectedCounts.put(entry.getKey(), entry.getValue().get());
    }
    assertThat(countRecordsInOrder("faults")).isEqualTo(expectedCounts);
  }

  @Test
  void producerStartsANewEpochBeforeItsSequencesWrap() throws Exception {
    client.getAdmin().createTopic("wrap");
    try (KafkaProducer<String, String> producer =
        createProducer(writerToken, "batch.size", "200")) {
      producer.send(createRecord("wrap", "java", 0)).get();
      Field field = KafkaProducer.class.getDeclaredField("transactionManager");
      Method skipSequences =
          TransactionManager.class.getDeclaredMethod(
              "incrementSequenceNumber", TopicPartition.class, int.class);
      field.setAccessible(true);
      skipSequences.setAccessible(true);
      skipSequences.invoke(
          field.get(producer), new TopicPartition("wrap", 0), Integer.MAX_VALUE - 500);

      sendRecords(
          producer,
          IntStream.range(1, 1000).mapToObj(index -> createRecord("wrap", "java", index)));
    }
    assertThat(countRecordsInOrder("wrap")).isEqualTo(Map.of("java", 1000));
  }

  @Test
  void nativeConsumerReadsNullsHeadersAndCreateTimes() throws Exception {
    client.getAdmin().createTopic("nulls");
    try (KafkaProducer<String, String> producer =
        createProducer(writerToken, "enable.idempotence", "false", "acks", "1")) {
      ProducerRecord<String, String> tombstone =
          new ProducerRecord<>("nulls", 0, 1234L, "a", (String) null);
      tombstone
          .headers()
          .add("depot", "7".getBytes(UTF_8))
          .add("empty", new byte[0])
          .add("null", null);
      sendRecords(producer, Stream.of(tombstone, new ProducerRecord<>("nulls", 0, 99L, null, "b")));
    }

    assertThat(
            readRecords(
                "nulls",
                record ->
                    new String(record.getValue(), UTF_8)
                        + record.getHeaders().stream()
                            .map(
                                header ->
                                    header.getName() + "=" + new String(header.getValue(), UTF_8))
                            .toList()))
        .containsExactlyInAnyOrder(
            "[kafka.null=value, kafka.null=header-2, kafka.timestamp=1234, depot=7, empty=, null=]",
            "b[kafka.null=key, kafka.timestamp=99]");
  }

  @Test
  void recordsWithoutAcknowledgementsArriveInOrder() throws Exception {
    client.getAdmin().createTopic("unacknowledged");
    try (KafkaProducer<String, String> producer = createProducer(writerToken, "acks", "0")) {
      sendRecords(
          producer,
          IntStream.range(0, 50_000)
              .mapToObj(index -> createRecord("unacknowledged", "java", index)));
    }
    TestCluster.waitUntil(
        "all records are stored",
        () -> countRecordsInOrder("unacknowledged").equals(Map.of("java", 50_000)));
  }

  @Test
  void batchWithAnOversizedKeyStoresNothing() throws Exception {
    client.getAdmin().createTopic("invalid");
    try (KafkaProducer<String, String> producer =
        createProducer(writerToken, "linger.ms", "60000")) {
      Future<?> valid = producer.send(new ProducerRecord<>("invalid", "a", "in the invalid batch"));
      var _ = producer.send(new ProducerRecord<>("invalid", "k".repeat(1025), ""));
      producer.flush();
      assertThatThrownBy(valid::get)
          .hasMessageContaining("a key has 1025 bytes, and the limit is 1024");
      var _ = producer.send(new ProducerRecord<>("invalid", "a", "later"));
    }
    assertThat(readRecords("invalid", record -> new String(record.getValue(), UTF_8)))
        .containsExactly("later");
  }

  @Test
  void topicsKeepTheirPartitionCountAndRetention() throws Exception {
    try (Admin admin = Admin.create(createSettings(writerToken))) {
      NewTopic topic =
          new NewTopic("wide", 6, (short) 1)
              .configs(Map.of("retention.ms", "7200000", "retention.bytes", "1000000000"));
      admin.createTopics(List.of(topic)).all().get();

      assertThatThrownBy(admin.createTopics(List.of(topic)).all()::get)
          .hasCauseInstanceOf(TopicExistsException.class);
      assertThat(
              admin.describeTopics(List.of("wide")).allTopicNames().get().get("wide").partitions())
          .hasSize(6);
      ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, "wide");
      Config config = admin.describeConfigs(List.of(resource)).all().get().get(resource);
      assertThat(config.get("retention.ms").value()).isEqualTo("7200000");
      assertThat(client.getAdmin().describeTopic("wide", false).getSettings().getRetentionBytes())
          .isEqualTo(6_000_000_000L);
    }
  }

  @Test
  void retentionOfZeroIsTheSmallestSizeLimitAndNoValidTime() throws Exception {
    try (Admin admin = Admin.create(createSettings(writerToken))) {
      NewTopic topic = new NewTopic("smallest", 1, (short) 1).configs(Map.of("retention.ms", "0"));
      assertThatThrownBy(admin.createTopics(List.of(topic)).all()::get)
          .hasMessageContaining("retention of 0 ms");
      admin.createTopics(List.of(topic.configs(Map.of("retention.bytes", "0")))).all().get();
    }
    assertThat(client.getAdmin().describeTopic("smallest", false).getSettings().getRetentionBytes())
        .isEqualTo(1);
  }

  @Test
  void adminClientAddsPartitions() throws Exception {
    client.getAdmin().createTopic("growing");
    Map<String, NewPartitions> change = Map.of("growing", NewPartitions.increaseTo(6));
    try (Admin reader = Admin.create(createSettings(readerToken));
        Admin admin = Admin.create(createSettings(writerToken))) {
      assertThatThrownBy(reader.createPartitions(change).all()::get)
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      admin.createPartitions(change).all().get();
      assertThatThrownBy(admin.createPartitions(change).all()::get)
          .hasCauseInstanceOf(InvalidPartitionsException.class);
    }
    assertThat(
            client
                .getAdmin()
                .describeTopic("growing", false)
                .getSettings()
                .getKafkaPartitionCount())
        .isEqualTo(6);
  }

  @Test
  void credentialsFollowHandshakeVersion0WithoutAHeader() throws Exception {
    assertThat(sendRawCredentials(writerToken)).isEqualTo(new byte[Integer.BYTES]);
    assertThat(sendRawCredentials("unknown")).isEmpty();
  }

  @Test
  void refusesCompactionTransactionsAndConsumers() throws Exception {
    client.getAdmin().createTopic("unreadable");
    try (Admin admin = Admin.create(createSettings(writerToken));
        KafkaProducer<String, String> producer =
            createProducer(writerToken, "transactional.id", "a");
        KafkaConsumer<String, String> consumer =
            new KafkaConsumer<>(
                createSettings(readerToken), new StringDeserializer(), new StringDeserializer())) {
      NewTopic topic =
          new NewTopic("state", 1, (short) 3).configs(Map.of("cleanup.policy", "compact"));
      assertThatThrownBy(admin.createTopics(List.of(topic)).all()::get)
          .hasMessageContaining("does not compact");
      assertThatThrownBy(producer::initTransactions).hasStackTraceContaining("has no transactions");
      assertThatThrownBy(admin.describeConsumerGroups(List.of("group")).all()::get)
          .hasMessageContaining("does not support");
      TopicPartition partition = new TopicPartition("unreadable", 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      assertThatThrownBy(() -> consumer.poll(Duration.ofSeconds(60)))
          .hasMessageContaining("error code " + Errors.UNSUPPORTED_VERSION.code());
    }
  }

  @Test
  void consumerOfAGroupLearnsThatGroupsAreUnsupported() {
    client.getAdmin().createTopic("subscribed");
    Map<String, Object> settings = new HashMap<>(createSettings(readerToken));
    settings.put("group.id", "billing");
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of("subscribed"));

      assertThatThrownBy(() -> consumer.poll(Duration.ofSeconds(60)))
          .hasMessageContaining("does not support JOIN_GROUP");
    }
  }

  @Test
  void tokensHaveTheirRightsUntilTheyAreRevoked() throws Exception {
    client.getAdmin().createTopic("guarded");
    ProducerRecord<String, String> record = createRecord("guarded", "java", 0);
    try (KafkaProducer<String, String> unknown = createProducer("unknown");
        KafkaProducer<String, String> anonymous =
            createProducer("", "security.protocol", "SSL", "max.block.ms", "2000");
        KafkaProducer<String, String> reader = createProducer(readerToken);
        KafkaProducer<String, String> revoked = createProducer(revokedToken)) {
      assertThatThrownBy(() -> unknown.send(record).get())
          .hasStackTraceContaining("the password is not a token");
      assertThatThrownBy(() -> anonymous.send(record).get())
          .hasMessageContaining("not present in metadata");
      assertThatThrownBy(() -> reader.send(record).get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      revoked.send(record).get();

      Path file =
          Files.write(
              directory.resolve("new-tokens"),
              Files.readAllLines(credentials.getTokensFile()).stream()
                  .filter(line -> !line.contains("revoked"))
                  .toList());
      Files.move(file, credentials.getTokensFile(), StandardCopyOption.ATOMIC_MOVE);

      TestCluster.waitUntil(
          "the revoked token has no connection",
          () ->
              revoked.metrics().entrySet().stream()
                  .anyMatch(
                      entry ->
                          entry.getKey().name().equals("connection-count")
                              && entry.getValue().metricValue().equals(0.0)));
    }
    assertThat(countRecordsInOrder("guarded")).isEqualTo(Map.of("java", 1));
  }

  /** Returns the size field of the answer, or nothing if the listener closes the connection. */
  private static byte[] sendRawCredentials(String token) throws IOException {
    HostAndPort address = HostAndPort.parse(bootstrap.split(",", -1)[0]);
    SocketFactory factory =
        TlsFrameSocket.createFactory(
            SslContextBuilder.forClient().trustManager(credentials.getCertificateFile().toFile()));
    try (Socket socket = factory.createSocket(address.host(), address.port())) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      DataInputStream input = new DataInputStream(socket.getInputStream());
      byte[] handshake =
          Utils.toArray(
              new SaslHandshakeRequest(
                      new SaslHandshakeRequestData().setMechanism("PLAIN"), (short) 0)
                  .serializeWithHeader(
                      new RequestHeader(ApiKeys.SASL_HANDSHAKE, (short) 0, "test", 1)));
      output.writeInt(handshake.length);
      output.write(handshake);
      input.skipNBytes(input.readInt());
      String message = "\0test\0" + token;
      output.writeInt(message.length());
      output.writeBytes(message);
      return input.readNBytes(Integer.BYTES);
    }
  }

  private static void runFaults(int brokerId) throws Exception {
    client.getAdmin().forceOperations("faults", ForceOperations.Kind.SPLIT, 20);
    client.getAdmin().forceOperations("faults", ForceOperations.Kind.HANDOFF, 5);
    Map<String, Integer> startCounts = countRecordsInOrder("faults");
    TestCluster.waitUntil(
        "each producer has stored further records",
        () ->
            countRecordsInOrder("faults").entrySet().stream()
                    .filter(entry -> entry.getValue() > startCounts.getOrDefault(entry.getKey(), 0))
                    .count()
                == 2L * CODECS.size());
    CLUSTER.getBroker(brokerId).pause();
    Thread.sleep(4000);
    CLUSTER.getBroker(brokerId).resume();
    client.getAdmin().forceOperations("faults", ForceOperations.Kind.SPLIT, 20);
    CLUSTER.getBroker((brokerId + 1) % 3).kill();
    CLUSTER.startMissingBrokers(3);
  }

  /** Returns the count of acknowledged records. Frequent metadata requests change its listener. */
  private int produceWithJava(String codec) throws Exception {
    try (KafkaProducer<String, String> producer =
        createProducer(
            writerToken,
            "compression.type",
            codec,
            "request.timeout.ms",
            "2000",
            "metadata.max.age.ms",
            "200")) {
      return sendRecords(
          producer,
          generateIndexes().mapToObj(index -> createRecord("faults", "java-" + codec, index)));
    }
  }

  /** kcat is built on librdkafka, and exits with 0 only if all records are acknowledged. */
  private int produceWithKcat(String codec) throws Exception {
    List<String> command =
        new ArrayList<>(List.of("kcat", "-PE", "-K=", "-t", "faults", "-b", bootstrap));
    Stream.of(
            "security.protocol=SASL_SSL",
            "sasl.mechanism=PLAIN",
            "sasl.username=test",
            "sasl.password=" + writerToken,
            "ssl.ca.location=" + credentials.getCertificateFile(),
            "enable.idempotence=true",
            "compression.codec=" + codec,
            "topic.metadata.refresh.interval.ms=500")
        .forEach(setting -> command.add("-X" + setting));
    Path logFile = directory.resolve("kcat-" + codec + ".log");
    Process process = new ProcessBuilder(command).redirectError(logFile.toFile()).start();
    int recordCount = 0;
    try (BufferedWriter input = process.outputWriter(UTF_8)) {
      for (var indexes = generateIndexes().iterator(); indexes.hasNext(); recordCount++) {
        ProducerRecord<String, String> record =
            createRecord("faults", "kcat-" + codec, indexes.nextInt());
        input.append(record.key() + "=" + record.value() + "\n").flush();
      }
    } finally {
      assertThat(process.waitFor()).as(Files.readString(logFile)).isZero();
    }
    return recordCount;
  }

  private IntStream generateIndexes() {
    return IntStream.iterate(
        0,
        _ -> isProducing,
        index -> {
          LockSupport.parkNanos(index % KEY_COUNT == 0 ? 10_000_000 : 0);
          return index + 1;
        });
  }

  private static ProducerRecord<String, String> createRecord(
      String topic, String producerName, int index) {
    return new ProducerRecord<>(
        topic, producerName + "/" + index % KEY_COUNT, Integer.toString(index / KEY_COUNT));
  }

  private static int sendRecords(
      KafkaProducer<String, String> producer, Stream<ProducerRecord<String, String>> records)
      throws Exception {
    List<Future<RecordMetadata>> results = records.map(producer::send).toList();
    for (Future<?> result : results) {
      result.get();
    }
    return results.size();
  }

  /**
   * Checks that the values of each key count up from 0, and returns the counts by producer name.
   */
  private static Map<String, Integer> countRecordsInOrder(String topic) {
    Map<String, Integer> countsByKey = new HashMap<>();
    Map<String, Integer> countsByProducer = new TreeMap<>();
    readRecords(
        topic,
        record -> {
          String key = new String(record.getKey(), UTF_8);
          int expected = countsByKey.merge(key, 1, Integer::sum) - 1;
          int actual = Integer.parseInt(new String(record.getValue(), UTF_8));
          if (actual != expected) {
            throw new AssertionError(
                "key " + key + " has the value " + actual + ", expected " + expected);
          }
          return countsByProducer.merge(key.substring(0, key.indexOf('/')), 1, Integer::sum);
        });
    return countsByProducer;
  }

  private static <T> List<T> readRecords(String topic, Function<ConsumerRecord, T> convertRecord) {
    List<T> results = new ArrayList<>();
    try (var consumer =
        client.createConsumer(
            topic, StartPosition.earliest(), ConsumerOptions.createDefault().withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        consumer
            .poll(Duration.ofSeconds(1))
            .forEach(record -> results.add(convertRecord.apply(record)));
      }
    }
    return results;
  }

  private static KafkaProducer<String, String> createProducer(
      String token, String... namesAndValues) {
    Map<String, Object> settings = createSettings(token);
    for (int index = 0; index < namesAndValues.length; index += 2) {
      settings.put(namesAndValues[index], namesAndValues[index + 1]);
    }
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  private static Map<String, Object> createSettings(String token) {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers",
            bootstrap,
            "security.protocol",
            "SASL_SSL",
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            credentials.getCertificateFile().toString(),
            "sasl.mechanism",
            "PLAIN",
            "sasl.jaas.config",
            PlainLoginModule.class.getName()
                + " required username=\"test\" password=\""
                + token
                + "\";"));
  }

  private static String createToken(String name, String... rights) {
    List<String> arguments =
        new ArrayList<>(
            List.of("token", "create", name, "--tokens-file=" + credentials.getTokensFile()));
    arguments.addAll(List.of(rights));
    return CommandResult.runCommand("", arguments).requireSuccess().output().strip();
  }
}
