package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts that are resolved while a stream or the topic's shard has no majority. */
class StartInOutageTest {
  private final ScriptedRun run = new RunBuilder(1).setBrokerCount(9).start();
  private final ClientHost host = run.createClient(config -> config);
  private final RangelogClient client = host.getSession().client();
  private final String topic = run.getTopic().name();
  private final List<Integer> memberIds = run.getShardMemberIds();
  private final List<Integer> otherIds =
      IntStream.range(0, 9).boxed().filter(id -> !memberIds.contains(id)).toList();

  @Test
  void startByTimeServesTheKeysThatHaveAQuorum() {
    StartPosition start = stopUpperKeys();
    run.startProducer("producer").sendAndWait(Keys.LOWER);

    Consumer consumer = createConsumer(start);
    run.runFor(Duration.ofSeconds(2));

    assertThat(consumer.pollNow()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startByTimeFailsIfItsUnavailableKeysReturnWithSlowClocks(boolean resumesFromCursor) {
    StartPosition start = stopUpperKeys();
    Consumer consumer =
        createConsumer(
            resumesFromCursor
                ? StartPosition.after(run.await(client.resolveCursorAsync(topic, start)))
                : start);
    stepAllClocks(Duration.ofMinutes(-5));
    run.runFor(Duration.ofSeconds(5));

    produceToUpperKeys();

    assertThatThrownBy(consumer::pollNow).hasMessageContainingAll("INVALID_ARGUMENT", "behind");
  }

  @Test
  void startByTimeSelectsByAppendTimeOnUnavailableKeysWhoseClocksWereAhead() {
    separateKeys();
    TestProducer producer = run.startProducer("earlier");
    stepAllClocks(Duration.ofHours(6));
    run.runFor(Duration.ofSeconds(2));
    producer.sendAndWait(Keys.UPPER);
    stepAllClocks(Duration.ofHours(-6));
    Consumer consumer = createConsumer(stopUpperReplicas());

    otherIds.forEach(brokerId -> run.getBroker(brokerId).start());
    run.runFor(Duration.ofSeconds(10));

    assertThat(consumer.pollNow()).as("records with a later append time").hasSize(1);
  }

  @Test
  void mergedCursorFailsIfTheKeysOfItsEarlierTimeReturnWithSlowClocks() {
    Cursor earlier = run.await(client.resolveCursorAsync(topic, stopUpperKeys()));
    Instant tomorrow =
        Instant.ofEpochSecond(0, host.getProcess().getWallClockNanos()).plus(Duration.ofDays(1));
    Cursor later = run.await(client.resolveCursorAsync(topic, StartPosition.at(tomorrow)));
    Consumer consumer =
        createConsumer(StartPosition.after(earlier.merge(later.split(2).getFirst())));
    stepAllClocks(Duration.ofMinutes(-5));
    run.runFor(Duration.ofSeconds(5));

    produceToUpperKeys();

    assertThatThrownBy(consumer::pollNow).hasMessageContainingAll("INVALID_ARGUMENT", "behind");
  }

  @Test
  void startByTimeServesItsUnavailableKeysWhenTheyReturn() {
    Consumer consumer = createConsumer(stopUpperKeys());

    produceToUpperKeys();

    assertThat(consumer.pollNow()).hasSize(1);
  }

  @Test
  void groupDoesNotStartAtATimeThatSomeKeysCannotConfirm() {
    GroupOptions options = GroupOptions.createDefault().withStart(stopUpperKeys());

    assertThatThrownBy(() -> run.await(client.joinGroupAsync(topic, "group", options)))
        .hasMessageContainingAll("TIMEOUT", "unavailable");
  }

  /** Each HTTP long poll makes this call before it continues with an earlier poll's consumer. */
  @Test
  void cursorIsConfirmedByItsStreamWhileTheShardHasNoMajority() {
    run.handOff(Keys.LOWER, otherIds.subList(0, 3));
    Cursor cursor = run.await(client.resolveCursorAsync(topic, StartPosition.earliest()));
    memberIds.forEach(brokerId -> run.getBroker(brokerId).crash());

    for (int pollIndex = 0; pollIndex < 3; pollIndex++) {
      assertThatCode(() -> run.await(client.confirmTopicAsync(topic, cursor)))
          .doesNotThrowAnyException();
    }
    // Only the coordinator knows whether the cursor's history is the present one.
    assertThatThrownBy(
            () -> run.await(client.resolveCursorAsync(topic, StartPosition.after(cursor))))
        .hasMessageContaining("TIMEOUT");
  }

  @Test
  void cursorOfADeletedTopicIsNotConfirmedWhileTheShardHasNoMajority() {
    String name = "recreated";
    run.await(run.getAdmin().createTopicAsync(name, 9, TopicSettings.getDefaultInstance()));
    Cursor cursor = run.await(client.resolveCursorAsync(name, StartPosition.latest()));
    run.getModel().getHistory().addDeletionRequest(name);
    run.await(run.getAdmin().deleteTopicAsync(name));
    run.await(run.getAdmin().createTopicAsync(name, 9, TopicSettings.getDefaultInstance()));
    List<Integer> majorityIds = memberIds.subList(0, 3);
    majorityIds.forEach(brokerId -> run.getBroker(brokerId).crash());

    CompletableFuture<Void> call = client.confirmTopicAsync(name, cursor);
    run.runFor(Duration.ofSeconds(3));
    assertThat(call).isNotDone();
    majorityIds.forEach(brokerId -> run.getBroker(brokerId).start());

    assertThatThrownBy(() -> run.await(call)).hasMessageContaining("CURSOR_TOPIC_DELETED");
  }

  /** Returns a start at a time during the outage, which has passed. */
  private StartPosition stopUpperKeys() {
    separateKeys();
    return stopUpperReplicas();
  }

  private void separateKeys() {
    run.forceOperation(ForceOperations.Kind.SPLIT);
    run.handOff(Keys.LOWER, memberIds.subList(0, 3));
    run.handOff(Keys.UPPER, otherIds.subList(0, 3));
  }

  private StartPosition stopUpperReplicas() {
    otherIds.forEach(brokerId -> run.getBroker(brokerId).crash());
    run.runFor(Duration.ofSeconds(5));
    Instant time = Instant.ofEpochSecond(0, host.getProcess().getWallClockNanos());
    run.runFor(Duration.ofSeconds(1));
    return StartPosition.at(time);
  }

  private void stepAllClocks(Duration step) {
    for (int brokerId = 0; brokerId < 9; brokerId++) {
      run.getBroker(brokerId).stepClock(step.toNanos());
    }
  }

  private void produceToUpperKeys() {
    otherIds.forEach(brokerId -> run.getBroker(brokerId).start());
    run.startProducer("producer").sendAndWait(Keys.UPPER);
    run.runFor(Duration.ofSeconds(5));
  }

  private Consumer createConsumer(StartPosition start) {
    return run.await(client.createConsumerAsync(topic, start, ConsumerOptions.createDefault()));
  }
}
