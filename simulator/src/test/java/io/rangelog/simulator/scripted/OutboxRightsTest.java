package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Outputs;
import io.rangelog.client.StartPosition;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Tokens;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.TrustedNetwork;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tokens "worker" and "sibling" have one name, and the worker's rights change. */
class OutboxRightsTest {
  private static final String INPUT = UncheckedCluster.TOPIC;
  private static final String OUTPUT = "output";

  private final UncheckedCluster cluster =
      new UncheckedCluster(
          new RunBuilder(1).setBrokerCount(3),
          TopicSettings.getDefaultInstance(),
          FeatureVersion.NEWEST,
          createTokens("consume=topic produce=output"));
  private final ClientHost host = cluster.createHostWithToken("worker");
  private final FrameRules rules = new FrameRules(cluster.getNetwork());
  private GroupConsumer worker;

  @BeforeEach
  void joinGroup() {
    cluster.await(
        cluster.getAdmin().createTopicAsync(OUTPUT, 1, TopicSettings.getDefaultInstance()));
    GroupOptions options = GroupOptions.createDefault().withSessionTimeout(Duration.ofSeconds(10));
    worker = cluster.await(host.getSession().client().joinGroupAsync(INPUT, "group", options));
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(2);
  }

  @Test
  void drainPublishesOnlyToTopicsWhoseRightTheCommitHasProven() {
    FrameRules.Rule commits =
        rules.hold(frame -> frame.getSourceHost().equals(host.getHost()) && isCommit(frame));
    var _ = startCommit();
    cluster.runForSeconds(1);
    ControlRequest.Builder commit =
        Frames.parseRequest(commits.getMatches().getFirst()).toBuilder();
    host.getProcess().crash();
    setWorkerRights("consume=topic");

    assertThatThrownBy(() -> sendAsWorker(commit))
        .hasMessageContainingAll("PERMISSION_DENIED", "produce right on topic 'output'");
    commit.getGroupRequestBuilder().getHeartbeatBuilder().getOutboxBuilder().clearOutputTopics();
    sendAsWorker(commit);
    cluster.runForSeconds(15);

    assertThat(countOutputs()).isZero();
    assertThat(
            cluster
                .await(cluster.createClient().getGroupAdmin().describeGroupAsync(INPUT, "group"))
                .blockedOutputs())
        .singleElement()
        .satisfies(blocked -> assertThat(blocked.error()).contains("PERMISSION_DENIED", OUTPUT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"consume=topic", "produce=output"})
  void revocationAfterAnAppliedCommitMakesItReturnFalse(String remainingRights) {
    AtomicBoolean isCommitSent = new AtomicBoolean();
    CompletableFuture<Void> answerLoss = new CompletableFuture<>();
    rules.dropFirst(
        frame -> {
          isCommitSent.compareAndSet(false, isCommit(frame));
          return isCommitSent.get()
              && frame.type() == FrameType.CONTROL_RESPONSE
              && frame.getDestinationHost().equals(host.getHost())
              && answerLoss.complete(null);
        });
    CompletableFuture<Boolean> commit = startCommit();
    cluster.await(answerLoss);

    // The worker repeats the heartbeat on a new connection.
    setWorkerRights(remainingRights);

    assertThat(cluster.await(commit)).isFalse();

    cluster.runForSeconds(15);
    assertThat(countOutputs()).isOne();
  }

  @Test
  void commitRightAfterARevocationStoresNothing() {
    assertThat(cluster.await(startCommit())).isTrue();
    cluster.sendRecord(1, Keys.LOWER);
    cluster.runForSeconds(1);
    setWorkerRights("consume=topic");

    assertThat(cluster.await(startCommit())).isFalse();

    cluster.runForSeconds(3);
    assertThat(countOutputs()).isOne();
    assertThatThrownBy(() -> cluster.await(startCommit()))
        .hasMessageContaining("PERMISSION_DENIED");
  }

  private static boolean isCommit(Frame frame) {
    return Frames.parseRequest(frame)
            .getGroupRequest()
            .getHeartbeat()
            .getOutbox()
            .getCommittedCount()
        > 0;
  }

  private CompletableFuture<Boolean> startCommit() {
    GroupBatch batch = worker.pollNow();
    if (batch.isEmpty()) {
      cluster.runForSeconds(1);
      batch = worker.pollNow();
    }
    assertThat(batch).hasSize(1);
    Outputs outputs = Outputs.create();
    outputs.add(OUTPUT, new byte[1], new byte[1]);
    return worker.commitAsync(batch, outputs);
  }

  private void sendAsWorker(ControlRequest.Builder request) {
    ClientHost sender = cluster.createHost();
    EventLoop loop = sender.getProcess().createLoop("control");
    ClientConfig config =
        ClientConfig.createBuilder(Hosts.formatBrokerAddress(0))
            .setSecurity(ClientSecurity.createTls(null).withToken("worker"))
            .build();
    ControlClient control =
        new ControlClient(
            LoopContext.create(
                config,
                loop,
                new TrustedNetwork(cluster.getNetwork().attach(sender.getProcess()))));
    CompletableFuture<ControlResponse> response = new CompletableFuture<>();
    loop.execute(
        () -> control.sendRequest(request, response::complete, response::completeExceptionally));
    cluster.await(response);
  }

  private int countOutputs() {
    try (Consumer reader =
        cluster.await(
            cluster
                .createClient()
                .createConsumerAsync(
                    OUTPUT, StartPosition.earliest(), ConsumerOptions.createDefault()))) {
      cluster.runForSeconds(1);
      return reader.pollNow().getRecordCount();
    }
  }

  private void setWorkerRights(String rights) {
    cluster
        .getBrokers()
        .forEach(broker -> broker.getRunningBroker().broker().replaceTokens(createTokens(rights)));
  }

  private static TokenTable createTokens(String workerRights) {
    return TokenTable.parse(
        """
        version 1
        admin %s admin=* produce=* consume=* cluster-admin
        app %s %s
        app %s consume=topic produce=output
        """
            .formatted(
                Tokens.hashToken("admin"),
                Tokens.hashToken("worker"),
                workerRights,
                Tokens.hashToken("sibling")));
  }
}
