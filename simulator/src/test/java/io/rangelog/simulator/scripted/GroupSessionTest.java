package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.TestWorker.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.simulator.observation.Hosts;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What a worker may conclude from the coordinator's earlier answers. */
class GroupSessionTest {
  private static final GroupOptions DEFAULTS = GroupOptions.createDefault();

  private final ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
  private final TestProducer producer = run.startProducer("producer");
  private final GroupAdmin admin =
      run.createClient(config -> config).getSession().client().getGroupAdmin();
  private final String topic = run.getTopic().name();

  @Test
  void commitIsStoredAfterALeaveThatTimedOutAndAReset() {
    TestWorker worker = new TestWorker(run, DEFAULTS.withProcessingTimeout(Duration.ofSeconds(5)));
    producer.sendAndWait(Keys.LOWER);
    assertThat(worker.commit(worker.waitForBatch())).isTrue();
    FrameRules.Rule heldLeaves =
        run.getFrameRules()
            .hold(frame -> Frames.parseRequest(frame).getGroupRequest().getHeartbeat().getLeave());
    run.runFor(Duration.ofSeconds(40));
    heldLeaves.release();
    run.await(admin.resetGroupAsync(topic, GROUP, StartPosition.earliest()));

    assertThat(worker.commit(worker.waitForBatch())).isTrue();
    run.await(worker.getConsumer().closeAsync());

    assertThat(describeGroup().lag().duration()).isZero();
  }

  @Test
  void workerIsNotAtItsEndWhileItHasNotHeardOfKeysThatMovedToIt() {
    producer.sendAndWait(Keys.LOWER);
    producer.sendAndWait(Keys.UPPER);
    GroupOptions options =
        DEFAULTS.withConsumerOptions(ConsumerOptions.createDefault().withStopAtEnd(true));
    TestWorker first = new TestWorker(run, options);
    TestWorker second = new TestWorker(run, options);
    run.runFor(Duration.ofSeconds(2));
    FrameRules.Rule heldAnswers =
        run.getFrameRules()
            .hold(
                frame ->
                    frame.type() == FrameType.CONTROL_RESPONSE
                        && frame.getDestinationHost().equals(first.getHost().getHost()));
    run.await(second.getConsumer().closeAsync());

    assertThat(first.waitForBatch()).hasSize(1);
    assertThat(first.getConsumer().pollNow()).isEmpty();
    assertThat(first.getConsumer().isAtEnd()).isFalse();

    run.waitUntil("an answer", heldAnswers::hasMatched);
    heldAnswers.release();
    assertThat(first.waitForBatch()).hasSize(1);
    run.pollUntil(
        "the end", () -> first.getConsumer().pollNow().isEmpty() && first.getConsumer().isAtEnd());
  }

  @Test
  void workerOfAnInterruptedJoinLeavesItsGroup() {
    RangelogClient client = run.createClient(config -> config).getSession().client();
    run.await(new TestWorker(run, DEFAULTS).getConsumer().closeAsync());

    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> client.joinGroup(topic, GROUP)).hasMessageStartingWith("INTERRUPTED");
    assertThat(Thread.interrupted()).isTrue();
    run.runFor(Duration.ofSeconds(1));

    assertThat(describeGroup().workers()).isEmpty();
  }

  @Test
  void workerWithoutUncommittedRecordsIsNotBehindAlthoughItsCursorIsOld() {
    TestWorker blocked = new TestWorker(run, DEFAULTS.withWorkerName("blocked"));
    var _ = new TestWorker(run, DEFAULTS.withWorkerName("idle"));
    run.runFor(Duration.ofSeconds(20));
    producer.sendAndWait(Keys.LOWER);
    blocked.commit(blocked.waitForBatch());
    producer.sendAndWait(Keys.LOWER);
    run.runFor(Duration.ofSeconds(12));

    assertThat(describeGroup().workers())
        .map(worker -> worker.name() + " " + worker.cursorAge().plusMillis(500).toSeconds())
        .containsExactly("blocked 12", "idle 0");
  }

  /** One connection would get only 256 answers per round trip between the brokers. */
  @Test
  void thousandWorkersOfOneClientKeepTheirSessionsWhileAnswersAreSlow() {
    RangelogClient client = run.createClient(config -> config).getSession().client();
    for (int index = 0; index < 1000; index++) {
      var _ = client.joinGroupAsync(topic, GROUP + index / 20, DEFAULTS);
      run.runFor(Duration.ofMillis(2));
    }
    run.runFor(Duration.ofSeconds(2));
    FrameRules.Rule joins =
        run.getFrameRules().record(frame -> Frames.parseRequest(frame).getGroupRequest().hasJoin());

    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getNetwork().setExtraLatency(Hosts.formatBrokerHost(brokerId), 70_000_000);
    }
    run.runFor(Duration.ofSeconds(10));

    assertThat(joins.hasMatched()).isFalse();
    assertThat(run.await(admin.listGroupsAsync(topic)))
        .flatMap(GroupDescription::workers)
        .hasSize(1000);
  }

  @Test
  void slowAnswersDoNotMultiplyTheHeartbeatsOfAWorkerThatAwaitsKeys() {
    producer.sendAndWait(Keys.UPPER);
    new TestWorker(run, DEFAULTS).waitForBatch();
    String host = new TestWorker(run, DEFAULTS).getHost().getHost();
    run.getNetwork().setExtraLatency(host, 300_000_000);
    run.runFor(Duration.ofSeconds(10));

    FrameRules.Rule heartbeats =
        run.getFrameRules()
            .record(
                frame ->
                    frame.getSourceHost().equals(host)
                        && Frames.parseRequest(frame).getGroupRequest().hasHeartbeat());
    run.runFor(Duration.ofSeconds(10));

    assertThat(heartbeats.getMatches().size()).isBetween(8, 10);
  }

  @Test
  void joinRepeatsNoLookupAtABrokerWhoseAnswersAreLate() {
    RangelogClient client = run.createClient(config -> config).getSession().client();
    run.await(client.joinGroupAsync(topic, GROUP, DEFAULTS));
    FrameRules.Rule heartbeats =
        run.getFrameRules()
            .record(frame -> Frames.parseRequest(frame).getGroupRequest().hasHeartbeat());
    run.waitUntil("a heartbeat", heartbeats::hasMatched);
    String host = heartbeats.getMatches().getFirst().getSourceHost();
    run.getNetwork().setExtraLatency(host, 350_000_000);
    run.runFor(Duration.ofSeconds(5));

    FrameRules.Rule lookups =
        run.getFrameRules()
            .record(
                frame ->
                    frame.getSourceHost().equals(host)
                        && Frames.parseRequest(frame).hasGetRoutes()
                        && Frames.parseRequest(frame).hasTopicName());
    run.await(client.joinGroupAsync(topic, GROUP, DEFAULTS));

    assertThat(lookups.getMatches()).hasSize(1);
  }

  @Test
  void workerSendsNoWatchWhileAnswersAreSlow() {
    String host = new TestWorker(run, DEFAULTS).getHost().getHost();
    run.getNetwork().setExtraLatency(host, 300_000_000);
    run.runFor(Duration.ofSeconds(10));
    FrameRules.Rule watches =
        run.getFrameRules()
            .record(frame -> Frames.parseRequest(frame).getGroupRequest().hasWatch());

    run.runFor(Duration.ofSeconds(10));
    assertThat(watches.hasMatched()).isFalse();

    run.getNetwork().setExtraLatency(host, 0);
    run.waitUntil("a watch", watches::hasMatched);
  }

  private GroupDescription describeGroup() {
    return run.await(admin.describeGroupAsync(topic, GROUP));
  }
}
