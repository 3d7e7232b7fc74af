package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.client.RangelogClient;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.Tokens;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One token's client fills a topic with producer IDs, and another token then adds its first. */
class FalseSequenceReportTest {
  private static final int MAX_PRODUCER_COUNT = 200;
  private static final byte[] KEY = {1};

  private final SimulationScenario scenario =
      new RunBuilder(1).setBrokerCount(1).setMaxProducerCount(MAX_PRODUCER_COUNT).createScenario();
  private final Scheduler scheduler = new Scheduler(scenario.seed());
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, scenario.network());
  private long topicId;
  private int clientCount;

  @BeforeEach
  void startCluster() {
    SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler, network, new ClusterModel(new History(), scheduler::getNowNanos), scenario);
    cluster.disableObservation();
    cluster.requireTokens(
        TokenTable.parse(
            """
            %s
            jobs %s admin=* produce=*
            billing %s produce=*
            """
                .formatted(
                    Tokens.VERSION_2_HEADER_PREFIX + "0".repeat(64),
                    Tokens.hashToken("jobs"),
                    Tokens.hashToken("billing"))));
    cluster.addBroker();
    scheduler.runFor(Duration.ofSeconds(2).toNanos());
    ClientConfig.Builder config =
        ClientConfig.createBuilder(scenario.getSeedAddresses())
            .setSecurity(ClientSecurity.createTls(null).withToken("jobs"));
    RangelogClient client =
        new ClientHost(scheduler, network, "operator", config).getSession().client();
    topicId =
        waitForResult(
                client
                    .getAdmin()
                    .createTopicAsync("parcels", 1, TopicSettings.getDefaultInstance()))
            .getTopicId();
    scheduler.runFor(Duration.ofSeconds(2).toNanos());
  }

  @Test
  void tokenThatReportsNoSequenceLeavesRoomForAnother() {
    fillTopic(/* reportedSequences= */ new SpanSet());

    assertThat(sendWithNewId("billing", new SpanSet())).isEqualTo(ProduceOutcome.APPENDED);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/one-token-uses-up-producer-ids.md",
      withExceptions = AssertionError.class)
  void tokenThatReportsAnUnsentSequenceLeavesRoomForAnother() {
    SpanSet reportedSequences = new SpanSet();
    reportedSequences.add(0);
    fillTopic(reportedSequences);

    assertThat(sendWithNewId("billing", new SpanSet())).isEqualTo(ProduceOutcome.APPENDED);
  }

  private void fillTopic(SpanSet reportedSequences) {
    while (sendWithNewId("jobs", reportedSequences) == ProduceOutcome.APPENDED) {
      assertThat(clientCount).isLessThan(4 * MAX_PRODUCER_COUNT);
    }
    assertThat(clientCount).isGreaterThan(MAX_PRODUCER_COUNT);
  }

  /** Sends sequence 1 on a new connection. */
  private ProduceOutcome sendWithNewId(String token, SpanSet reportedSequences) {
    String name = token + ++clientCount;
    WireWriter record = new WireWriter();
    RecordView.write(record, KEY, KEY, new byte[0]);
    WireWriter request = new WireWriter();
    ProduceRequest.writeHeader(request, topicId, /* attempt= */ 0);
    ProduceRequest.writeSection(
        request, new ProducerSummary(ProducerId.fromName(name), 1, reportedSequences), 1);
    ProduceRequest.writeRecord(request, 1, record.getArray(), 0, record.getSize());
    Hello hello =
        Hello.newBuilder()
            .setKind(ConnectionKind.CLIENT_PRODUCE)
            .setClientId(clientCount)
            .setToken(token)
            .build();
    SimulatedProcess process = scheduler.createProcess(name);
    OutcomeHandler handler = new OutcomeHandler(new CompletableFuture<>());
    network
        .attach(process)
        .connect(process.createLoop("io"), scenario.getSeedAddresses().getFirst(), hello, handler)
        .send(FrameType.PRODUCE, request);
    ProduceOutcome outcome = waitForResult(handler.outcome());
    process.crash();
    return outcome;
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    assertThat(scheduler.runUntil(future::isDone, Duration.ofSeconds(90).toNanos())).isTrue();
    return future.join();
  }

  private record OutcomeHandler(CompletableFuture<ProduceOutcome> outcome)
      implements ConnectionHandler {
    @Override
    public void onFrame(FrameType type, byte[] payload) {
      if (type == FrameType.PRODUCE_ACKNOWLEDGEMENT) {
        outcome.complete(ProduceOutcome.read(new WireReader(payload)));
      }
    }

    @Override
    public void onClose(Failure failure) {
      outcome.completeExceptionally(new IllegalStateException("connection closed: " + failure));
    }
  }
}
