package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.simulated.Frame;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers that answer heartbeats, but cannot serve clients. */
class ImpairedBrokerTest {
  private static final int LARGE_VALUE_BYTES = 8000;
  private static final Duration MAX_DELAY = Duration.ofSeconds(25);

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void leaderThatLosesLargeFramesGivesUpItsKeysUntilItRecovers(int brokerCount) {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(brokerCount).start();
    int leaderId = selectLeader(run);
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(LARGE_VALUE_BYTES);

    FrameRules.Rule fault =
        run.getFrameRules().hold(Frames.isTo(leaderId).and(ImpairedBrokerTest::isLarge));
    producer.sendAndWait(Keys.UPPER);

    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(MAX_DELAY);
    assertThat(listImpairedBrokerIds(run)).containsExactly(leaderId);
    fault.release();
    run.pollUntil("no broker is impaired", () -> listImpairedBrokerIds(run).isEmpty());
    assertThat(run.finish()).containsExactlyElementsOf(producer.getRecords());
  }

  @Test
  void leaderThatAcceptsNoNewConnectionGivesUpItsKeys() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
    int leaderId = selectLeader(run);
    long lastConnectionId =
        run.getNetwork().listConnections().stream().mapToLong(c -> c.id()).max().orElseThrow();

    run.getFrameRules()
        .hold(Frames.isTo(leaderId).and(frame -> frame.connection().id() > lastConnectionId));
    TestProducer producer = run.startProducer("producer");
    producer.sendAndWait(Keys.UPPER);

    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(MAX_DELAY);
    assertThat(listImpairedBrokerIds(run)).containsExactly(leaderId);
  }

  @Test
  void faultOfAllBrokersIsReportedAndDrainsNone() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();

    run.getFrameRules().hold(ImpairedBrokerTest::isLarge);
    run.runFor(MAX_DELAY);

    assertThat(listImpairedBrokerIds(run)).containsExactly(0, 1, 2);
    int leaderId = (run.getReplicaIds(Keys.UPPER).getFirst() + 1) % 3;
    run.handOff(Keys.UPPER, List.of(leaderId, (leaderId + 1) % 3, (leaderId + 2) % 3));
    run.runFor(Duration.ofSeconds(10));
    assertThat(run.getReplicaIds(Keys.UPPER).getFirst()).isEqualTo(leaderId);
  }

  @Test
  void faultOfOneSenderImpairsNoOtherBroker() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
    int senderId = (selectLeader(run) + 1) % 3;

    run.getFrameRules().hold(Frames.isFrom(senderId).and(ImpairedBrokerTest::isLarge));
    run.runFor(MAX_DELAY);

    assertThat(listImpairedBrokerIds(run)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0,1", "0,2", "0,1,2", "1,3,5"})
  void brokersThatFailInBothDirectionsImpairNoOtherBroker(String faultyIdList) {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(7).start();
    List<Integer> faultyIds = Stream.of(faultyIdList.split(",")).map(Integer::valueOf).toList();

    for (int brokerId : faultyIds) {
      run.getFrameRules()
          .hold(Frames.isTo(brokerId).or(Frames.isFrom(brokerId)).and(ImpairedBrokerTest::isLarge));
    }
    run.runFor(MAX_DELAY.multipliedBy(2));

    assertThat(listImpairedBrokerIds(run)).isEqualTo(faultyIds);
    assertThat(run.await(run.getAdmin().getClusterStatusAsync()).getBrokersList())
        .allMatch(
            broker ->
                broker.getImpaired() == faultyIds.contains(broker.getEndpoint().getBrokerId()));
  }

  @Test
  void healthyCheckerWithoutAPassStillCounts() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();

    run.getFrameRules().hold(Frames.isTo(0).or(Frames.isTo(1)).and(ImpairedBrokerTest::isLarge));
    run.runFor(MAX_DELAY);

    assertThat(listImpairedBrokerIds(run)).containsExactly(0, 1);
  }

  @ParameterizedTest
  @CsvSource({"6, 1", "9, 1", "6, 2", "9, 3"})
  void minorityThatPassesItsOwnChecksImpairsNoOtherBroker(int brokerCount, int idStride) {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(brokerCount).start();
    List<Integer> faultyIds =
        IntStream.range(0, brokerCount / 3).mapToObj(index -> index * idStride).toList();

    for (int faultyId : faultyIds) {
      for (int otherId :
          IntStream.range(0, brokerCount).filter(id -> !faultyIds.contains(id)).toArray()) {
        run.getFrameRules()
            .hold(
                Frames.isFrom(faultyId)
                    .and(Frames.isTo(otherId))
                    .or(Frames.isFrom(otherId).and(Frames.isTo(faultyId)))
                    .and(ImpairedBrokerTest::isLarge));
      }
    }
    run.runFor(MAX_DELAY.multipliedBy(3));

    assertThat(listImpairedBrokerIds(run)).isEqualTo(faultyIds);
  }

  @Test
  void stopMustNotRelyOnAnImpairedBroker() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
    run.getFrameRules().hold(Frames.isTo(1).and(ImpairedBrokerTest::isLarge));
    run.runFor(MAX_DELAY);

    assertThat(run.await(run.getAdmin().getHealthWithoutAsync(List.of(1))).getFindingsList())
        .noneMatch(Findings::isUnavailable);
    assertThat(run.await(run.getAdmin().getHealthWithoutAsync(List.of(2))).getFindingsList())
        .anyMatch(Findings::isUnavailable);
  }

  private static int selectLeader(ScriptedRun run) {
    List<Integer> replicaIds = run.selectReplicas(1);
    run.handOff(Keys.UPPER, replicaIds);
    return replicaIds.getFirst();
  }

  private static boolean isLarge(Frame frame) {
    return frame.payload().length >= LARGE_VALUE_BYTES;
  }

  private static List<Integer> listImpairedBrokerIds(ScriptedRun run) {
    return run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getFindingsList().stream()
        .filter(finding -> finding.getKind() == Finding.Kind.BROKER_IMPAIRED)
        .flatMap(finding -> finding.getMissingBrokerIdsList().stream())
        .toList();
  }
}
