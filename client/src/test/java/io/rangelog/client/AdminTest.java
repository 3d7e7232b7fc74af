package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdminTest {
  private final ClientSimulation simulation = new ClientSimulation();
  private final Admin admin = simulation.client.getAdmin();

  @Test
  void retriesWithOneIdempotencyKeyUntilMetadataIsAvailable() {
    simulation.cluster.metadataAvailable = false;
    var creation = admin.createTopicAsync("new", 4, TopicSettings.getDefaultInstance());
    simulation.runForMillis(2000);
    simulation.cluster.metadataAvailable = true;
    assertThat(simulation.awaitResult(creation).getName()).isEqualTo("new");
    assertThat(simulation.cluster.controlRequests.size()).isBetween(10, 40);
    assertThat(
            simulation.cluster.controlRequests.stream()
                .map(ControlRequest::getIdempotencyKey)
                .distinct())
        .hasSize(1);
  }

  @Test
  void movesPastDeadAndSilentBrokers() {
    for (int seed = 0; seed < 10; seed++) {
      ClientSimulation faulty = new ClientSimulation(seed, builder -> builder);
      faulty.brokers[0].crash();
      faulty.brokers[1].pause();
      var creation = faulty.client.createProducerAsync(TOPIC);
      faulty.runForMillis(700);
      assertThat(creation).isCompleted();
    }
  }

  @Test
  void learnsAddressesBeyondBootstrap() {
    ClientSimulation single =
        new ClientSimulation(1, builder -> ClientConfig.createBuilder("b2:7400"));
    var unused = single.createProducer();
    single.brokers[2].crash();
    assertThat(single.awaitResult(single.client.getAdmin().listTopicsAsync()))
        .containsExactly(TOPIC);
  }

  @Test
  void allLoopsOfAClientShareTheLearnedAddresses() {
    simulation.appendRecord(ClientSimulation.LOWER_KEY, "a");
    simulation.topic.moveInterval(HashInterval.ALL, 0);
    SimulatedProcess process = simulation.scheduler.createProcess("two-loops");
    RangelogClient client =
        RangelogClient.create(
            ClientConfig.createBuilder("b2:7400").build(),
            List.of(process.createLoop("io-0"), process.createLoop("io-1")),
            simulation.network.attach(process));
    simulation.awaitResult(client.createProducerAsync(TOPIC));
    simulation.brokers[2].crash();
    for (int loopIndex = 0; loopIndex < 2; loopIndex++) {
      Consumer consumer =
          simulation.awaitResult(
              client.createConsumerAsync(
                  TOPIC, StartPosition.earliest(), ConsumerOptions.createDefault()));
      assertThat(simulation.pollValues(consumer, 1)).containsExactly("a");
    }
  }

  @Test
  void namesLastErrorInTimeout() {
    simulation.cluster.metadataAvailable = false;
    assertThat(simulation.awaitFailure(admin.describeTopicAsync(TOPIC, false)))
        .hasMessageStartingWith("TIMEOUT: describe_topic request did not complete within 30000 ms")
        .hasMessageContaining("no coordinator");
  }

  @Test
  void doesNotRetryPermanentErrors() {
    assertThat(
            simulation
                .awaitFailure(admin.createTopicAsync(TOPIC, 0, TopicSettings.getDefaultInstance()))
                .getCode())
        .isEqualTo(ErrorCode.TOPIC_ALREADY_EXISTS);
    assertThat(simulation.cluster.controlRequests).hasSize(1);
  }

  @Test
  void treatsResponseOfWrongTypeAsConnectionFailure() {
    // The fake cluster answers ListSeals with a topic state.
    simulation.expectsMalformedFrames = true;
    assertThat(simulation.awaitFailure(admin.listSealsAsync(TOPIC, 0)))
        .hasMessageContaining("no valid answer");
  }

  @Test
  void listsTopicsOfAllShards() {
    simulation.cluster.createTopic("audit");
    assertThat(simulation.awaitResult(admin.listTopicsAsync())).containsExactly("audit", TOPIC);
  }

  @Test
  void waitsForForcedOperationsWhileTheyProgress() {
    simulation.awaitResult(admin.forceOperationsAsync(TOPIC, ForceOperations.Kind.SPLIT, 500));
    assertThat(simulation.cluster.controlRequests)
        .filteredOn(ControlRequest::hasForceOperations)
        .hasSize(501);
  }

  @Test
  void closeFailsPendingAndLaterCalls() {
    simulation.cluster.metadataAvailable = false;
    var pending = admin.listTopicsAsync();
    simulation.runForMillis(100);
    simulation.awaitResult(simulation.client.closeAsync());
    assertThat(simulation.awaitFailure(pending).getCode()).isEqualTo(ErrorCode.CLOSED);
    assertThat(simulation.awaitFailure(admin.listTopicsAsync()).getCode())
        .isEqualTo(ErrorCode.CLOSED);
  }

  @Test
  void refusesInvalidBootstrapAddress() {
    for (String bootstrap : List.of("", "host", "host:1,", "host:99999")) {
      assertThatThrownBy(() -> ClientConfig.createDefault(bootstrap))
          .hasMessageContaining("HOST:PORT");
    }
  }
}
