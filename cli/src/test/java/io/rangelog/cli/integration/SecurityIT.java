package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.TestCluster.waitUntil;
import static io.rangelog.protocol.proto.ConnectionKind.CLIENT_CONSUME;
import static io.rangelog.protocol.proto.ConnectionKind.CLIENT_CONTROL;
import static io.rangelog.protocol.proto.ConnectionKind.CLIENT_PRODUCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContextBuilder;
import io.rangelog.cli.CommandResult;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.client.Consumer;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.localcluster.LocalCredentials;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.BarrierRequest;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.runtime.HostAndPort;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Three broker processes with TLS, tokens and small client limits. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecurityIT {
  private static final int MAX_HANDSHAKE_COUNT = 64;
  private static final int MAX_CONNECTION_COUNT = 24;
  private static final String RECORD_LINE = "{\"key\": \"k\", \"value\": \"v\"}\n";
  private static final byte[] KEY = "k".getBytes(UTF_8);

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  @TempDir static Path directory;
  private static LocalCredentials credentials;
  private static LocalCredentials foreignCredentials;
  private static SocketFactory socketFactory;
  private static RangelogClient admin;

  private final List<AutoCloseable> resources = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws Exception {
    credentials = new LocalCredentials(directory);
    credentials.createFiles();
    foreignCredentials = new LocalCredentials(Files.createDirectory(directory.resolve("foreign")));
    foreignCredentials.createFiles();
    createToken("app", "--produce=app-*", "--consume=app-*", "--admin=app-new");
    createToken("reader", "--consume=secret,bulk");
    createToken("writer", "--produce=secret");
    createToken("greedy");
    createToken("ops", "--admin=*", "--cluster-admin");
    createToken("lag-admin", "--admin=lag");
    CLUSTER.startCluster(
        directory,
        3,
        "--secure",
        "--set=warm-up=0s",
        "--set=cluster.shardCount=2",
        "--set=max-client-handshakes=" + MAX_HANDSHAKE_COUNT,
        "--set=max-client-connections=" + MAX_CONNECTION_COUNT,
        "--set=max-client-buffered-bytes=" + (4 << 20));
    socketFactory = TlsFrameSocket.createFactory(createTrustingBuilder());
    admin = connectClient(credentials.readClientSecurity());
    runAs("admin", "topic create secret").requireSuccess();
    admin.createProducer("secret").send(KEY, KEY).join();
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
    admin.close();
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      assertThat(CLUSTER.getBroker(brokerId).getLogFile()).content().doesNotContain("rl_");
    }
  }

  @Test
  void restrictedTokenKeepsEveryRecordThroughHandoffsAndAKill() throws Exception {
    runAs("admin", "topic create app-faults --ranges=6").requireSuccess();
    BackgroundTraffic traffic = startTraffic("app-faults");
    runAs("admin", "topic handoff app-faults --count=3").requireSuccess();
    CLUSTER.getBroker(1).kill();
    traffic.waitForProgress();
    CLUSTER.startMissingBrokers(3);
    traffic.waitForProgress();
    int recordCount = traffic.stopAndVerify();
    NumberedRecords.assertExactRecords(
        runAs("app", "consume app-faults --until-end").requireSuccess().output(), 0, recordCount);
  }

  @Test
  void namesTheCauseOfARefusedConnection() throws IOException {
    String trust = " --tls-ca=" + credentials.getCertificateFile();
    CLUSTER.tryCommand("topic list", "").requireFailure("TLS_FAILED", "the broker requires TLS");
    CLUSTER.tryCommand("topic list" + trust, "").requireFailure("UNAUTHENTICATED", "sent none");
    CLUSTER
        .tryCommand(
            "consume secret --token-file=" + foreignCredentials.getAdminTokenFile() + trust, "")
        .requireFailure("UNAUTHENTICATED", "not in the broker's tokens file");
    CLUSTER
        .tryCommand("produce secret --tls-ca=" + foreignCredentials.getCertificateFile(), "")
        .requireFailure("TLS_FAILED", "certificate is not trusted");
    String otherHostName = getAddress(0).replace("127.0.0.1", "localhost");
    CommandResult.runCommand("topic", "list", "--bootstrap=" + otherHostName, trust.strip())
        .requireFailure("TLS_FAILED", "matching localhost");
  }

  @Test
  void commandsNeedTheirRightOnTheTopic() throws IOException {
    runAs("reader", "produce secret")
        .requireFailure("PERMISSION_DENIED", "'reader' lacks the produce right on topic 'secret'");
    runAs("writer", "consume secret").requireFailure("PERMISSION_DENIED", "consume right");
    runAs("writer", "topic delete secret").requireFailure("PERMISSION_DENIED", "admin right");
    runAs("app", "topic describe secret").requireFailure("PERMISSION_DENIED", "'secret'");
    runAs("app", "topic create app-other").requireFailure("PERMISSION_DENIED", "admin right");

    runAs("app", "topic create app-new").requireSuccess();
    runAs("app", "produce app-new").requireSuccess();
    assertThat(runAs("app", "consume app-new --until-end").getOutputLines()).hasSize(1);
    assertThat(runAs("writer", "topic list").getOutputLines()).containsExactly("secret");
    assertThat(runAs("greedy", "topic list").requireSuccess().output()).isEmpty();
    CommandResult.runCommand("cluster", "status", "--dir=" + directory).requireSuccess();
  }

  @Test
  void groupsNeedTheRightsOfTheirTopic() throws IOException {
    runAs("writer", "consume secret --group=writer").requireFailure("PERMISSION_DENIED", "consume");
    runAs("reader", "consume secret --group=g").requireFailure("PERMISSION_DENIED", "group 'g'");
    assertThat(runAs("reader", "consume secret --group=reader --max-records=1").getOutputLines())
        .hasSize(1);
    runAs("writer", "group describe secret reader").requireFailure("PERMISSION_DENIED", "consume");
    runAs("reader", "group delete secret reader")
        .requireFailure("PERMISSION_DENIED", "admin right");
    runAs("admin", "group delete secret reader").requireSuccess();
  }

  @Test
  void adminRightShowsTheExactLag() throws Exception {
    runAs("admin", "topic create lag --ranges=2 --no-autoscale").requireSuccess();
    runAs("admin", "consume lag --group=idle --max-records=0").requireSuccess();
    assertLag("idle", /* isBehind= */ false);

    runAs("admin", "produce lag").requireSuccess();
    runAs("admin", "topic handoff lag --count=2").requireSuccess();
    runAs("admin", "consume lag --group=current --until-end").requireSuccess();
    runAs("admin", "topic handoff lag --count=2").requireSuccess();

    assertLag("current", /* isBehind= */ false);
    assertLag("idle", /* isBehind= */ true);
  }

  @Test
  void adminRightReadsNoRecord() throws IOException {
    runAs("admin", "topic create private --ranges=1 --no-autoscale").requireSuccess();
    runAs("admin", "produce private").requireSuccess();
    runAs("admin", "produce private").requireSuccess();
    runAs("ops", "consume private").requireFailure("PERMISSION_DENIED", "consume right");
    TopicState topic = admin.getAdmin().describeTopic("private", true);
    String leader = getLeaderAddress(topic);
    TopicState.Range range = topic.getRanges(0);
    subscribe(leader, "ops", range).readFrame(FrameType.REDIRECT);
    for (String tokenName : List.of("writer", "lag-admin")) {
      subscribe(leader, tokenName, range, /* positionsOnly= */ true).readFrame(FrameType.REDIRECT);
    }

    Subscribe.Builder filteredRequest =
        Subscribe.newBuilder()
            .setPositionsOnly(true)
            .setFilter(HeaderFilter.parse("secret=a*").toProto());
    subscribe(leader, "ops", range, filteredRequest).readFrame(FrameType.REDIRECT);

    Delivery delivery =
        new Delivery(
            subscribe(leader, "ops", range, /* positionsOnly= */ true)
                .readFrame(FrameType.DELIVERY));

    assertThat(delivery.readRecord()).isTrue();
    RecordView record = delivery.getRecord();
    assertThat(record.getKeyLength() + record.getValueLength() + record.getHeadersLength())
        .isZero();
    assertThat(delivery.readRecord()).isFalse();
  }

  @Test
  void dataConnectionsNeedTheRightEvenWithKnownIds() throws IOException {
    TopicState topic = admin.getAdmin().describeTopic("secret", true);
    String leader = getLeaderAddress(topic);

    TlsFrameSocket readerAsProducer = openSocket(leader, CLIENT_PRODUCE, "reader");
    readerAsProducer.sendFrame(FrameType.PRODUCE, encodeProduceRequest(topic));
    readerAsProducer.readFrame(FrameType.PRODUCE_REJECTION);

    // The barrier would be answered before the later record is acknowledged.
    TlsFrameSocket writer = openSocket(leader, CLIENT_PRODUCE, "writer");
    byte[] barrier =
        BarrierRequest.newBuilder().setTopicId(topic.getTopicId()).build().toByteArray();
    writer.sendFrame(FrameType.BARRIER_REQUEST, barrier);
    writer.sendFrame(FrameType.PRODUCE, encodeProduceRequest(topic));
    writer.readFrame(FrameType.PRODUCE_ACKNOWLEDGEMENT);
    // Both sockets have client ID 0, but one token cannot supersede the connection of another.
    readerAsProducer.sendFrame(FrameType.BARRIER_REQUEST, barrier);
    readerAsProducer.readFrame(FrameType.BARRIER_RESPONSE);

    TopicState.Range range = topic.getRanges(0);
    subscribe(leader, "reader", range).readFrame(FrameType.DELIVERY);
    subscribe(leader, "writer", range).readFrame(FrameType.REDIRECT);
    TopicState.Range unknownRange = range.toBuilder().setStreamId(1000).build();
    subscribe(leader, "reader", unknownRange).readFrame(FrameType.REDIRECT);
  }

  @Test
  void forwardedConnectionHasOnlyTheRightsOfItsToken() throws IOException {
    runAs("admin", "topic create app-relayed").requireSuccess();
    runAs("app", "produce app-relayed").requireSuccess();
    TopicState topic = admin.getAdmin().describeTopic("app-relayed", true);
    String leader = getLeaderAddress(topic);
    String forwarder = leader.equals(getAddress(0)) ? getAddress(1) : getAddress(0);

    assertThat(openForwardingLink(forwarder, "").getRefusal().getCode())
        .isEqualTo(StatusCode.UNAUTHENTICATED);
    SocketChannelClient unauthorized =
        new SocketChannelClient(openForwardingLink(forwarder, readToken("reader")), leader);
    unauthorized.sendFrame(FrameType.PRODUCE, encodeProduceRequest(topic));
    unauthorized.readFrame(FrameType.PRODUCE_REJECTION);
    SocketChannelClient authorized =
        new SocketChannelClient(openForwardingLink(forwarder, readToken("app")), leader);
    authorized.sendFrame(FrameType.PRODUCE, encodeProduceRequest(topic));
    authorized.readFrame(FrameType.PRODUCE_ACKNOWLEDGEMENT);
  }

  @Test
  void onlyABrokerCertificateOpensAPeerConnection() throws IOException {
    for (ConnectionKind kind :
        List.of(
            ConnectionKind.PEER_CONTROL,
            ConnectionKind.PEER_REPLICATION,
            ConnectionKind.PEER_REQUESTS,
            ConnectionKind.PEER_TRANSFER)) {
      assertThat(openSocket(getAddress(0), kind, "admin").getRefusal().getMessage())
          .contains("requires a broker certificate");
    }
    SocketFactory foreignFactory =
        TlsFrameSocket.createFactory(
            createTrustingBuilder()
                .keyManager(
                    foreignCredentials.getCertificateFile().toFile(),
                    foreignCredentials.getKeyFile().toFile()));
    assertThatThrownBy(
            () ->
                new TlsFrameSocket(foreignFactory, getAddress(0), ConnectionKind.PEER_CONTROL, ""))
        .isInstanceOf(IOException.class);

    for (ConnectionKind kind : List.of(CLIENT_CONTROL, CLIENT_PRODUCE, CLIENT_CONSUME)) {
      for (FrameType type :
          List.of(FrameType.PEER_CONTROL, FrameType.STREAM_START, FrameType.TRANSFER_REQUEST)) {
        TlsFrameSocket socket = openSocket(getAddress(0), kind, "admin");
        socket.sendFrame(type, new byte[0]);
        socket.waitUntilClosed();
      }
    }
  }

  @Test
  void tokenChangesApplyToOpenConnectionsWithoutARestart() throws Exception {
    runAs("admin", "topic create rotating").requireSuccess();
    String original = Files.readString(credentials.getTokensFile());
    createToken("rotating", "--produce=rotating", "--consume=rotating");
    String granted = Files.readString(credentials.getTokensFile());
    waitUntilAllBrokersAnswer("rotating", StatusCode.STATUS_CODE_UNSPECIFIED);
    RangelogClient client = openClient("rotating");
    Producer producer = client.createProducer("rotating");
    Consumer consumer = client.createConsumer("rotating", StartPosition.earliest());
    producer.send(KEY, KEY).join();

    replaceTokensFile(granted.replace(" produce=rotating", ""));
    waitUntil("a send fails", () -> describeSend(producer).startsWith("PERMISSION_DENIED"));
    replaceTokensFile(granted);
    waitUntil("a send succeeds again", () -> describeSend(producer).equals("APPENDED"));

    replaceTokensFile(granted + "invalid line\n");
    waitUntil(
        "the error is logged",
        () -> Files.readString(CLUSTER.getBroker(0).getLogFile()).contains("stay in use"));
    assertThat(describeSend(producer)).isEqualTo("APPENDED");

    replaceTokensFile(original);
    assertThatThrownBy(() -> waitUntil("a poll fails", () -> consumer.poll(Duration.ZERO) == null))
        .hasMessageStartingWith("UNAUTHENTICATED");
    waitUntil("a send fails", () -> describeSend(producer).startsWith("UNAUTHENTICATED"));
  }

  @Test
  void boundsConnectionsAndRequestsPerClient() throws Exception {
    runAs("admin", "topic create app-limits").requireSuccess();
    BackgroundTraffic traffic = startTraffic("app-limits");
    List<TlsFrameSocket> sockets = new ArrayList<>();
    for (int i = 0; i < MAX_CONNECTION_COUNT; i++) {
      sockets.add(openSocket(getAddress(2), CLIENT_CONSUME, "greedy"));
    }
    assertThat(openSocket(getAddress(2), CLIENT_CONTROL, "greedy").getRefusal().getMessage())
        .contains("token 'greedy' has reached the limit of " + MAX_CONNECTION_COUNT);
    assertThat(openSocket(getAddress(2), CLIENT_CONTROL, "writer").getRefusal())
        .isEqualTo(Failure.getDefaultInstance());

    sockets.get(0).sendPartialFrame(FrameType.SUBSCRIBE, (4 << 20) + 1, new byte[0]);
    sockets.get(0).waitUntilClosed();
    for (TlsFrameSocket socket : sockets.subList(1, 3)) {
      try {
        socket.sendPartialFrame(FrameType.SUBSCRIBE, 4 << 20, new byte[3 << 20]);
      } catch (IOException expected) {
        // The broker may evict the connection during the write.
      }
    }
    waitUntilEvicted(sockets.subList(1, 3));

    HostAndPort address = HostAndPort.parse(getAddress(2));
    for (int i = 0; i < MAX_HANDSHAKE_COUNT + 8; i++) {
      resources.add(new Socket(address.host(), address.port()));
    }
    Socket refused = (Socket) resources.getLast();
    // Shorter than the handshake timeout, which would also close it.
    refused.setSoTimeout(9000);
    assertThat(refused.getInputStream().read()).isEqualTo(-1);

    traffic.waitForProgress();
    traffic.stopAndVerify();
  }

  @Test
  void consumersThatStopReadingHarmNoOtherClient() throws Exception {
    runAs("admin", "topic create bulk --no-autoscale").requireSuccess();
    TopicState topic = admin.getAdmin().describeTopic("bulk", true);
    List<TlsFrameSocket> stalledSockets = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      stalledSockets.add(subscribe(getLeaderAddress(topic), "reader", topic.getRanges(0)));
    }
    Consumer consumer = admin.createConsumer("bulk", StartPosition.earliest());
    resources.add(consumer);
    Producer producer = admin.createProducer("bulk");
    // More than the socket buffers of a stalled connection take.
    for (int i = 0; i < 64; i++) {
      producer.send(KEY, new byte[128 << 10]).join();
      assertThat(consumer.poll(Duration.ofSeconds(60)).getRecordCount()).isEqualTo(1);
    }
    waitUntilEvicted(stalledSockets);
  }

  /** Reads nothing before the eviction, which would empty the broker's queues. */
  private static void waitUntilEvicted(List<TlsFrameSocket> sockets) throws Exception {
    waitUntil(
        "the broker closes a connection", () -> sockets.stream().anyMatch(TlsFrameSocket::isReset));
  }

  private BackgroundTraffic startTraffic(String topic) throws Exception {
    BackgroundTraffic traffic = new BackgroundTraffic(openClient("app"), topic);
    resources.add(traffic);
    traffic.waitForProgress();
    return traffic;
  }

  private void waitUntilAllBrokersAnswer(String tokenName, StatusCode expected) throws Exception {
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      String address = getAddress(brokerId);
      waitUntil(
          address + " answers " + expected,
          () -> openSocket(address, CLIENT_CONTROL, tokenName).getRefusal().getCode() == expected);
    }
  }

  /** Retries, because a probe that takes over 2 s gives only an upper bound. */
  private void assertLag(String group, boolean isBehind) throws Exception {
    for (String tokenName : List.of("ops", "lag-admin")) {
      try (RangelogClient client = openClient(tokenName)) {
        AtomicReference<GroupDescription.Lag> lag = new AtomicReference<>();
        waitUntil(
            "token " + tokenName + " gets an exact lag",
            () ->
                lag.updateAndGet(_ -> client.getGroupAdmin().describeGroup("lag", group).lag())
                    .exact());
        assertThat(lag.get().duration()).isLessThan(Duration.ofMinutes(5));
        assertThat(lag.get().duration().isPositive()).isEqualTo(isBehind);
        assertThat(lag.get().timeUntilExpiry().map(Duration::toDays))
            .isEqualTo(isBehind ? Optional.of(6L) : Optional.empty());
      }
    }
  }

  private TlsFrameSocket subscribe(String address, String tokenName, TopicState.Range range)
      throws IOException {
    return subscribe(address, tokenName, range, /* positionsOnly= */ false);
  }

  private TlsFrameSocket subscribe(
      String address, String tokenName, TopicState.Range range, boolean positionsOnly)
      throws IOException {
    return subscribe(
        address, tokenName, range, Subscribe.newBuilder().setPositionsOnly(positionsOnly));
  }

  private TlsFrameSocket subscribe(
      String address, String tokenName, TopicState.Range range, Subscribe.Builder request)
      throws IOException {
    TlsFrameSocket socket = openSocket(address, CLIENT_CONSUME, tokenName);
    socket.sendFrame(
        FrameType.CREDIT, Credit.newBuilder().setSizeBytes(1L << 32).build().toByteArray());
    socket.sendFrame(
        FrameType.SUBSCRIBE,
        request
            .setStreamId(range.getStreamId())
            .addPositions(
                IntervalPosition.newBuilder()
                    .setInterval(range.getInterval())
                    .setPosition(range.getSegmentStartPosition()))
            .build()
            .toByteArray());
    return socket;
  }

  private TlsFrameSocket openSocket(String address, ConnectionKind kind, String tokenName)
      throws IOException {
    TlsFrameSocket socket = new TlsFrameSocket(socketFactory, address, kind, readToken(tokenName));
    resources.add(socket);
    return socket;
  }

  private TlsFrameSocket openForwardingLink(String address, String token) throws IOException {
    TlsFrameSocket socket =
        new TlsFrameSocket(socketFactory, address, ConnectionKind.CLIENT_FORWARDING, token);
    resources.add(socket);
    return socket;
  }

  private RangelogClient openClient(String tokenName) throws IOException {
    RangelogClient client =
        connectClient(credentials.readClientSecurity().withToken(readToken(tokenName)));
    resources.add(client);
    return client;
  }

  private static RangelogClient connectClient(ClientSecurity security) {
    List<String> addresses = List.of(getAddress(0), getAddress(1), getAddress(2));
    return RangelogClient.connect(
        ClientConfig.createBuilder(addresses).setSecurity(security).build());
  }

  private static String describeSend(Producer producer) {
    return producer
        .send(KEY, KEY)
        .handle((result, error) -> error == null ? result.name() : error.getMessage())
        .join();
  }

  private static byte[] encodeProduceRequest(TopicState topic) {
    WireWriter writer = new WireWriter();
    ProduceRequest.writeHeader(writer, topic.getTopicId(), 0);
    ProduceRequest.writeSection(
        writer, new ProducerSummary(new ProducerId(1, 1), 0, new SpanSet()), 1);
    writer.writeVarint(0);
    RecordView.write(writer, KEY, KEY, new byte[0]);
    return writer.toByteArray();
  }

  private static CommandResult runAs(String tokenName, String commandLine) throws IOException {
    return CLUSTER.tryCommand(
        "%s --tls-ca=%s --token-file=%s"
            .formatted(commandLine, credentials.getCertificateFile(), getTokenFile(tokenName)),
        RECORD_LINE);
  }

  private static void createToken(String name, String... rights) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of("token", "create", name, "--tokens-file=" + credentials.getTokensFile()));
    arguments.addAll(List.of(rights));
    Files.writeString(
        getTokenFile(name), CommandResult.runCommand("", arguments).requireSuccess().output());
  }

  private static void replaceTokensFile(String contents) throws IOException {
    Path file = Files.writeString(directory.resolve("new-tokens"), contents);
    Files.move(file, credentials.getTokensFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  private static String readToken(String name) throws IOException {
    return Files.readString(getTokenFile(name)).strip();
  }

  private static Path getTokenFile(String name) {
    return credentials.getAdminTokenFile().resolveSibling(name + ".token");
  }

  private static SslContextBuilder createTrustingBuilder() {
    return SslContextBuilder.forClient().trustManager(credentials.getCertificateFile().toFile());
  }

  private static String getLeaderAddress(TopicState topic) {
    long streamId = topic.getRanges(0).getStreamId();
    return topic.getStreamsList().stream()
        .filter(stream -> stream.getStreamId() == streamId)
        .map(stream -> getAddress(stream.getReplicaBrokerIds(0)))
        .findFirst()
        .orElseThrow();
  }

  private static String getAddress(int brokerId) {
    return CLUSTER.getBroker(brokerId).getAddress();
  }
}
