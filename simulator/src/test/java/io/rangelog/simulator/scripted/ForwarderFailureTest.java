package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.simulated.ConnectionInfo;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Failures of a forwarder and changes of path, with records in flight. */
class ForwarderFailureTest {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(3);
  private static final Duration MAX_STANDBY_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_FAILOVER_DELAY = Duration.ofMillis(1500);
  private static final Duration MAX_HEALTHY_DELAY = Duration.ofMillis(50);

  @SeededTest
  void clientKeepsOneForwarderAndOneStandbyPerGroup(long seed) {
    ForwardedRun test = new ForwardedRun(seed);

    for (int leaderId = 0; leaderId < ForwardedRun.BROKER_COUNT; leaderId++) {
      assertThat(test.getFirstHopId(leaderId))
          .isIn(test.run.listRackMemberIds(leaderId))
          .isEqualTo(test.getFirstHopId(ForwardedRun.getNextRackMemberId(leaderId)));
    }
    assertThat(test.run.getNetwork().listConnections())
        .filteredOn(connection -> connection.involvesHost(test.getClientHost()))
        .map(connection -> connection.hello().getKind())
        .filteredOn(kind -> kind != ConnectionKind.CLIENT_CONTROL)
        .hasSize(6)
        .containsOnly(ConnectionKind.CLIENT_FORWARDING);
    test.finishWithinDelay(MAX_HEALTHY_DELAY);
    assertNoDuplicateOutcome(test);
  }

  @SeededTest
  void killedForwarderIsReplacedAtOnce(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    int forwarderId = test.selectForwarderWithoutKeys();

    test.run.getBroker(forwarderId).crash();
    test.run.runFor(FAULT_DURATION);

    assertStandbyIsUsed(test, forwarderId);
    test.run.getBroker(forwarderId).start();
    test.finishWithinDelay(MAX_HEALTHY_DELAY);
  }

  @SeededTest
  void pausedForwarderDelaysNoRecordByMoreThan500Milliseconds(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    int forwarderId = test.selectForwarderWithoutKeys();

    test.run.getProcess(forwarderId).pause();
    test.run.runFor(FAULT_DURATION);
    assertStandbyIsUsed(test, forwarderId);
    // The forwarder now delivers the requests that the client has long since resent.
    test.run.getProcess(forwarderId).resume();
    test.run.runFor(Duration.ofSeconds(1));

    test.finishWithinDelay(MAX_STANDBY_DELAY);
  }

  @SeededTest
  void slowForwarderIsReplaced(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    int forwarderId = test.selectForwarderWithoutKeys();

    delayBatches(test, forwarderId, Duration.ofMillis(300), Duration.ofMillis(1500));

    assertStandbyIsUsed(test, forwarderId);
    test.finishWithinDelay(MAX_STANDBY_DELAY);
  }

  @SeededTest
  void clientMovesToAFasterForwarderWithoutAResend(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    int forwarderId = test.selectForwarderWithoutKeys();
    test.producer.startTraffic(test.keys, Duration.ofMillis(20));

    delayBatches(test, forwarderId, Duration.ofMillis(20), Duration.ofSeconds(90));

    assertStandbyIsUsed(test, forwarderId);
    test.finishWithinDelay(Duration.ofMillis(100));
    assertNoDuplicateOutcome(test);
  }

  @SeededTest
  void forwarderThatReceivesNothingFromTheClientIsReplaced(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    int forwarderId = test.selectForwarderWithoutKeys();

    test.run.getNetwork().blockLink(test.getClientHost(), Hosts.formatBrokerHost(forwarderId));
    test.run.runFor(FAULT_DURATION);

    assertStandbyIsUsed(test, forwarderId);
    test.run.getNetwork().heal();
    test.finishWithinDelay(MAX_STANDBY_DELAY);
  }

  @SeededTest
  void leaderCutFromItsForwarderIsReachedDirectlyUntilTheCutHeals(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    int forwarderId = test.getFirstHopId(0);
    int leaderId = ForwardedRun.getNextRackMemberId(forwarderId);

    test.run
        .getNetwork()
        .partition(
            List.of(Hosts.formatBrokerHost(forwarderId)),
            List.of(Hosts.formatBrokerHost(leaderId)));
    test.run.runFor(FAULT_DURATION);
    assertThat(test.isDirect(leaderId)).isTrue();
    test.run.getNetwork().heal();
    test.run.runFor(FAULT_DURATION);

    assertThat(test.isDirect(leaderId)).isFalse();
    test.finishWithinDelay(MAX_FAILOVER_DELAY);
    assertOtherKeysAreNotDelayed(test, leaderId, MAX_HEALTHY_DELAY);
  }

  @SeededTest
  void recordsTimeOutOnAChannelThatLosesEveryFrameWhileItsLinksWork(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    int forwarderId = test.getFirstHopId(0);
    int leaderId = ForwardedRun.getNextRackMemberId(forwarderId);

    test.discardFramesOfCurrentChannel(leaderId);
    test.run.waitUntil("a direct connection", () -> test.isDirect(leaderId));

    assertThat(test.getFirstHopId(ForwardedRun.getNextRackMemberId(leaderId)))
        .isEqualTo(forwarderId);
    test.finishWithinDelay(MAX_FAILOVER_DELAY);
  }

  @SeededTest
  void clientKeepsItsPathsWhenAllForwardersAreSlow(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    List<ConnectionInfo> links = listClientLinks(test);
    test.producer.startTraffic(test.keys, Duration.ofMillis(20));

    // The delay applies to three of a round trip's four hops, and so exceeds the silence timeout.
    test.delayBatches(
        frame -> !frame.getSourceHost().equals(test.getClientHost()),
        elapsed -> elapsed.dividedBy(20),
        elapsed -> elapsed.toSeconds() < 8);

    assertThat(listClientLinks(test)).isEqualTo(links);
    test.finishWithinDelay(MAX_FAILOVER_DELAY);
    assertNoDuplicateOutcome(test);
  }

  @SeededTest
  void pausedClientKeepsItsForwarders(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    List<ConnectionInfo> links = listClientLinks(test);

    test.producer.getHost().getProcess().pause();
    test.run.runFor(FAULT_DURATION);
    test.producer.getHost().getProcess().resume();
    test.run.runFor(Duration.ofSeconds(1));

    assertThat(listClientLinks(test)).isEqualTo(links);
    test.finishWithinDelay(FAULT_DURATION.plus(MAX_HEALTHY_DELAY));
  }

  @SeededTest
  void streamWithoutCommitsHoldsNoCreditAndKeepsItsChannel(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    int leaderId = ForwardedRun.getNextRackMemberId(test.getFirstHopId(0));
    String blockedKey = test.keys.get((leaderId + 1) % ForwardedRun.BROKER_COUNT);
    List<Integer> replicaIds =
        Stream.of(0, 4, 5).map(offset -> (leaderId + offset) % ForwardedRun.BROKER_COUNT).toList();
    test.run.handOff(blockedKey, replicaIds);
    test.run.runFor(Duration.ofMillis(100));

    replicaIds.subList(1, 3).forEach(id -> test.run.getProcess(id).pause());
    // The record exceeds the channel's whole credit.
    test.producer.setValueBytes(400_000);
    SentRecord blocked = test.producer.send(blockedKey);
    test.producer.setValueBytes(32);
    test.run.runFor(Duration.ofMillis(10));
    SentRecord other = test.producer.sendAndWait(test.keys.get(leaderId));

    assertThat(other.getAcknowledgedNanos() - other.getFirstSendNanos())
        .isLessThan(MAX_HEALTHY_DELAY.toNanos());
    assertThat(blocked.isAcknowledged()).isFalse();
    assertThat(test.isDirect(leaderId)).isFalse();
    replicaIds.subList(1, 3).forEach(id -> test.run.getProcess(id).resume());
    test.finishWithinDelay(MAX_STANDBY_DELAY);
  }

  @SeededTest
  void clientCutFromARackUsesAnotherRack(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    List<Integer> rackMemberIds = test.run.listRackMemberIds(0);

    test.run
        .getNetwork()
        .partition(
            List.of(test.getClientHost()),
            rackMemberIds.stream().map(Hosts::formatBrokerHost).toList());
    test.run.runFor(FAULT_DURATION);
    assertThat(rackMemberIds).map(test::getFirstHopId).doesNotContainAnyElementsOf(rackMemberIds);
    test.run.getNetwork().heal();
    test.run.runFor(Duration.ofSeconds(6));

    assertThat(rackMemberIds).map(test::getFirstHopId).isSubsetOf(rackMemberIds);
    test.finishWithinDelay(MAX_FAILOVER_DELAY);
  }

  @SeededTest
  void pausedLeaderDelaysNoOtherChannelOfItsForwarder(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    pauseLeaderAndCheckDelays(test, ForwardedRun.getNextRackMemberId(test.getFirstHopId(0)));
  }

  @SeededTest
  void pausedForwarderThatLeadsDelaysOnlyItsOwnKeysByAFailover(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    pauseLeaderAndCheckDelays(test, test.getFirstHopId(0));
  }

  @SeededTest
  void rackPowerLossLosesNoRecord(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    List<Integer> rackMemberIds = test.run.listRackMemberIds(test.run.selectReplicas(1).getFirst());

    rackMemberIds.forEach(id -> test.run.getBroker(id).losePower());
    test.run.runFor(FAULT_DURATION);
    rackMemberIds.forEach(id -> test.run.getBroker(id).start());

    test.finishWithinDelay(MAX_FAILOVER_DELAY);
  }

  @SeededTest
  void leaderInAReturnedRackIsReachedThroughItsGroupAtOnce(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    test.producer.startTraffic(test.keys, Duration.ofMillis(20));
    List<Integer> rackMemberIds = test.run.listRackMemberIds(0);
    rackMemberIds.forEach(id -> test.run.getProcess(id).pause());
    // The client refreshes its list of running brokers once in this time.
    test.run.runFor(Duration.ofSeconds(35));
    rackMemberIds.forEach(id -> test.run.getProcess(id).resume());

    for (int i = 0; i < 100; i++) {
      test.run.runFor(Duration.ofMillis(100));
      assertThat(test.run.getNetwork().listConnections())
          .filteredOn(connection -> connection.involvesHost(test.getClientHost()))
          .noneMatch(connection -> connection.hello().getKind() == ConnectionKind.CLIENT_PRODUCE);
      if (i == 50) {
        test.run.handOff(test.keys.getFirst(), List.of(0, 1, 2));
      }
    }

    assertThat(test.getFirstHopId(0)).isIn(rackMemberIds);
    test.finishWithinDelay(Duration.ofSeconds(3));
  }

  @SeededTest
  void fullBatchesGoDirectAndSmallOnesReturnToTheForwarder(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    int leaderId = ForwardedRun.getNextRackMemberId(test.getFirstHopId(0));

    test.producer.setValueBytes(1500);
    test.producer.startTraffic(List.of(test.keys.get(leaderId)), Duration.ofMillis(1));
    test.run.runFor(Duration.ofMillis(2200));
    assertThat(test.isDirect(leaderId)).isTrue();
    test.producer.setValueBytes(32);
    test.run.runFor(Duration.ofMillis(2200));

    assertThat(test.isDirect(leaderId)).isFalse();
    test.finishWithinDelay(MAX_HEALTHY_DELAY);
    assertNoDuplicateOutcome(test);
  }

  @SeededTest
  void pathChangeResendsRecordsThatStayUnanswered(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    int leaderId = ForwardedRun.getNextRackMemberId(test.getFirstHopId(0));
    String leaderHost = Hosts.formatBrokerHost(leaderId);
    test.producer.setValueBytes(1500);
    test.producer.startTraffic(List.of(test.keys.get(leaderId)), Duration.ofMillis(1));

    // The second hop delivers only every 400 ms, so the channel has unanswered records.
    while (!test.isDirect(leaderId)) {
      FrameRules.Rule held =
          test.run
              .getFrameRules()
              .hold(
                  frame ->
                      frame.connection().hello().getKind() == ConnectionKind.PEER_FORWARDING
                          && frame.getDestinationHost().equals(leaderHost));
      test.run.runFor(Duration.ofMillis(400));
      held.release();
      test.run.runFor(Duration.ofMillis(1));
    }

    // Until the change, the channel's credit carries less than half of the offered rate.
    test.finishWithinDelay(MAX_FAILOVER_DELAY);
  }

  @SeededTest
  void repeatedResetsOfEitherHopKeepTheOrder(long seed) {
    ForwardedRun test = new ForwardedRun(seed);
    SplittableRandom random = new SplittableRandom(seed);
    List<ConnectionKind> kinds =
        List.of(ConnectionKind.CLIENT_FORWARDING, ConnectionKind.PEER_FORWARDING);

    for (int round = 0; round < 40; round++) {
      test.run
          .getNetwork()
          .resetConnections(
              connection -> kinds.contains(connection.hello().getKind()) && random.nextInt(4) == 0);
      test.run.runFor(Duration.ofMillis(random.nextInt(1, 200)));
    }

    test.finishWithinDelay(MAX_STANDBY_DELAY);
  }

  /** Delays each batch that the forwarder sends, without a gap, until the client leaves it. */
  private static void delayBatches(
      ForwardedRun test, int forwarderId, Duration delay, Duration timeout) {
    String forwarderHost = Hosts.formatBrokerHost(forwarderId);
    int leaderId = ForwardedRun.getNextRackMemberId(forwarderId);
    test.delayBatches(
        frame -> frame.getSourceHost().equals(forwarderHost),
        _ -> delay,
        elapsed -> test.getFirstHopId(leaderId) == forwarderId && elapsed.compareTo(timeout) < 0);
  }

  private static void pauseLeaderAndCheckDelays(ForwardedRun test, int leaderId) {
    test.run.getProcess(leaderId).pause();
    test.run.runFor(FAULT_DURATION);
    test.run.getProcess(leaderId).resume();

    test.finishWithinDelay(MAX_FAILOVER_DELAY);
    assertOtherKeysAreNotDelayed(test, leaderId, MAX_STANDBY_DELAY);
  }

  private static List<ConnectionInfo> listClientLinks(ForwardedRun test) {
    return test.run.getNetwork().listConnections().stream()
        .filter(connection -> connection.hello().getKind() == ConnectionKind.CLIENT_FORWARDING)
        .toList();
  }

  private static void assertStandbyIsUsed(ForwardedRun test, int failedForwarderId) {
    int leaderId = ForwardedRun.getNextRackMemberId(failedForwarderId);
    assertThat(test.isDirect(leaderId)).isFalse();
    assertThat(test.getFirstHopId(leaderId))
        .isIn(test.run.listRackMemberIds(leaderId))
        .isNotEqualTo(failedForwarderId);
  }

  private static void assertOtherKeysAreNotDelayed(
      ForwardedRun test, int failedLeaderId, Duration maxDelay) {
    assertThat(
            test.producer.getRecords().stream()
                .filter(record -> !record.getKey().equals(test.keys.get(failedLeaderId)))
                .mapToLong(record -> record.getAcknowledgedNanos() - record.getFirstSendNanos())
                .max()
                .orElseThrow())
        .isLessThanOrEqualTo(maxDelay.toNanos());
  }

  private static void assertNoDuplicateOutcome(ForwardedRun test) {
    assertThat(test.producer.getRecords())
        .allMatch(record -> record.getSends().getLast().outcome() == SentRecord.Outcome.APPENDED);
  }
}
