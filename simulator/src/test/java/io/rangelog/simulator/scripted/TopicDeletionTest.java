package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Admin;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class TopicDeletionTest {

  @SeededTest
  void nameIsNotReusedWhileStreamCommitsBehindPartition(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    run.pollUntil("five shard members", () -> run.getShardMemberIds().size() == 5);
    List<Integer> replicaIds = run.selectReplicas(1);
    run.handOff(Keys.LOWER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    producer.sendAndWait(Keys.LOWER);

    Map<Boolean, List<String>> hostsBySide =
        IntStream.range(0, 6)
            .boxed()
            .collect(
                Collectors.partitioningBy(
                    replicaIds.subList(0, 2)::contains,
                    Collectors.mapping(id -> run.getBroker(id).getHost(), Collectors.toList())));
    run.getNetwork().partition(hostsBySide.get(true), hostsBySide.get(false));
    ClientHost adminHost = run.createClient(config -> config);
    run.getNetwork().partition(hostsBySide.get(true), List.of(adminHost.getHost()));
    Admin admin = adminHost.getSession().client().getAdmin();

    run.getModel().getHistory().addDeletionRequest(run.getTopic().name());
    assertThat(awaitError(run, admin.deleteTopicAsync(run.getTopic().name())))
        .hasMessageContaining("waits for the brokers");
    assertThat(awaitError(run, createTopic(run, admin)))
        .hasMessageContaining("waits for the brokers");

    // The last attempt of the creation that timed out must not take effect.
    run.runFor(Duration.ofSeconds(1));
    run.getNetwork().heal();
    run.await(createTopic(run, admin));
    SentRecord record = producer.send(Keys.LOWER);
    producer.waitForSends();
    assertThat(record.isAcknowledged()).isFalse();
  }

  @SeededTest
  void healthNamesTheDestroyedDisksThatADeletionWaitsFor(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    run.pollUntil("five shard members", () -> run.getShardMemberIds().size() == 5);
    List<Integer> replicaIds = run.selectReplicas(1);
    run.handOff(Keys.LOWER, replicaIds);
    List<Integer> destroyedIds = replicaIds.subList(0, 2);
    destroyedIds.forEach(id -> run.getBroker(id).destroy());
    run.getModel().getHistory().addDeletionRequest(run.getTopic().name());

    assertThat(awaitError(run, run.getAdmin().deleteTopicAsync(run.getTopic().name())))
        .hasMessageContaining("waits for the brokers");
    assertThat(run.listAwaitedBrokerIds()).containsExactlyInAnyOrderElementsOf(destroyedIds);

    run.declareLost(destroyedIds.getFirst(), /* acceptDataLoss= */ false);
    run.await(createTopic(run, run.getAdmin()));
    assertThat(run.listAwaitedBrokerIds()).isEmpty();
  }

  private static CompletableFuture<TopicState> createTopic(ScriptedRun run, Admin admin) {
    return admin.createTopicAsync(run.getTopic().name(), 1, TopicSettings.getDefaultInstance());
  }

  private static Throwable awaitError(ScriptedRun run, CompletableFuture<?> future) {
    return run.await(future.handle((_, error) -> error));
  }
}
