package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ErrorCode;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.workload.ClientSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One of three brokers misses a write, a second loses it with its disk, and the third, which has
 * the only copy, is paused. The first two are a majority, and must wait however long that takes.
 */
@Execution(ExecutionMode.CONCURRENT)
class OnlyCopyTest {
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(70);
  private static final Duration MAX_RESUMPTION_DELAY = Duration.ofSeconds(3);

  /**
   * {@code holderIndex} is the index of the paused broker in the stream's replicas; 0 is the
   * leader.
   */
  record Schedule(
      Rollback rollback, boolean reboots, int restartCount, int holderIndex, long seed) {}

  static List<Schedule> listSchedules() {
    List<Schedule> schedules = new ArrayList<>();
    for (Rollback rollback : Rollback.values()) {
      for (boolean reboots : List.of(false, true)) {
        for (int restartCount : List.of(1, 3)) {
          RunBuilder.listSeeds()
              .forEach(
                  seed ->
                      schedules.add(
                          new Schedule(rollback, reboots, restartCount, (int) (seed % 3), seed)));
        }
      }
    }
    return schedules;
  }

  static Stream<Schedule> listRestoreSchedules() {
    return listSchedules().stream().filter(schedule -> schedule.rollback() == Rollback.RESTORE);
  }

  @ParameterizedTest
  @MethodSource("listSchedules")
  void recordSurvivesAndIsServedOnceItsHolderReturns(Schedule schedule) {
    ScriptedRun run = new RunBuilder(schedule.seed()).setBrokerCount(3).start();
    List<Integer> replicaIds = run.selectReplicas(0);
    run.handOff(Keys.UPPER, replicaIds);
    List<Integer> otherIds = new ArrayList<>(replicaIds);
    int holderId = otherIds.remove(/* index */ schedule.holderIndex());
    BrokerHost damaged = run.getBroker(otherIds.getFirst());
    BrokerHost lagging = run.getBroker(otherIds.getLast());
    List<TestConsumer> consumers = run.startConsumers();
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(2);
    lagging.crash();
    run.runFor(Duration.ofSeconds(3));
    Runnable loss = schedule.rollback().prepareLoss(run, damaged);
    producer.sendBacklog(5);
    SentRecord last = producer.sendAndWait(Keys.UPPER);
    StreamModel stream = run.getOwner(Keys.UPPER);

    runOutage(run, schedule, holderId, damaged, lagging, loss);
    assertThat(stream.getDurablePosition(damaged.getBrokerId()))
        .isLessThan(stream.getDurablePosition(holderId));
    assertThat(stream.isClosed()).isFalse();

    run.getProcess(holderId).resume();
    SentRecord next = producer.sendAndWait(Keys.UPPER);
    assertThat(producer.resendAndWait(last)).isEqualTo(SentRecord.Outcome.DUPLICATE);
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
    for (TestConsumer consumer : consumers) {
      assertThat(consumer.getMaxDelay(List.of(next))).isLessThan(MAX_RESUMPTION_DELAY);
    }
  }

  @ParameterizedTest
  @MethodSource("listRestoreSchedules")
  void topicSurvivesAndIsServedOnceItsHolderReturns(Schedule schedule) {
    ScriptedRun run = new RunBuilder(schedule.seed()).setBrokerCount(3).start();
    List<Integer> brokerIds = run.selectReplicas(schedule.holderIndex());
    BrokerHost damaged = run.getBroker(brokerIds.get(1));
    BrokerHost lagging = run.getBroker(brokerIds.get(2));
    lagging.crash();
    run.runFor(Duration.ofSeconds(3));
    Runnable loss = schedule.rollback().prepareLoss(run, damaged);
    run.await(run.getAdmin().createTopicAsync("second", 1, TopicSettings.getDefaultInstance()));

    runOutage(run, schedule, brokerIds.getFirst(), damaged, lagging, loss);
    CompletableFuture<TopicState> repetition =
        run.getAdmin().createTopicAsync("second", 1, TopicSettings.getDefaultInstance());
    run.runFor(Duration.ofSeconds(5));
    assertThat(repetition).isNotDone();

    run.getProcess(brokerIds.getFirst()).resume();
    run.runFor(MAX_RESUMPTION_DELAY);
    assertThat(repetition).isCompletedExceptionally();
    ClientSession.requireCode(repetition.exceptionNow(), ErrorCode.TOPIC_ALREADY_EXISTS);
    run.finish();
  }

  @SeededTest
  void oneWipedDiskBesideARebootNeedsNoAcceptanceOfLoss(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    List<Integer> brokerIds = run.selectReplicas(0);
    BrokerHost wiped = run.getBroker(brokerIds.get(1));
    BrokerHost rebooted = run.getBroker(brokerIds.get(2));
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(5);
    // The coordinator appends the removal of the rebooted member, and cannot commit it.
    rebooted.losePower();
    rebooted.start();
    run.getProcess(wiped.getBrokerId()).pause();
    run.runFor(Duration.ofSeconds(2));
    wiped.wipeDisk();
    wiped.start();
    run.runFor(Duration.ofSeconds(10));
    assertThat(run.listAwaitedBrokerIds()).containsExactly(wiped.getBrokerId());

    run.declareLost(wiped.getBrokerId(), false);

    producer.sendBacklog(1);
    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(MAX_RESUMPTION_DELAY);
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  private static void runOutage(
      ScriptedRun run,
      Schedule schedule,
      int holderId,
      BrokerHost damaged,
      BrokerHost lagging,
      Runnable loss) {
    run.getProcess(holderId).pause();
    if (schedule.reboots()) {
      damaged.losePower();
    } else {
      damaged.crash();
    }
    loss.run();
    damaged.start();
    lagging.start();
    // A later restart finds the disk as the previous process left it.
    for (int count = 1; count < schedule.restartCount(); count++) {
      run.runFor(Duration.ofSeconds(2));
      damaged.crash();
      damaged.start();
    }
    run.runFor(OUTAGE_DURATION);
  }
}
