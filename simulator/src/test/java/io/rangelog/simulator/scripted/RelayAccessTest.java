package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.RelayLink;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Tokens;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.TrustedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A relayed channel has exactly the rights, the quota and the limits of its link's token. */
class RelayAccessTest {
  private static final int BYTES_PER_SECOND = 100_000;
  private static final int VALUE_BYTES = 20_000;
  private static final int RECORD_COUNT = 100;

  private final SimulationScenario scenario =
      new RunBuilder(1).setBrokerCount(1).setMaxReadBytes(VALUE_BYTES).createScenario();
  private final Scheduler scheduler = new Scheduler(scenario.seed());
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, scenario.network());
  private final String address = scenario.getSeedAddresses().getFirst();
  private SimulatedCluster cluster;
  private TopicState.Range range;
  private int clientCount;

  /** One channel on a link of its own. Its own handshake names the token "admin". */
  private final class Channel implements ConnectionHandler {
    private final List<FrameType> frameTypes = new ArrayList<>();
    private final EventLoop loop;
    private Connection connection;
    private int recordCount;
    private String closeReason = "";

    Channel(String token, String sourceAddress) {
      SimulatedProcess process = scheduler.createProcess("client" + clientCount++);
      loop = process.createLoop("io");
      LoopContext context =
          LoopContext.create(
              createConfig(token).build(), loop, new TrustedNetwork(network.attach(process)));
      Hello hello =
          Hello.newBuilder()
              .setKind(ConnectionKind.CLIENT_CONSUME)
              .setAcceptsCompression(true)
              .setToken("admin")
              .build();
      loop.execute(
          () ->
              connection =
                  new RelayLink(context, address).connect(loop, sourceAddress, hello, this));
    }

    /** Subscribes to separate hashes, or to all if {@code intervalCount} is 1. */
    Channel subscribe(long firstHash, int intervalCount) {
      Subscribe.Builder request = Subscribe.newBuilder().setStreamId(range.getStreamId());
      for (long hash = firstHash; hash < firstHash + intervalCount; hash++) {
        request
            .addPositionsBuilder()
            .setInterval(
                (intervalCount == 1 ? HashInterval.ALL : new HashInterval(2 * hash, 2 * hash))
                    .toProto())
            .setPosition(range.getSegmentStartPosition());
      }
      loop.execute(
          () -> {
            connection.send(FrameType.SUBSCRIBE, request.build());
            connection.send(FrameType.CREDIT, Credit.newBuilder().setSizeBytes(1 << 30).build());
          });
      runFor(Duration.ofSeconds(1));
      return this;
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      frameTypes.add(type);
      recordCount +=
          Delivery.readFrame(type, payload).stream().mapToInt(Delivery::getRecordCount).sum();
    }

    @Override
    public void onClose(Failure failure) {
      closeReason = failure.getMessage();
    }
  }

  @BeforeEach
  void startCluster() {
    cluster =
        new SimulatedCluster(
            scheduler, network, new ClusterModel(new History(), scheduler::getNowNanos), scenario);
    cluster.disableObservation();
    cluster.requireTokens(createTokens("consume=parcels"));
    cluster.addBroker();
    runFor(Duration.ofSeconds(2));
    RangelogClient admin =
        new ClientHost(scheduler, network, "admin", createConfig("admin")).getSession().client();
    waitForResult(
        admin.getAdmin().createTopicAsync("parcels", 1, TopicSettings.getDefaultInstance()));
    range = waitForResult(admin.getAdmin().describeTopicAsync("parcels", true)).getRanges(0);
    Producer producer = waitForResult(admin.createProducerAsync("parcels"));
    for (int count = 0; count < RECORD_COUNT; count++) {
      waitForResult(producer.trySend(new byte[1], new byte[VALUE_BYTES]));
    }
  }

  @Test
  void onlyATokenWithTheRightGetsRecords() {
    assertThat(new Channel("reader", address).subscribe(0, 1).recordCount).isEqualTo(RECORD_COUNT);

    Channel refused = new Channel("other", address).subscribe(0, 1);
    assertThat(refused.recordCount).isZero();
    assertThat(refused.frameTypes).contains(FrameType.REDIRECT);

    Channel unknown = new Channel("unknown", address).subscribe(0, 1);
    assertThat(unknown.frameTypes).isEmpty();
    assertThat(unknown.closeReason).contains("not in the broker's tokens file");
  }

  @Test
  void changedTokenClosesItsChannel() {
    Channel channel = new Channel("reader", address).subscribe(0, 1);
    assertThat(channel.closeReason).isEmpty();

    cluster.getBroker(0).getRunningBroker().broker().replaceTokens(createTokens("consume=other"));
    runFor(Duration.ofSeconds(1));

    assertThat(channel.closeReason).isNotEmpty();
  }

  @Test
  void quotaCountsTheUncompressedBytes() {
    Channel channel = new Channel("limited", address).subscribe(0, 1);

    runFor(Duration.ofSeconds(9));

    // The quota allows a burst of one second.
    assertThat(channel.recordCount * VALUE_BYTES)
        .isBetween(9 * BYTES_PER_SECOND, 12 * BYTES_PER_SECOND);
    assertThat(channel.frameTypes).contains(FrameType.DELIVERY_BATCH, FrameType.DELIVERY_STATUS);
  }

  @Test
  void relayDialsOnlyRegisteredBrokers() {
    assertThat(new Channel("reader", "admin:7400").subscribe(0, 1).closeReason)
        .contains("not that of a registered broker");
  }

  @Test
  void largeSubscriptionsCloseOnlyTheirChannelAndReturnTheirBudget() {
    Channel other = new Channel("reader", address).subscribe(0, 1);
    assertThat(new Channel("reader", address).subscribe(0, 2000).closeReason)
        .contains("a relay's limit is");

    // Together, these would exceed the budget of all channels.
    for (int round = 0; round < 20; round++) {
      Channel channel = new Channel("reader", address);
      for (int request = 0; request < 3; request++) {
        assertThat(channel.subscribe(1000L * request, 1000).closeReason).isEmpty();
      }
      assertThat(channel.subscribe(3000, 1000).closeReason).contains("has no room");
    }

    assertThat(other.closeReason).isEmpty();
  }

  private static TokenTable createTokens(String readerRights) {
    return TokenTable.parse(
        """
        %s
        admin %s admin=* produce=* consume=*
        reader %s %s
        other %s consume=other
        limited %s consume=* consume-rate=%d
        """
            .formatted(
                Tokens.VERSION_2_HEADER_PREFIX + "0".repeat(64),
                Tokens.hashToken("admin"),
                Tokens.hashToken("reader"),
                readerRights,
                Tokens.hashToken("other"),
                Tokens.hashToken("limited"),
                BYTES_PER_SECOND));
  }

  private ClientConfig.Builder createConfig(String token) {
    return ClientConfig.createBuilder(address)
        .setSecurity(ClientSecurity.createTls(null).withToken(token));
  }

  private void runFor(Duration duration) {
    scheduler.runFor(duration.toNanos());
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    assertThat(scheduler.runUntil(future::isDone, Duration.ofSeconds(90).toNanos())).isTrue();
    return future.join();
  }
}
