package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cursor is taken while all clocks are ahead, and all copies of its stream are then lost. */
class LossAfterClockJumpTest {
  private static final String TOPIC = "topic";
  private static final int BROKER_COUNT = 9;

  private final SimulationScenario scenario =
      new RunBuilder(1).setBrokerCount(BROKER_COUNT).createScenario();
  private final Scheduler scheduler = new Scheduler(scenario.seed());
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, scenario.network());
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler, network, new ClusterModel(new History(), scheduler::getNowNanos), scenario);
  private final RangelogClient client =
      new ClientHost(
              scheduler, network, "client", ClientConfig.createBuilder(scenario.getSeedAddresses()))
          .getSession()
          .client();

  @Test
  void cursorIsInTheLoss() {
    assertCursorIsInTheLoss(Duration.ofSeconds(15));
  }

  @Test
  void cursorIsInTheLossAfterAJumpBetweenTwoCommands() {
    assertCursorIsInTheLoss(Duration.ofSeconds(2));
  }

  private void assertCursorIsInTheLoss(Duration jumpDuration) {
    List<Integer> replicaIds = createTopicOutsideItsShard();
    stepClocks(Duration.ofHours(1));
    runFor(jumpDuration);
    Cursor cursor = await(client.resolveCursorAsync(TOPIC, StartPosition.latest()));
    stepClocks(Duration.ofHours(-1));
    runFor(Duration.ofSeconds(2));

    replicaIds.forEach(brokerId -> cluster.getBroker(brokerId).destroy());
    runFor(Duration.ofSeconds(5));
    for (int brokerId : replicaIds) {
      await(client.getAdmin().declareBrokerLostAsync(brokerId, /* acceptDataLoss= */ true));
    }
    runFor(Duration.ofSeconds(5));
    Consumer consumer =
        await(
            client.createConsumerAsync(
                TOPIC, StartPosition.after(cursor), ConsumerOptions.createDefault()));
    runFor(Duration.ofSeconds(5));

    assertThat(catchThrowable(consumer::pollNow)).isInstanceOf(DataLostException.class);
  }

  /** Returns the replicas of the topic's only range. */
  private List<Integer> createTopicOutsideItsShard() {
    IntStream.range(0, BROKER_COUNT).forEach(_ -> cluster.addBroker());
    runFor(Duration.ofSeconds(2));
    await(client.getAdmin().createTopicAsync(TOPIC, 1, TopicSettings.getDefaultInstance()));
    List<Integer> memberIds =
        await(client.getAdmin().getClusterStatusAsync()).getShards(0).getMemberBrokerIdsList();
    List<Integer> replicaIds =
        IntStream.range(0, BROKER_COUNT)
            .boxed()
            .filter(id -> !memberIds.contains(id))
            .limit(3)
            .toList();
    ForceOperations handoff =
        ForceOperations.newBuilder()
            .setKind(ForceOperations.Kind.HANDOFF)
            .setCount(1)
            .setKeyHash(0)
            .addAllTargetBrokerIds(replicaIds)
            .build();
    await(client.getAdmin().forceOperationsAsync(TOPIC, handoff));
    runFor(Duration.ofSeconds(3));
    return replicaIds;
  }

  private void stepClocks(Duration step) {
    IntStream.range(0, BROKER_COUNT).forEach(id -> cluster.getBroker(id).stepClock(step.toNanos()));
  }

  private void runFor(Duration duration) {
    scheduler.runFor(duration.toNanos());
  }

  private <T> T await(CompletableFuture<T> future) {
    scheduler.runUntil(future::isDone, Duration.ofSeconds(60).toNanos());
    return future.resultNow();
  }
}
