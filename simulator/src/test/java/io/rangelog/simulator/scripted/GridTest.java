package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.ForwardedRun.BROKER_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ForwardingMode;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.simulated.ConnectionInfo;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A producer with one link to a grid of three racks and three replica sets. It sends only to a
 * leader that is in neither the rack nor the set of its forwarder.
 */
class GridTest {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(3);
  private static final Duration RETURN_DURATION = Duration.ofSeconds(12);
  private static final Duration MAX_PAUSE_DELAY = Duration.ofMillis(500);
  private static final Duration MAX_HEALTHY_DELAY = Duration.ofMillis(50);

  private ForwardedRun test;
  private ScriptedRun run;
  private int forwarderId;
  private int secondForwarderId;
  private int leaderId;

  @SeededTest
  void clientHasOneLinkAndAStandbyInAnotherRack(long seed) {
    test = new ForwardedRun(new RunBuilder(seed), ForwardingMode.ONE_LINK);
    run = test.run;

    assertThat(IntStream.range(0, BROKER_COUNT).map(test::getFirstHopId).distinct()).hasSize(1);
    assertThat(listClientLinks())
        .map(link -> run.getBroker(Hosts.parseBrokerId(link.serverHost())).getRack())
        .hasSize(2)
        .doesNotHaveDuplicates();
    assertThat(run.getNetwork().listConnections())
        .filteredOn(link -> link.hello().getKind() == ConnectionKind.PEER_FORWARDING)
        .as("two links in the forwarder's rack, and two in each set")
        .hasSize(8);
    test.finishWithinDelay(MAX_HEALTHY_DELAY);
  }

  @SeededTest
  void pausedSecondForwarderIsBypassedWithin500MillisecondsUntilItReturns(long seed) {
    startRun(seed);

    run.getProcess(secondForwarderId).pause();
    run.runFor(FAULT_DURATION);
    assertLastHop(forwarderId);
    // It now delivers the requests that the client has long since resent.
    run.getProcess(secondForwarderId).resume();
    run.runFor(RETURN_DURATION);

    assertLastHop(secondForwarderId);
    test.finishWithinDelay(MAX_PAUSE_DELAY);
  }

  @SeededTest
  void killedSecondForwarderIsBypassedAtOnce(long seed) {
    startRun(seed);

    run.getBroker(secondForwarderId).crash();
    run.runFor(FAULT_DURATION);

    assertLastHop(forwarderId);
    run.getBroker(secondForwarderId).start();
    test.finishWithinDelay(MAX_HEALTHY_DELAY);
  }

  @SeededTest
  void slowSecondForwarderIsBypassedWithoutAResend(long seed) {
    startRun(seed);
    String host = Hosts.formatBrokerHost(secondForwarderId);

    test.delayBatches(
        frame -> frame.getSourceHost().equals(host),
        _ -> Duration.ofMillis(40),
        elapsed -> elapsed.toMillis() < 1500);

    assertLastHop(forwarderId);
    test.finishWithinDelay(MAX_PAUSE_DELAY);
    assertThat(test.producer.getRecords())
        .allMatch(record -> record.getSends().getLast().outcome() == SentRecord.Outcome.APPENDED);
  }

  @SeededTest
  void secondForwarderStaysWhenAllBrokersAreSlow(long seed) {
    startRun(seed);

    test.delayBatches(
        frame -> !frame.getSourceHost().equals(test.getClientHost()),
        elapsed -> elapsed.dividedBy(40),
        elapsed -> elapsed.toSeconds() < 8);

    assertLastHop(secondForwarderId);
    test.finishWithinDelay(Duration.ofMillis(1500));
  }

  @SeededTest
  void pausedFirstForwarderIsReplacedWithin500Milliseconds(long seed) {
    startRun(seed);

    run.getProcess(forwarderId).pause();
    run.runFor(FAULT_DURATION);
    run.getProcess(forwarderId).resume();

    assertThat(test.getFirstHopId(leaderId)).isNotIn(run.listRackMemberIds(forwarderId));
    assertThat(test.isDirect(leaderId)).isFalse();
    test.finishWithinDelay(MAX_PAUSE_DELAY);
  }

  @SeededTest
  void lossOfTheForwardersRackDelaysOtherLeadersByAtMost500Milliseconds(long seed) {
    startRun(seed);
    List<Integer> rackMemberIds = run.listRackMemberIds(forwarderId);

    rackMemberIds.forEach(id -> run.getBroker(id).losePower());
    run.runFor(FAULT_DURATION);

    assertThat(test.isDirect(leaderId)).isFalse();
    rackMemberIds.forEach(id -> run.getBroker(id).start());
    test.finishWithinDelay(MAX_PAUSE_DELAY);
  }

  @SeededTest
  void repeatedResetsOfAllHopsKeepTheOrder(long seed) {
    test = new ForwardedRun(new RunBuilder(seed), ForwardingMode.ONE_LINK);
    SplittableRandom random = new SplittableRandom(seed);
    List<ConnectionKind> kinds =
        List.of(ConnectionKind.CLIENT_FORWARDING, ConnectionKind.PEER_FORWARDING);

    for (int round = 0; round < 20; round++) {
      test.run
          .getNetwork()
          .resetConnections(
              connection -> kinds.contains(connection.hello().getKind()) && random.nextInt(4) == 0);
      test.run.runFor(Duration.ofMillis(random.nextInt(1, 200)));
    }

    test.finishWithinDelay(MAX_PAUSE_DELAY);
  }

  /** Brokers 3n to 3n + 2 form a set. Neither forwarder holds a replica of the leader's stream. */
  private void startRun(long seed) {
    test = new ForwardedRun(new RunBuilder(seed), ForwardingMode.ONE_LINK);
    run = test.run;
    forwarderId = test.getFirstHopId(0);
    secondForwarderId = ForwardedRun.getNextRackMemberId(forwarderId);
    leaderId = secondForwarderId / 3 * 3 + (secondForwarderId + 1) % 3;
    int nextSetId = ForwardedRun.getNextRackMemberId(secondForwarderId) / 3 * 3;
    String key = test.keys.get(leaderId);
    run.handOff(
        key, List.of(leaderId, nextSetId + (leaderId + 1) % 3, nextSetId + (leaderId + 2) % 3));
    test.producer.startTraffic(List.of(key), Duration.ofMillis(10));
    run.runFor(Duration.ofMillis(500));
    assertLastHop(secondForwarderId);
  }

  /** Checks which broker passes the next record to the leader. */
  private void assertLastHop(int brokerId) {
    SentRecord record = test.producer.send(test.keys.get(leaderId));
    Predicate<Frame> isLastHop = Frames.isTo(leaderId).and(Frames.produces(record));
    List<String> sourceHosts = new ArrayList<>();
    run.getNetwork()
        .addObserver(
            new FrameObserver() {
              @Override
              public void onSend(Frame frame) {
                if (!record.isAcknowledged() && isLastHop.test(frame)) {
                  sourceHosts.add(frame.getSourceHost());
                }
              }
            });
    run.waitUntil("the acknowledgement", record::isAcknowledged);
    assertThat(sourceHosts).containsExactly(Hosts.formatBrokerHost(brokerId));
    assertThat(test.getFirstHopId(leaderId)).isEqualTo(forwarderId);
  }

  private List<ConnectionInfo> listClientLinks() {
    return run.getNetwork().listConnections().stream()
        .filter(connection -> connection.hello().getKind() == ConnectionKind.CLIENT_FORWARDING)
        .toList();
  }
}
