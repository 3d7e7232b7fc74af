package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.TestWorker.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Starts, ends and ages by time are right or refused, whatever a wall clock says. */
class WrongClockTest {
  private static final ConsumerOptions TO_END = ConsumerOptions.createDefault().withStopAtEnd(true);
  private static final List<Integer> BROKER_IDS = List.of(0, 1, 2);

  private final ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
  private final TestProducer producer = run.startProducer("producer");
  private final ClientHost host = run.createClient(config -> config);
  private final RangelogClient client = host.getSession().client();
  private final String topic = run.getTopic().name();

  @ParameterizedTest
  @ValueSource(ints = {6, -12})
  void stepOfTheLeadersClockMovesNoRecordToAnotherWindow(int offsetHours) {
    stepClocks(run.getReplicaIds(Keys.LOWER).subList(0, 1), Duration.ofHours(offsetHours));

    assertWindowsAreExact();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, -12})
  void brokerThatStartsWithAWrongClockMovesNoRecordToAnotherWindow(int offsetHours) {
    BROKER_IDS.forEach(brokerId -> run.getBroker(brokerId).crash());
    stepClocks(List.of(0), Duration.ofHours(offsetHours));
    BROKER_IDS.forEach(brokerId -> run.getBroker(brokerId).start());
    run.runFor(Duration.ofSeconds(5));
    run.handOff(Keys.LOWER, List.of(0, 2, 1));

    assertWindowsAreExact();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, -12})
  void leaderThatRestartsWithAWrongClockWhileABrokerIsDownTakesItsPeersMedian(int offsetHours) {
    run.getBroker(2).crash();
    run.getBroker(1).crash();
    stepClocks(List.of(1), Duration.ofHours(offsetHours));
    run.getBroker(1).start();
    run.runFor(Duration.ofSeconds(5));
    run.handOff(Keys.LOWER, List.of(1, 0, 2));

    assertWindowsAreExact();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/slow-clock-without-majority.md",
      withExceptions = AssertionError.class)
  void twoBrokersThatStartWithoutTheThirdDoNotUseTheWrongOneOfTheirClocks() {
    BROKER_IDS.forEach(brokerId -> run.getBroker(brokerId).crash());
    stepClocks(List.of(1), Duration.ofMinutes(5));
    run.getBroker(0).start();
    run.getBroker(1).start();
    run.runFor(Duration.ofSeconds(20));
    run.handOff(Keys.LOWER, List.of(1, 0, 2));
    producer.sendAndWait(Keys.LOWER);
    run.runFor(Duration.ofSeconds(1));
    Instant boundary = getTime();

    stepClocks(List.of(1), Duration.ofMinutes(-5));
    run.getBroker(2).start();
    run.runFor(Duration.ofMinutes(6));

    assertThat(countRecords(StartPosition.at(boundary), TO_END)).isZero();
  }

  @Test
  void startWithoutAnEndIsRefusedIfOnlyTheLeaderIsBehindIt() {
    BROKER_IDS.forEach(brokerId -> run.getBroker(brokerId).crash());
    List.of(0, 1).forEach(brokerId -> run.getBroker(brokerId).start());
    run.runFor(Duration.ofSeconds(5));
    int coordinatorId =
        run.await(run.getAdmin().getClusterStatusAsync()).getShards(0).getCoordinatorBrokerId();
    int leaderId = 1 - coordinatorId;
    run.handOff(Keys.LOWER, List.of(leaderId, coordinatorId, 2));
    // Neither broker has a third clock.
    stepClocks(List.of(leaderId), Duration.ofMinutes(-5));
    run.runFor(Duration.ofSeconds(2));

    assertThatThrownBy(() -> resolveCursor(getTime())).hasMessageContainingAll("TIMEOUT", "clock");
  }

  @Test
  void windowWaitsForClocksThatAreSecondsBehind() {
    stepClocks(BROKER_IDS, Duration.ofSeconds(-5));
    run.runFor(Duration.ofSeconds(2));
    producer.sendBacklog(1);
    Instant boundary = getTime();

    assertThat(countRecords(StartPosition.earliest(), TO_END.withUntil(boundary))).isEqualTo(4);
    producer.sendBacklog(2);
    assertThat(countRecords(StartPosition.at(boundary), TO_END)).isEqualTo(8);
  }

  @Test
  void recordsOfASlowMajorityLieInTheWindowOfTheirAppendTime() {
    stepClocks(BROKER_IDS, Duration.ofHours(-12));
    run.runFor(Duration.ofSeconds(2));
    Instant boundary = getTime();
    producer.sendBacklog(1);
    stepClocks(BROKER_IDS, Duration.ofHours(12));
    run.runFor(Duration.ofSeconds(2));

    assertThat(countRecords(StartPosition.earliest(), TO_END.withUntil(boundary))).isEqualTo(4);
    assertThat(countRecords(StartPosition.at(boundary), TO_END)).isZero();
  }

  @Test
  void timeThatTheBrokersClocksAreHoursBeforeIsRefused() {
    stepClocks(BROKER_IDS, Duration.ofHours(-12));
    run.runFor(Duration.ofSeconds(2));
    Instant boundary = getTime();

    assertThatThrownBy(() -> countRecords(StartPosition.earliest(), TO_END.withUntil(boundary)))
        .hasMessageContainingAll("TIMEOUT", "clock");
    assertThatThrownBy(
            () ->
                run.await(
                    client.createConsumerAsync(
                        topic, StartPosition.at(boundary), ConsumerOptions.createDefault())))
        .hasMessageContainingAll("TIMEOUT", "clock");
  }

  @Test
  void futureUntilIsNotWaitedForByAClientWhoseClockIsOutvoted() {
    producer.sendBacklog(1);
    ClientHost fastHost =
        run.createClient(config -> config.setMaxTimeNanos(host.getProcess()::getWallClockNanos));
    fastHost.getProcess().setWallClockOffsetNanos(Duration.ofHours(6).toNanos());
    ConsumerOptions options = TO_END.withUntil(getTime().plus(Duration.ofHours(1)));

    assertThat(countRecords(fastHost.getSession().client(), StartPosition.earliest(), options))
        .isEqualTo(4);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/one-clock-sets-append-times.md",
      withExceptions = AssertionError.class)
  void futureUntilIsNotWaitedForByAClientWhoseClockIsAhead() {
    producer.sendBacklog(1);
    ConsumerOptions options = TO_END.withUntil(getTime().plus(Duration.ofHours(1)));
    host.getProcess().setWallClockOffsetNanos(Duration.ofHours(6).toNanos());

    assertThatNoException().isThrownBy(() -> countRecords(StartPosition.earliest(), options));
  }

  @Test
  void windowIsRefusedIfItsStreamTookAppendTimesThatAreAhead() {
    producer.sendBacklog(1);
    run.runFor(Duration.ofSeconds(1));
    Instant sealedTime = getTime();
    run.handOff(Keys.LOWER, run.selectReplicas(1));
    stepClocks(BROKER_IDS, Duration.ofHours(6));
    run.runFor(Duration.ofSeconds(2));
    producer.sendBacklog(1);
    stepClocks(BROKER_IDS, Duration.ofHours(-6));
    run.runFor(Duration.ofSeconds(2));
    producer.sendBacklog(1);

    for (Instant time : List.of(getTime().minusSeconds(1), getTime().plusSeconds(3600))) {
      assertThatThrownBy(() -> countRecords(StartPosition.earliest(), TO_END.withUntil(time)))
          .hasMessageContainingAll("INVALID_ARGUMENT", "clocks have been ahead");
      assertThatThrownBy(() -> countRecords(StartPosition.at(time), TO_END))
          .hasMessageContainingAll("INVALID_ARGUMENT", "clocks have been ahead");
      assertThatThrownBy(() -> resolveCursor(time))
          .hasMessageContainingAll("INVALID_ARGUMENT", "clocks have been ahead");
    }
    assertThat(countRecords(resolveCursor(sealedTime), TO_END)).isEqualTo(8);
    assertThat(countRecords(StartPosition.earliest(), TO_END.withUntil(sealedTime))).isEqualTo(4);
    assertThat(countRecords(StartPosition.at(sealedTime), TO_END.withUntil(Instant.MAX)))
        .isEqualTo(8);
  }

  @Test
  void resetIntoTheFutureIsRefusedAlthoughTheClientsClockIsAhead() {
    createGroup();
    StartPosition future = StartPosition.at(getTime().plus(Duration.ofHours(3)));
    StartPosition afterFuture =
        StartPosition.after(run.await(client.resolveCursorAsync(topic, future)));
    host.getProcess().setWallClockOffsetNanos(Duration.ofHours(6).toNanos());

    for (StartPosition start : List.of(future, afterFuture)) {
      assertThatThrownBy(
              () -> run.await(client.getGroupAdmin().resetGroupAsync(topic, GROUP, start)))
          .hasMessageContainingAll("INVALID_ARGUMENT", "future");
    }
  }

  @Test
  void lagIsAnUpperBoundWhileAppendTimesAreAhead() {
    createGroup();
    stepClocks(BROKER_IDS, Duration.ofHours(6));
    run.runFor(Duration.ofSeconds(2));
    run.await(client.resolveCursorAsync(topic, StartPosition.latest()));
    stepClocks(BROKER_IDS, Duration.ofHours(-6));
    run.runFor(Duration.ofSeconds(2));
    assertThat(getLag().duration()).isZero();

    producer.sendAndWait(Keys.LOWER);
    run.runFor(Duration.ofSeconds(20));

    assertThat(getLag().exact()).isFalse();
    assertThat(getLag().duration()).isGreaterThanOrEqualTo(Duration.ofSeconds(20));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/lag-zero-after-clock-step.md",
      withExceptions = AssertionError.class)
  void lagIsNotUnderstatedOnceRealTimeHasReachedTheAppendTimes() {
    createGroup();
    stepClocks(BROKER_IDS, Duration.ofMinutes(1));
    run.runFor(Duration.ofSeconds(2));
    producer.sendAndWait(Keys.LOWER);
    stepClocks(BROKER_IDS, Duration.ofMinutes(-1));

    run.runFor(Duration.ofSeconds(70));

    assertThat(getLag().duration()).isGreaterThanOrEqualTo(Duration.ofSeconds(70));
  }

  private void assertWindowsAreExact() {
    producer.sendBacklog(1);
    run.runFor(Duration.ofSeconds(1));
    Instant boundary = getTime();
    run.runFor(Duration.ofSeconds(1));
    producer.sendBacklog(2);

    assertThat(countRecords(StartPosition.earliest(), TO_END.withUntil(boundary))).isEqualTo(4);
    assertThat(countRecords(StartPosition.at(boundary), TO_END)).isEqualTo(8);
  }

  private StartPosition resolveCursor(Instant time) {
    return StartPosition.after(run.await(client.resolveCursorAsync(topic, StartPosition.at(time))));
  }

  private void stepClocks(List<Integer> brokerIds, Duration step) {
    brokerIds.forEach(brokerId -> run.getBroker(brokerId).stepClock(step.toNanos()));
  }

  private Instant getTime() {
    return Instant.ofEpochSecond(0, host.getProcess().getWallClockNanos());
  }

  private void createGroup() {
    run.await(new TestWorker(run, GroupOptions.createDefault()).getConsumer().closeAsync());
  }

  private GroupDescription.Lag getLag() {
    return run.await(client.getGroupAdmin().describeGroupAsync(topic, GROUP)).lag();
  }

  private int countRecords(StartPosition start, ConsumerOptions options) {
    return countRecords(client, start, options);
  }

  private int countRecords(RangelogClient reader, StartPosition start, ConsumerOptions options) {
    Consumer consumer = run.await(reader.createConsumerAsync(topic, start, options));
    AtomicInteger recordCount = new AtomicInteger();
    run.pollUntil(
        "the consumer's end",
        () -> {
          recordCount.addAndGet(consumer.pollNow().getRecordCount());
          return consumer.isAtEnd();
        });
    return recordCount.get();
  }
}
