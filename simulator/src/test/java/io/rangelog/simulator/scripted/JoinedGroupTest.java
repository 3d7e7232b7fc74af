package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.HeaderFilter;
import io.rangelog.client.Outputs;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.workload.MemoryCheckpointStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Groups over two topics. */
class JoinedGroupTest {
  private static final String GROUP = "group";
  private static final String FIRST = "routes";
  private static final String SECOND = "scans";
  private static final List<String> TOPICS = List.of(SECOND, FIRST);
  private static final GroupOptions DEFAULTS = GroupOptions.createDefault();

  private final UncheckedCluster cluster = new UncheckedCluster(1, 3);
  private final RangelogClient client = cluster.createClient();
  private final GroupAdmin admin = client.getGroupAdmin();

  @BeforeEach
  void createTopics() {
    cluster.await(client.getAdmin().createTopicAsync(FIRST, 1, TopicSettings.getDefaultInstance()));
    cluster.await(
        client.getAdmin().createTopicAsync(SECOND, 3, TopicSettings.getDefaultInstance()));
  }

  @Test
  void eachKeyOfBothTopicsGoesToOneWorker() {
    GroupConsumer first = joinGroup(DEFAULTS);
    GroupConsumer second = joinGroup(DEFAULTS);
    cluster.runForSeconds(2);
    TOPICS.forEach(topic -> Keys.ALL.forEach(key -> sendRecord(topic, key)));

    for (GroupConsumer worker : List.of(first, second)) {
      List<String> records = readRecords(worker);
      List<String> keys =
          records.stream()
              .map(record -> record.substring(record.indexOf(' ') + 1))
              .distinct()
              .toList();
      assertThat(keys).hasSize(2);
      assertThat(records)
          .containsExactlyInAnyOrderElementsOf(
              TOPICS.stream()
                  .flatMap(topic -> keys.stream().map(key -> topic + " " + key))
                  .toList());
    }
  }

  @Test
  void commitCoversEarlierBatchesOfBothTopicsAndAResetMovesBoth() {
    TOPICS.forEach(topic -> sendRecord(topic, Keys.LOWER));
    GroupConsumer worker = joinGroup(DEFAULTS);
    assertThat(readRecords(worker)).hasSize(2);
    sendRecord(SECOND, Keys.UPPER);
    cluster.await(worker.closeAsync());
    cluster.runForSeconds(5);

    GroupDescription description = cluster.await(admin.describeGroupAsync(FIRST, GROUP));
    assertThat(description.lag().duration()).isGreaterThan(Duration.ofSeconds(4));
    assertThat(description.furtherInputs())
        .extracting(GroupDescription.Input::topic)
        .containsExactly(SECOND);
    worker = joinGroup(DEFAULTS);
    assertThat(readRecords(worker)).containsExactly(SECOND + " " + Keys.UPPER);
    cluster.await(worker.closeAsync());

    cluster.await(admin.resetGroupAsync(FIRST, GROUP, StartPosition.earliest()));
    worker =
        joinGroup(
            DEFAULTS.withConsumerOptions(ConsumerOptions.createDefault().withStopAtEnd(true)));
    assertThat(readRecords(worker)).hasSize(3);
    assertThat(worker.isAtEnd()).isTrue();
  }

  @Test
  void skipInTheSecondTopicOmitsOnlyItsRecordsUntilAReset() {
    TOPICS.forEach(topic -> sendRecord(topic, Keys.LOWER));
    GroupConsumer worker = joinGroup(DEFAULTS);
    cluster.runForSeconds(1);
    byte[] key = Keys.LOWER.getBytes(UTF_8);

    assertThat(cluster.await(admin.skipBacklogAsync(FIRST, GROUP, SECOND, key)).recordCount())
        .isOne();
    assertThatThrownBy(() -> cluster.await(admin.skipBacklogAsync(FIRST, GROUP, "other", key)))
        .hasMessageContaining("does not read topic 'other'");
    sendRecord(SECOND, Keys.UPPER);
    cluster.runForSeconds(2);

    assertThat(readRecords(worker))
        .containsExactlyInAnyOrder(FIRST + " " + Keys.LOWER, SECOND + " " + Keys.UPPER);
    cluster.await(worker.closeAsync());
    sendRecord(SECOND, Keys.LOWER);
    cluster.await(admin.skipBacklogAsync(FIRST, GROUP, SECOND, key));
    cluster.await(admin.resetGroupAsync(FIRST, GROUP, StartPosition.earliest()));
    assertThat(readRecords(joinGroup(DEFAULTS))).hasSize(4);
  }

  @Test
  void stagingTopicNamesEachInput() {
    assertThat(commitOutput(joinGroup(DEFAULTS))).isTrue();

    assertThat(cluster.await(client.getAdmin().listTopicsAsync()))
        .filteredOn(name -> name.startsWith("outbox~"))
        .singleElement()
        .asString()
        .startsWith("outbox~routes~scans~group~");
  }

  @Test
  void commitWithOutputsIsRefusedIfTheInputNamesAreTooLong() {
    String longName = "x".repeat(220);
    cluster.await(
        client.getAdmin().createTopicAsync(longName, 1, TopicSettings.getDefaultInstance()));
    GroupConsumer worker =
        cluster.await(client.joinGroupAsync(List.of(FIRST, longName), GROUP, DEFAULTS));

    assertThatThrownBy(() -> commitOutput(worker))
        .hasMessageContaining("INVALID_ARGUMENT")
        .hasMessageContaining("249");
  }

  @Test
  void backlogsOfBothTopicsArriveInTheOrderOfTheirAppendTimes() {
    List.of(SECOND, FIRST, SECOND, SECOND, SECOND, SECOND, FIRST, FIRST)
        .forEach(topic -> sendRecord(topic, Keys.LOWER));
    GroupConsumer worker = joinGroup(DEFAULTS);
    cluster.runForSeconds(1);

    List<String> topics = new ArrayList<>();
    IntStream.range(0, 8)
        .forEach(_ -> worker.pollNow(1).forEach(record -> topics.add(record.getTopic())));

    assertThat(topics).hasSize(8).endsWith(SECOND, FIRST);
  }

  @Test
  void filterAppliesToItsTopicAndBelongsToTheGroup() {
    TOPICS.forEach(topic -> sendRecord(topic, Keys.LOWER));
    HeaderFilter filter = HeaderFilter.parseConditions(List.of("type=late"));

    assertThat(readRecords(joinGroup(DEFAULTS.withFilter(SECOND, filter))))
        .containsExactly(FIRST + " " + Keys.LOWER);

    assertThatThrownBy(() -> joinGroup(DEFAULTS)).hasMessageContaining("its filter is");
  }

  @Test
  void workerWithOtherTopicsIsRefused() {
    cluster.await(joinGroup(DEFAULTS).closeAsync());

    assertThatThrownBy(() -> cluster.await(client.joinGroupAsync(FIRST, GROUP, DEFAULTS)))
        .hasMessageContaining("its topics are [routes, scans]");
    cluster.await(client.getAdmin().deleteTopicAsync(SECOND));
    cluster.await(
        client.getAdmin().createTopicAsync(SECOND, 1, TopicSettings.getDefaultInstance()));
    assertThatThrownBy(() -> joinGroup(DEFAULTS))
        .hasMessageContaining("a new topic of the same name");
    cluster.await(admin.deleteGroupAsync(FIRST, GROUP));
    assertThat(joinGroup(DEFAULTS).pollNow()).isEmpty();
  }

  @Test
  void invalidArgumentsAreRefusedAtOnce() {
    assertThatThrownBy(() -> client.joinGroupAsync(List.of(FIRST, FIRST), GROUP, DEFAULTS))
        .hasMessageContaining("different names");
    assertThatThrownBy(() -> joinGroup(DEFAULTS.withCheckpointStore(new MemoryCheckpointStore())))
        .hasMessageContaining("no checkpoint store");
    assertThatThrownBy(() -> joinGroup(DEFAULTS.withFilter("other", HeaderFilter.MATCH_ALL)))
        .hasMessageContaining("not among");
  }

  private boolean commitOutput(GroupConsumer worker) {
    Outputs outputs = Outputs.create();
    outputs.add(UncheckedCluster.TOPIC, new byte[0], new byte[0]);
    return cluster.await(worker.commitAsync(worker.pollNow(), outputs));
  }

  private GroupConsumer joinGroup(GroupOptions options) {
    return cluster.await(client.joinGroupAsync(TOPICS, GROUP, options));
  }

  private void sendRecord(String topic, String key) {
    cluster.await(
        cluster.await(client.createProducerAsync(topic)).trySend(key.getBytes(UTF_8), new byte[0]));
  }

  /** Polls for 3 s, and commits only the last batch. */
  private List<String> readRecords(GroupConsumer worker) {
    List<String> records = new ArrayList<>();
    for (int seconds = 0; seconds < 3; seconds++) {
      cluster.runForSeconds(1);
      for (GroupBatch batch = worker.pollNow(); !batch.isEmpty(); batch = worker.pollNow()) {
        batch.forEach(
            record -> records.add(record.getTopic() + " " + new String(record.getKey(), UTF_8)));
      }
    }
    assertThat(cluster.await(worker.commitAsync(worker.pollNow()))).isTrue();
    return records;
  }
}
