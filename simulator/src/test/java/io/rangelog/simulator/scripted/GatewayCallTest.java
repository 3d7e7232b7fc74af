package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.TestWorker.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.GroupOptions;
import io.rangelog.client.SkippedRecords;
import io.rangelog.client.StartPosition;
import io.rangelog.client.assembly.GatewayClient;
import io.rangelog.client.control.CallGuard;
import io.rangelog.client.group.GroupMembership;
import io.rangelog.client.group.JoinedWorker;
import io.rangelog.protocol.proto.CallerKey;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulator.history.SentRecord;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The calls that an HTTP gateway makes for a caller, who may repeat them through another. */
class GatewayCallTest {
  private static final String OTHER_TOPIC = "other";

  private final ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
  private final GatewayClient gateway = createGateway();
  private final GatewayClient otherGateway = createGateway();
  private final String topic = run.getTopic().name();

  /** One check waits for the test, as in a pause. The caller is gone at later ones. */
  private static final class PausingGuard implements CallGuard {
    final CompletableFuture<Boolean> pausedCheck = new CompletableFuture<>();
    final int pausedCheckIndex;
    int checkCount;

    PausingGuard(int pausedCheckIndex) {
      this.pausedCheckIndex = pausedCheckIndex;
    }

    @Override
    public long getIdempotencyKey() {
      return 0;
    }

    @Override
    public long getTicket() {
      return 0;
    }

    @Override
    public CompletableFuture<Boolean> checkTicket(long ticket) {
      int index = checkCount++;
      return index == pausedCheckIndex
          ? pausedCheck
          : CompletableFuture.completedFuture(index < pausedCheckIndex);
    }
  }

  /** Has the caller's key, and takes one ticket, as a caller does after TICKET_REQUIRED. */
  private static final class KeyedGuard implements CallGuard {
    final long idempotencyKey;
    int checkCount;
    CallerKey callerKey = CallerKey.getDefaultInstance();

    KeyedGuard(long idempotencyKey) {
      this.idempotencyKey = idempotencyKey;
    }

    @Override
    public CallerKey getCallerKey() {
      return callerKey;
    }

    @Override
    public void setCallerKey(CallerKey newCallerKey) {
      callerKey = newCallerKey;
    }

    KeyedGuard createRepeat() {
      KeyedGuard repeat = new KeyedGuard(idempotencyKey);
      repeat.callerKey = callerKey;
      return repeat;
    }

    @Override
    public long getIdempotencyKey() {
      return idempotencyKey;
    }

    @Override
    public long getTicket() {
      return 0;
    }

    @Override
    public CompletableFuture<Boolean> checkTicket(long ticket) {
      return CompletableFuture.completedFuture(++checkCount == 1);
    }
  }

  @Test
  void repeatedSplitOfARecreatedTopicEndsWithOneTicket() {
    TopicSettings settings = TopicSettings.getDefaultInstance();
    Supplier<CompletableFuture<TopicState>> split =
        () ->
            gateway
                .createAdmin(new KeyedGuard(1))
                .forceOperationsAsync(OTHER_TOPIC, ForceOperations.Kind.SPLIT, 1);
    run.await(run.getAdmin().createTopicAsync(OTHER_TOPIC, 1, settings));
    run.await(split.get());
    run.getModel().getHistory().addDeletionRequest(OTHER_TOPIC);
    run.await(run.getAdmin().deleteTopicAsync(OTHER_TOPIC));
    run.await(run.getAdmin().createTopicAsync(OTHER_TOPIC, 1, settings));

    assertFails(split.get(), "TOPIC_NOT_FOUND");
  }

  @Test
  void keyedChangeReportsWhyItsCoordinatorCannotApplyIt() {
    ScriptedRun largeRun = new RunBuilder(1).start();
    largeRun.pollUntil("five shard members", () -> largeRun.getShardMemberIds().size() == 5);
    List<Integer> replicaIds = largeRun.selectReplicas(1);
    largeRun.handOff(Keys.LOWER, replicaIds);
    replicaIds.subList(0, 2).forEach(id -> largeRun.getBroker(id).destroy());
    largeRun.getModel().getHistory().addDeletionRequest(topic);
    GatewayClient client =
        (GatewayClient) largeRun.createClient(config -> config).getSession().client();
    largeRun.runFor(Duration.ofSeconds(10));

    assertThatThrownBy(
            () -> largeRun.await(client.createAdmin(new KeyedGuard(1)).deleteTopicAsync(topic)))
        .hasMessageContainingAll("TIMEOUT", "waits for the brokers");
  }

  @Test
  void alterationIsNotRepeatedAfterItsKeyIsForgotten() {
    TopicSettings first = TopicSettings.newBuilder().setRetentionMillis(3_600_000).build();
    TopicSettings second = TopicSettings.newBuilder().setRetentionMillis(7_200_000).build();

    assertLateRepeatFails(
        guard -> gateway.createAdmin(guard).alterTopicAsync(topic, first),
        4096,
        () -> run.await(otherGateway.getAdmin().alterTopicAsync(topic, second)));

    assertThat(describeTopic().getSettings().getRetentionMillis()).isEqualTo(7_200_000);
  }

  @Test
  void deletionIsNotRepeatedAfterItsKeyIsForgotten() {
    Runnable createTopic =
        () ->
            run.await(
                run.getAdmin()
                    .createTopicAsync(OTHER_TOPIC, 1, TopicSettings.getDefaultInstance()));
    run.getModel().getHistory().addDeletionRequest(OTHER_TOPIC);
    createTopic.run();

    assertLateRepeatFails(
        guard -> gateway.createAdmin(guard).deleteTopicAsync(OTHER_TOPIC),
        1024,
        () -> {
          createTopic.run();
          run.await(run.getAdmin().deleteTopicAsync(OTHER_TOPIC));
        });
  }

  @Test
  void resetIsNotRepeatedAfterItsKeyIsForgotten() {
    joinAndLeave(null);

    assertLateRepeatFails(
        guard ->
            gateway.createGroupAdmin(guard).resetGroupAsync(topic, GROUP, StartPosition.latest()),
        4096,
        () ->
            run.await(
                otherGateway
                    .getGroupAdmin()
                    .resetGroupAsync(topic, GROUP, StartPosition.earliest())));
  }

  /** Without its ticket, the request equals the first one of a new change with that key. */
  @Test
  void changeWithoutItsTicketCountsAsNewOnlyAfterItsKeyIsForgotten() {
    TopicSettings first = TopicSettings.newBuilder().setRetentionMillis(3_600_000).build();
    TopicSettings second = TopicSettings.newBuilder().setRetentionMillis(7_200_000).build();
    LongSupplier sendFirst =
        () ->
            run.await(gateway.createAdmin(new KeyedGuard(1)).alterTopicAsync(topic, first))
                .getSettings()
                .getRetentionMillis();
    assertThat(sendFirst.getAsLong()).isEqualTo(3_600_000);

    for (int count = 1; count <= 4096; count++) {
      run.await(otherGateway.getAdmin().alterTopicAsync(topic, second));
      if (count == 2900) {
        assertThat(sendFirst.getAsLong()).isEqualTo(7_200_000);
      }
    }

    assertThat(sendFirst.getAsLong()).isEqualTo(3_600_000);
  }

  /** Without a key, the repeat of a completed split equals a second split. */
  @Test
  void completedSplitIsRepeatedOnlyWithoutAKey() {
    long splitCount = describeTopic().getSplitCount();

    for (CallGuard guard :
        List.of(
            new KeyedGuard(1),
            new KeyedGuard(1),
            new PausingGuard(Integer.MAX_VALUE),
            new PausingGuard(Integer.MAX_VALUE))) {
      run.await(
          gateway.createAdmin(guard).forceOperationsAsync(topic, ForceOperations.Kind.SPLIT, 1));
    }

    assertThat(describeTopic().getSplitCount()).isEqualTo(splitCount + 3);
  }

  @Test
  void conditionalAlterationKeepsAHigherPartitionCount() {
    for (int count : new int[] {4, 8, 6}) {
      TopicSettings settings =
          TopicSettings.newBuilder()
              .setKafkaPartitionCount(count)
              .setKeepsHigherPartitionCount(true)
              .build();
      run.await(gateway.getAdmin().alterTopicAsync(topic, settings));
    }

    assertThat(describeTopic().getSettings().getKafkaPartitionCount()).isEqualTo(8);
    assertThat(describeTopic().getSettings().getKeepsHigherPartitionCount()).isFalse();
  }

  /** A prompt repeat succeeds, and one after {@code changeCount} other changes does not. */
  private void assertLateRepeatFails(
      Function<CallGuard, CompletableFuture<?>> call, int changeCount, Runnable otherChange) {
    KeyedGuard guard = new KeyedGuard(1);
    run.await(call.apply(guard));
    run.await(call.apply(guard.createRepeat()));
    for (int count = 0; count < changeCount; count++) {
      otherChange.run();
    }
    assertThatThrownBy(() -> run.await(call.apply(guard.createRepeat())))
        .hasMessageContaining("the change has expired");
  }

  @Test
  void repeatedSkipSucceedsAfterItsGroupHasPassedTheRecords() {
    run.startProducer("producer").sendAndWait(Keys.LOWER);
    joinAndLeave(null);
    LongFunction<CompletableFuture<SkippedRecords>> skip =
        key ->
            gateway
                .createGroupAdmin(new KeyedGuard(key))
                .skipBacklogAsync(topic, GROUP, Keys.LOWER.getBytes(UTF_8));
    assertThat(run.await(skip.apply(1)).recordCount()).isEqualTo(1);
    run.await(gateway.getGroupAdmin().resetGroupAsync(topic, GROUP, StartPosition.latest()));

    assertThat(run.await(skip.apply(1)).recordCount()).isZero();
    assertThatThrownBy(() -> run.await(skip.apply(2)))
        .hasMessageContaining("has no uncommitted record");
  }

  @Test
  void pausedDeletionDoesNotDeleteALaterTopic() {
    runPausedCall(
        guard -> gateway.createAdmin(guard).deleteTopicAsync(OTHER_TOPIC),
        () -> {
          assertFails(otherGateway.getAdmin().deleteTopicAsync(OTHER_TOPIC), "TOPIC_NOT_FOUND");
          run.await(
              otherGateway
                  .getAdmin()
                  .createTopicAsync(OTHER_TOPIC, 1, TopicSettings.getDefaultInstance()));
        });

    assertThat(run.await(run.getAdmin().listTopicsAsync())).contains(OTHER_TOPIC);
  }

  @Test
  void pausedAlterationDoesNotUndoALaterOne() {
    TopicSettings first = TopicSettings.newBuilder().setRetentionMillis(3_600_000).build();
    TopicSettings second = TopicSettings.newBuilder().setRetentionMillis(7_200_000).build();

    runPausedCall(
        guard -> gateway.createAdmin(guard).alterTopicAsync(topic, first),
        () -> {
          run.await(otherGateway.getAdmin().alterTopicAsync(topic, first));
          run.await(otherGateway.getAdmin().alterTopicAsync(topic, second));
        });

    assertThat(describeTopic().getSettings().getRetentionMillis()).isEqualTo(7_200_000);
  }

  @Test
  void pausedSplitIsNotAppliedAfterItsRepeat() {
    long splitCount = describeTopic().getSplitCount();

    runPausedCall(
        guard ->
            gateway.createAdmin(guard).forceOperationsAsync(topic, ForceOperations.Kind.SPLIT, 1),
        () ->
            run.await(
                otherGateway
                    .getAdmin()
                    .forceOperationsAsync(topic, ForceOperations.Kind.SPLIT, 1)));

    assertThat(describeTopic().getSplitCount()).isEqualTo(splitCount + 1);
  }

  @Test
  void pausedResetSkipsNothingAfterItsRepeatWasRefused() {
    SentRecord record = run.startProducer("producer").sendAndWait(Keys.LOWER);
    TestWorker first = new TestWorker(run, GroupOptions.createDefault());

    runPausedCall(
        guard ->
            gateway.createGroupAdmin(guard).resetGroupAsync(topic, GROUP, StartPosition.latest()),
        () -> {
          assertFails(
              otherGateway.getGroupAdmin().resetGroupAsync(topic, GROUP, StartPosition.latest()),
              "GROUP_NOT_EMPTY");
          run.await(first.getConsumer().closeAsync());
        });

    TestWorker second = new TestWorker(run, GroupOptions.createDefault());
    assertThat(second.toRecords(second.waitForBatch())).containsExactly(record);
  }

  @Test
  void pausedJoinDoesNotCreateADeletedGroup() {
    // The first request of a join finds no group, and only the second one would create it.
    runPausedCall(
        new PausingGuard(/* pausedCheckIndex= */ 1),
        guard -> gateway.joinWorkerAsync(topic, GROUP, GroupOptions.createDefault(), guard, null),
        () -> {
          joinAndLeave(null);
          deleteGroup();
        });

    assertFails(gateway.getGroupAdmin().describeGroupAsync(topic, GROUP), "GROUP_NOT_FOUND");
  }

  @Test
  void rejoinReachesOnlyTheSameGroup() {
    GroupMembership membership = joinAndLeave(null);
    assertThat(joinAndLeave(membership).instanceId()).isEqualTo(membership.instanceId());

    deleteGroup();
    assertFails(joinGroup(membership), "GROUP_NOT_FOUND");
    joinAndLeave(null);
    assertFails(joinGroup(membership), "GROUP_NOT_FOUND");
  }

  @Test
  void rejoinGetsAGenerationAboveTheReportedOne() {
    GroupMembership first = joinAndLeave(null);
    long lostGeneration = first.maxSeenGeneration() + 1_000_000;

    GroupMembership second =
        joinAndLeave(new GroupMembership(first.topicId(), first.instanceId(), lostGeneration));

    assertThat(second.maxSeenGeneration()).isGreaterThan(lostGeneration);
  }

  @Test
  void replacedJavaWorkerDoesNotJoinALaterGroupOfItsName() {
    TestWorker worker = new TestWorker(run, GroupOptions.createDefault());
    FrameRules.Rule isolation =
        run.getFrameRules()
            .hold(
                frame ->
                    frame.getSourceHost().equals(worker.getHost().getHost())
                        && !Frames.parseRequest(frame).equals(ControlRequest.getDefaultInstance()));
    run.runFor(Duration.ofSeconds(10));
    deleteGroup();
    joinAndLeave(null);
    run.startProducer("producer").sendAndWait(Keys.LOWER);

    isolation.release();

    assertThatThrownBy(worker::waitForBatch).hasMessageContaining("GROUP_NOT_FOUND");
  }

  /**
   * The caller is connected at the call's first check, and runs {@code repeat} after it has left.
   */
  private void runPausedCall(Function<CallGuard, CompletableFuture<?>> start, Runnable repeat) {
    runPausedCall(new PausingGuard(/* pausedCheckIndex= */ 0), start, repeat);
  }

  private void runPausedCall(
      PausingGuard guard, Function<CallGuard, CompletableFuture<?>> start, Runnable repeat) {
    CompletableFuture<?> call = start.apply(guard);
    run.waitUntil("a ticket", () -> guard.checkCount > guard.pausedCheckIndex);
    repeat.run();
    guard.pausedCheck.complete(true);
    assertFails(call, "CLOSED");
  }

  private CompletableFuture<JoinedWorker> joinGroup(@Nullable GroupMembership previous) {
    return gateway.joinWorkerAsync(
        topic, GROUP, GroupOptions.createDefault(), new PausingGuard(Integer.MAX_VALUE), previous);
  }

  private GroupMembership joinAndLeave(@Nullable GroupMembership previous) {
    JoinedWorker worker = run.await(joinGroup(previous));
    run.await(worker.consumer().closeAsync());
    return worker.membership();
  }

  private void deleteGroup() {
    run.await(otherGateway.getGroupAdmin().deleteGroupAsync(topic, GROUP));
  }

  private TopicState describeTopic() {
    return run.await(run.getAdmin().describeTopicAsync(topic, /* includeRanges= */ false));
  }

  private GatewayClient createGateway() {
    return (GatewayClient) run.createClient(config -> config).getSession().client();
  }

  private void assertFails(CompletableFuture<?> call, String code) {
    assertThatThrownBy(() -> run.await(call)).cause().hasMessageStartingWith(code);
  }
}
