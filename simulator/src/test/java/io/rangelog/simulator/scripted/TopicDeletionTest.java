package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Admin;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class TopicDeletionTest {
  private static final String NAME = "recreated";

  @SeededTest
  void nameIsNotReusedWhileStreamCommitsBehindPartition(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    run.pollUntil("five shard members", () -> run.getShardMemberIds().size() == 5);
    List<Integer> replicaIds = run.selectReplicas(1);
    Admin admin = run.getAdmin();
    run.await(createTopic(admin));
    run.await(
        admin.forceOperationsAsync(
            NAME,
            ForceOperations.newBuilder()
                .setKind(ForceOperations.Kind.HANDOFF)
                .setCount(1)
                .addAllTargetBrokerIds(replicaIds)
                .build()));
    RangelogClient client = run.createClient(config -> config).getSession().client();
    Producer producer = run.await(client.createProducerAsync(NAME));
    run.await(sendRecord(producer));

    Map<Boolean, List<String>> hostsBySide =
        IntStream.range(0, 6)
            .boxed()
            .collect(
                Collectors.partitioningBy(
                    replicaIds.subList(0, 2)::contains,
                    Collectors.mapping(id -> run.getBroker(id).getHost(), Collectors.toList())));
    run.getNetwork().partition(hostsBySide.get(true), hostsBySide.get(false));

    assertThat(awaitError(run, admin.deleteTopicAsync(NAME)))
        .hasMessageContaining("waits for the brokers");
    assertThat(awaitError(run, createTopic(admin))).hasMessageContaining("waits for the brokers");

    run.getNetwork().heal();
    run.await(createTopic(admin));
    assertThat(awaitError(run, sendRecord(producer))).hasMessageContaining("TOPIC_NOT_FOUND");
    assertThat(run.await(sendRecord(run.await(client.createProducerAsync(NAME)))))
        .isEqualTo(SendResult.APPENDED);
  }

  private static CompletableFuture<TopicState> createTopic(Admin admin) {
    return admin.createTopicAsync(NAME, 1, TopicSettings.newBuilder().setAutoscale(false).build());
  }

  private static CompletableFuture<SendResult> sendRecord(Producer producer) {
    return producer.send(Keys.LOWER.getBytes(UTF_8), new byte[1]);
  }

  private static Throwable awaitError(ScriptedRun run, CompletableFuture<?> future) {
    return run.await(future.handle((_, error) -> error));
  }
}
