package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.DataLostException;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Header;
import io.rangelog.client.Outputs;
import io.rangelog.client.Producer;
import io.rangelog.client.ProducerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.client.outbox.StagedBlocks;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.outbox.FragmentAuthenticator;
import io.rangelog.protocol.outbox.StagingTopic;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.StagedBlock;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.loss.ReportedLosses;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Commits with outputs, through failures of their worker and of their topics. */
class OutboxTest {
  private static final String INPUT = UncheckedCluster.TOPIC;
  private static final String OUTPUT = "output";
  private static final String GROUP = "group";
  private static final int SIZE_LIMIT = 1 << 20;

  private UncheckedCluster cluster = createCluster(new RunBuilder(1));
  private int inputCount;

  /** A worker on its own host. */
  private final class Worker {
    final ClientHost host = cluster.createHost();
    final GroupConsumer consumer;

    Worker(GroupOptions options) {
      consumer = cluster.await(host.getSession().client().joinGroupAsync(INPUT, GROUP, options));
    }

    Worker() {
      this(GroupOptions.createDefault());
    }

    /** Returns an empty batch if no record arrives within 10 s. */
    GroupBatch poll() {
      GroupBatch batch = consumer.pollNow();
      for (int seconds = 0; batch.isEmpty() && seconds < 10; seconds++) {
        cluster.runForSeconds(1);
        batch = consumer.pollNow();
      }
      return batch;
    }

    CompletableFuture<Boolean> startCommit(String topic, String... values) {
      sendInput();
      return consumer.commitAsync(poll(), createOutputs(topic, values));
    }

    /** The worker dies before it can publish. */
    void commitAndCrash(Outputs outputs) {
      sendInput();
      assertThat(cluster.await(consumer.commitAsync(poll(), outputs))).isTrue();
      host.getProcess().crash();
    }
  }

  @Test
  void brokerPublishesTheLastCommitOfAGroupThatStaysDown() {
    new Worker().commitAndCrash(createOutputs(OUTPUT, "a", "b"));
    assertThat(readValues(OUTPUT)).isEmpty();

    cluster.runForSeconds(4);

    assertThat(readValues(OUTPUT)).containsExactly("a", "b");
    assertThat(new Worker().poll()).isEmpty();
  }

  @Test
  void pausedWorkerStoresNothingAfterItsReplacementHasCommitted() {
    Worker paused = new Worker();
    assertThat(cluster.await(paused.startCommit(OUTPUT, "first"))).isTrue();
    CompletableFuture<Boolean> staleCommit = paused.startCommit(OUTPUT, "stale");
    paused.host.getProcess().pause();
    Worker successor = new Worker();
    GroupBatch batch = successor.poll();
    assertThat(batch).hasSize(1);
    assertThat(
            cluster.await(successor.consumer.commitAsync(batch, createOutputs(OUTPUT, "second"))))
        .isTrue();

    paused.host.getProcess().resume();

    assertThat(cluster.await(staleCommit)).isFalse();
    cluster.runForSeconds(5);
    assertThat(readValues(OUTPUT)).containsExactly("first", "second");
  }

  @Test
  void commitWhoseAnswerIsLostReturnsFalseAndIsStoredOnce() {
    Worker worker = new Worker();
    assertThat(cluster.await(worker.startCommit(OUTPUT, "first"))).isTrue();
    CompletableFuture<Boolean> commit = worker.startCommit(OUTPUT, "second");
    AtomicBoolean isCommitSent = new AtomicBoolean();
    FrameRules.Rule answers =
        new FrameRules(cluster.getNetwork())
            .hold(
                frame -> {
                  GroupRequest request = Frames.parseRequest(frame).getGroupRequest();
                  isCommitSent.compareAndSet(
                      false, request.getHeartbeat().getOutbox().getCommittedCount() == 2);
                  return isCommitSent.get()
                      && frame.getDestinationHost().equals(worker.host.getHost());
                });

    assertThat(cluster.await(commit)).isFalse();

    answers.release();
    assertThat(worker.poll()).isEmpty();
    assertThat(readValues(OUTPUT)).containsExactly("first", "second");
  }

  @Test
  void outputForAMissingTopicFailsBeforeTheCommitAndStoresNothing() {
    Worker worker = new Worker();
    sendInput();
    Outputs outputs = createOutputs(OUTPUT, "aborted");
    outputs.add("missing", new byte[0], new byte[0]);
    CompletableFuture<Boolean> refused = worker.consumer.commitAsync(worker.poll(), outputs);
    CompletableFuture<Boolean> cumulative = worker.consumer.commitAsync(worker.consumer.pollNow());

    assertThatThrownBy(() -> cluster.await(refused))
        .hasMessageContaining("TOPIC_NOT_FOUND")
        .hasMessageContaining("missing");
    assertThatThrownBy(() -> cluster.await(cumulative)).hasMessageContaining("TOPIC_NOT_FOUND");
    assertThat(worker.poll()).hasSize(1);
    assertThat(readValues(OUTPUT)).isEmpty();
  }

  @Test
  void outputForARecreatedTopicFailsBeforeTheCommitAndThenUsesTheNewTopic() {
    Worker worker = new Worker();
    assertThat(cluster.await(worker.startCommit(OUTPUT, "first"))).isTrue();
    cluster.runForSeconds(6);
    assertThat(cluster.await(worker.startCommit(OUTPUT, "second"))).isTrue();
    cluster.runForSeconds(1);
    assertThat(readValues(OUTPUT)).containsExactly("first", "second");
    cluster.await(cluster.getAdmin().deleteTopicAsync(OUTPUT));
    createTopic(OUTPUT);
    cluster.runForSeconds(5);

    assertThatThrownBy(() -> cluster.await(worker.startCommit(OUTPUT, "refused")))
        .hasMessageContaining("TOPIC_NOT_FOUND");

    GroupBatch batch = worker.poll();
    assertThat(batch).hasSize(1);
    assertThat(cluster.await(worker.consumer.commitAsync(batch, createOutputs(OUTPUT, "third"))))
        .isTrue();
    cluster.runForSeconds(1);
    assertThat(readValues(OUTPUT)).containsExactly("third");
  }

  @Test
  void largestRecordIsDrainedWithItsHeadersAndALargerOneIsRefused() {
    List<Header> headers = List.of(new Header("a", new byte[] {1}));
    byte[] value = new byte[Limits.MAX_RECORD_BYTES - 5];
    new SplittableRandom(1).nextBytes(value);
    Outputs outputs = createOutputs(OUTPUT, "small");
    assertThatThrownBy(() -> outputs.add(OUTPUT, new byte[1], value, headers))
        .hasMessageContaining("RECORD_TOO_LARGE");
    outputs.add(OUTPUT, new byte[0], value, headers);

    new Worker().commitAndCrash(outputs);
    cluster.runForSeconds(5);

    List<ConsumerRecord> records = readRecords(OUTPUT);
    assertThat(records).hasSize(2);
    ConsumerRecord largest =
        records.stream().filter(record -> record.getKeyLength() == 0).findFirst().orElseThrow();
    assertThat(largest.getValue()).isEqualTo(value);
    assertThat(largest.getHeaders()).isEqualTo(headers);
  }

  @Test
  void drainIgnoresStagedRecordsThatItsWorkerHasNotAuthenticated() {
    Worker worker = new Worker();
    assertThat(cluster.await(worker.startCommit(OUTPUT, "first"))).isTrue();
    String stagingTopic = listStagingTopics().getFirst();
    ConsumerRecord staged = readRecords(stagingTopic).getFirst();
    byte[] value = staged.getValue();
    StagedBlock.Builder block =
        Objects.requireNonNull(
            new StagedBlocks()
                .addFragment(Arrays.copyOf(value, value.length - FragmentAuthenticator.TAG_BYTES)))
            .toBuilder();
    block.setFirstIndex(1).getTopicsBuilder(0).setFirstSequence(1);
    byte[] foreignValue =
        new FragmentAuthenticator(FragmentAuthenticator.createSecret(new SplittableRandom(1)))
            .appendTag(StagedBlocks.encodeFragments(block.build()).getFirst());
    Producer producer =
        cluster.await(
            cluster
                .createClient()
                .createProducerAsync(stagingTopic, ProducerOptions.createDefault()));
    cluster.await(producer.trySend(staged.getKey(), foreignValue));
    cluster.await(producer.trySend(staged.getKey(), new byte[1]));

    worker.commitAndCrash(createOutputs(OUTPUT, "second"));
    cluster.runForSeconds(5);

    assertThat(readValues(OUTPUT)).containsExactly("first", "second");
  }

  @Test
  void batchAndOutputsCannotBeCommittedTwice() {
    Worker worker = new Worker();
    sendInput();
    GroupBatch batch = worker.poll();
    Outputs outputs = createOutputs(OUTPUT, "a");
    assertThat(cluster.await(worker.consumer.commitAsync(batch, outputs))).isTrue();

    assertThatThrownBy(() -> worker.consumer.commitAsync(batch, createOutputs(OUTPUT, "a")))
        .hasMessageContaining("an earlier commit has covered");
    assertThatThrownBy(() -> worker.consumer.commitAsync(worker.consumer.pollNow(), outputs))
        .hasMessageContaining("already passed to a commit");
  }

  @Test
  void outputsOfAnEmptyBatchAreStoredBeforeTheWorkerHasClosed() {
    Worker worker = new Worker();
    CompletableFuture<Boolean> commit =
        worker.consumer.commitAsync(worker.consumer.pollNow(), createOutputs(OUTPUT, "timer"));

    cluster.await(worker.consumer.closeAsync());

    assertThat(commit).isCompletedWithValue(true);
    assertThat(readValues(OUTPUT)).containsExactly("timer");
  }

  @Test
  void workerWithoutKeysCanCommitOutputs() {
    Worker owner = new Worker();
    sendInput();
    assertThat(owner.poll()).hasSize(1);
    GroupConsumer waiting = new Worker().consumer;

    assertThat(
            cluster.await(waiting.commitAsync(waiting.pollNow(), createOutputs(OUTPUT, "timer"))))
        .isTrue();

    cluster.runForSeconds(1);
    assertThat(readValues(OUTPUT)).containsExactly("timer");
  }

  @Test
  void blockedOutboxIsReportedAndHoldsItsKeysUntilItsOutputsAreDiscarded() {
    createTopic("other");
    Outputs outputs = createOutputs(OUTPUT, "a");
    outputs.add("other", new byte[0], "kept".getBytes(UTF_8));
    outputs.add(OUTPUT, new byte[0], new byte[0]);
    outputs.add(OUTPUT, new byte[0], new byte[0]);
    new Worker().commitAndCrash(outputs);
    cluster.await(cluster.getAdmin().deleteTopicAsync(OUTPUT));
    createTopic(OUTPUT);
    cluster.runForSeconds(5);
    GroupAdmin admin = cluster.createClient().getGroupAdmin();

    GroupDescription.BlockedOutput first = getBlockedOutput();
    assertThat(first.waitingCount()).isEqualTo(4);
    assertThat(first.error()).contains("TOPIC_NOT_FOUND", OUTPUT);
    assertThat(cluster.getHealth().getAdvisoriesList())
        .singleElement()
        .satisfies(
            advisory ->
                assertThat(advisory.getError())
                    .contains("group discard topic group --output " + first.id()));
    assertThatThrownBy(
            () -> cluster.await(admin.resetGroupAsync(INPUT, GROUP, StartPosition.earliest())))
        .hasMessageContaining("GROUP_NOT_EMPTY");
    assertThatThrownBy(() -> cluster.await(admin.deleteGroupAsync(INPUT, GROUP)))
        .hasMessageContaining("GROUP_NOT_EMPTY");
    Worker successor = new Worker();
    sendInput();
    assertThat(successor.poll()).isEmpty();

    cluster.await(admin.discardOutputsAsync(INPUT, GROUP, first.id(), false));
    cluster.runForSeconds(1);
    assertThatThrownBy(
            () -> cluster.await(admin.discardOutputsAsync(INPUT, GROUP, first.id(), true)))
        .hasMessageContaining("no outbox is blocked");
    assertThat(getBlockedOutput().waitingCount()).isEqualTo(2);
    cluster.await(admin.discardOutputsAsync(INPUT, GROUP, getBlockedOutput().id(), true));

    assertThat(successor.poll()).hasSize(1);
    assertThat(readValues("other")).containsExactly("kept");
    assertThat(readValues(OUTPUT)).isEmpty();
    assertThat(cluster.getHealth().getAdvisoriesList()).isEmpty();
  }

  @Test
  void outboxThatOutlastsTheDeduplicationWindowIsBlocked() {
    cluster = createCluster(new RunBuilder(1).setProducerIdleTimeout(Duration.ofSeconds(7)));
    new Worker(GroupOptions.createDefault().withSessionTimeout(Duration.ofSeconds(10)))
        .commitAndCrash(createOutputs(OUTPUT, "a"));

    cluster.runForSeconds(12);

    assertThat(getBlockedOutput().error()).contains("may no longer recognize an earlier copy");
    assertThat(readValues(OUTPUT)).isEmpty();
  }

  @Test
  void sizeLimitOfTheStagingTopicDropsNoUnpublishedOutput() {
    Worker worker =
        new Worker(GroupOptions.createDefault().withSessionTimeout(Duration.ofSeconds(60)));
    worker.commitAndCrash(createOutputs(OUTPUT, "a"));
    String stagingTopic = listStagingTopics().getFirst();
    cluster.await(
        cluster
            .getAdmin()
            .alterTopicAsync(
                stagingTopic, TopicSettings.newBuilder().setRetentionBytes(SIZE_LIMIT).build()));
    Producer producer = cluster.await(cluster.createClient().createProducerAsync(stagingTopic));
    byte[] value = new byte[SIZE_LIMIT / 8];
    new SplittableRandom(1).nextBytes(value);
    for (int count = 0; count < 24; count++) {
      cluster.await(producer.trySend(new byte[1], value));
      cluster.runForSeconds(2);
    }

    assertThat(readRecords(stagingTopic)).hasSize(25);
    cluster.runForSeconds(40);

    assertThat(readValues(OUTPUT)).containsExactly("a");
    assertThat(readRecords(stagingTopic)).hasSizeLessThan(24);
  }

  @Test
  void stagedOutputsExpireOnlyOnceTheyArePublished() {
    new Worker(GroupOptions.createDefault().withSessionTimeout(Duration.ofSeconds(60)))
        .commitAndCrash(createOutputs(OUTPUT, "a"));
    String stagingTopic = listStagingTopics().getFirst();
    cluster.await(
        cluster
            .getAdmin()
            .alterTopicAsync(
                stagingTopic, TopicSettings.newBuilder().setRetentionMillis(5_000).build()));

    cluster.runForSeconds(50);
    assertThat(readRecords(stagingTopic)).hasSize(1);
    assertThat(readValues(OUTPUT)).isEmpty();

    cluster.runForSeconds(30);
    assertThat(readRecords(stagingTopic)).isEmpty();
    assertThat(readValues(OUTPUT)).containsExactly("a");
  }

  @Test
  void idleWorkerLetsItsPublishedOutputsExpire() {
    Worker worker =
        new Worker(GroupOptions.createDefault().withProcessingTimeout(Duration.ofHours(1)));
    assertThat(cluster.await(worker.startCommit(OUTPUT, "a"))).isTrue();
    String stagingTopic = listStagingTopics().getFirst();
    cluster.await(
        cluster
            .getAdmin()
            .alterTopicAsync(
                stagingTopic, TopicSettings.newBuilder().setRetentionMillis(5_000).build()));

    cluster.runForSeconds(30);

    assertThat(readRecords(stagingTopic)).isEmpty();
  }

  @Test
  void outputsOutliveTheirInputTopicAndTheStagingTopicGoesWithItsGroup() {
    new Worker(GroupOptions.createDefault().withSessionTimeout(Duration.ofSeconds(60)))
        .commitAndCrash(createOutputs(OUTPUT, "a"));
    assertThat(cluster.await(cluster.createClient().getGroupAdmin().listAllGroupsAsync()))
        .hasSize(1);

    cluster.await(cluster.getAdmin().deleteTopicAsync(INPUT));
    cluster.runForSeconds(10);

    assertThat(readValues(OUTPUT)).containsExactly("a");
    assertThat(listStagingTopics()).isEmpty();
  }

  @Test
  void stagingTopicIsDeletedAlthoughTheCoordinatorFailsRightAfterItsGroupsDeletion() {
    Worker worker = new Worker();
    assertThat(cluster.await(worker.startCommit(OUTPUT, "a"))).isTrue();
    cluster.await(worker.consumer.closeAsync());

    cluster.await(cluster.createClient().getGroupAdmin().deleteGroupAsync(INPUT, GROUP));
    cluster.getBrokers().forEach(broker -> broker.getProcess().crash());
    cluster.getBrokers().forEach(BrokerHost::start);
    cluster.runForSeconds(30);

    assertThat(listStagingTopics()).isEmpty();
  }

  @Test
  void stagingTopicIsDeletedIfItsCreationArrivesAfterItsGroupsDeletion() {
    Worker worker = new Worker();
    assertThat(cluster.await(worker.startCommit(OUTPUT, "a"))).isTrue();
    String stagingTopic = listStagingTopics().getFirst();
    cluster.await(worker.consumer.closeAsync());
    cluster.await(cluster.createClient().getGroupAdmin().deleteGroupAsync(INPUT, GROUP));
    cluster.runForSeconds(15);

    createTopic(stagingTopic);
    cluster.runForSeconds(15);

    assertThat(listStagingTopics()).isEmpty();
  }

  @Test
  void commitsWithOutputsDoNotWaitForTheIntervalOfOtherCommits() {
    Worker worker = new Worker();
    assertThat(cluster.await(worker.startCommit(OUTPUT, "first"))).isTrue();
    long startNanos = cluster.getWallClockNanos();

    for (int count = 0; count < 20; count++) {
      Outputs outputs = createOutputs(OUTPUT, "next");
      assertThat(cluster.await(worker.consumer.commitAsync(worker.consumer.pollNow(), outputs)))
          .isTrue();
    }

    assertThat(Duration.ofNanos(cluster.getWallClockNanos() - startNanos).dividedBy(20))
        .isLessThan(Duration.ofMillis(15));
  }

  @Test
  void restoreReportsTheInputsWhoseOutputsMayBeInexact() {
    Worker first = new Worker();
    assertThat(cluster.await(first.startCommit(OUTPUT, "a"))).isTrue();
    sendInput();
    Instant uncommittedTime = first.poll().iterator().next().getAppendTime();
    first.host.getProcess().crash();
    cluster.runForSeconds(1);
    UncheckedCluster.startOnNewMachines(UncheckedCluster.takeSnapshots(cluster.getBrokers()));
    cluster.declareRestore();

    Worker worker = new Worker();

    assertThatThrownBy(worker::poll)
        .isInstanceOfSatisfying(
            DataLostException.class,
            error -> {
              assertThat(error).hasMessageContaining("lost or repeated the outputs");
              assertThat(ReportedLosses.parseStart(error)).isBefore(uncommittedTime);
            });
    assertThat(worker.poll()).hasSize(1);
  }

  @Test
  void commitWithOutputsIsRefusedUntilTheUpgradeIsFinalized() {
    cluster =
        new UncheckedCluster(
            new RunBuilder(1).setBrokerCount(3),
            TopicSettings.getDefaultInstance(),
            FeatureVersion.V0_4);
    createTopic(OUTPUT);
    Worker worker = new Worker();

    assertThatThrownBy(() -> cluster.await(worker.startCommit(OUTPUT, "a")))
        .hasMessageContaining("a commit with outputs");
    assertThat(worker.poll()).hasSize(1);
  }

  private static UncheckedCluster createCluster(RunBuilder builder) {
    UncheckedCluster created =
        new UncheckedCluster(builder.setBrokerCount(3), TopicSettings.getDefaultInstance());
    created.await(
        created.getAdmin().createTopicAsync(OUTPUT, 2, TopicSettings.getDefaultInstance()));
    return created;
  }

  private void createTopic(String name) {
    cluster.await(cluster.getAdmin().createTopicAsync(name, 1, TopicSettings.getDefaultInstance()));
  }

  private void sendInput() {
    cluster.sendRecord(inputCount++, Keys.LOWER);
  }

  private static Outputs createOutputs(String topic, String... values) {
    Outputs outputs = Outputs.create();
    for (String value : values) {
      outputs.add(topic, Keys.UPPER.getBytes(UTF_8), value.getBytes(UTF_8));
    }
    return outputs;
  }

  private GroupDescription.BlockedOutput getBlockedOutput() {
    List<GroupDescription.BlockedOutput> blocked =
        cluster
            .await(cluster.createClient().getGroupAdmin().describeGroupAsync(INPUT, GROUP))
            .blockedOutputs();
    assertThat(blocked).hasSize(1);
    return blocked.getFirst();
  }

  private List<String> listStagingTopics() {
    return cluster.await(cluster.getAdmin().listTopicsAsync()).stream()
        .filter(name -> StagingTopic.parseName(name) != null)
        .toList();
  }

  private List<String> readValues(String topic) {
    return readRecords(topic).stream().map(record -> new String(record.getValue(), UTF_8)).toList();
  }

  private List<ConsumerRecord> readRecords(String topic) {
    ConsumerOptions options = ConsumerOptions.createDefault().withStopAtEnd(true);
    List<ConsumerRecord> records = new ArrayList<>();
    try (Consumer consumer =
        cluster.await(
            cluster.createClient().createConsumerAsync(topic, StartPosition.earliest(), options))) {
      while (!consumer.isAtEnd()) {
        CompletableFuture<Void> readiness = new CompletableFuture<>();
        consumer.notifyWhenReady(() -> readiness.complete(null));
        cluster.await(readiness);
        consumer.pollNow().forEach(records::add);
      }
    }
    return records;
  }
}
