package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.ClusterTimeouts;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No member of a shard can hold a ballot. */
class MemberlessShardTest {
  private final ScriptedRun run = new RunBuilder(1).setBrokerCount(12).start();
  private final List<Integer> memberIds = run.getShardMemberIds();

  @Test
  void healthNamesEveryFormerMember() {
    run.getModel().removeListeners();

    memberIds.forEach(brokerId -> run.getBroker(brokerId).wipeDisk());
    memberIds.forEach(brokerId -> run.getBroker(brokerId).start());
    run.runFor(Duration.ofSeconds(20));

    assertThat(run.listAwaitedBrokerIds()).containsAll(memberIds);
  }

  @Test
  void healthNamesStoppedMembersUntilTheyReturn() {
    memberIds.forEach(brokerId -> run.getBroker(brokerId).crash());
    run.runFor(Duration.ofSeconds(20));
    assertThat(run.listAwaitedBrokerIds()).containsAll(memberIds);

    memberIds.forEach(brokerId -> run.getBroker(brokerId).start());
    run.runFor(Duration.ofSeconds(10));
    assertThat(run.listAwaitedBrokerIds()).isEmpty();
  }

  @Test
  void restartedBrokersNameVotersThatStoppedBeforeFollowingANewPlacement() {
    List<Integer> otherIds =
        IntStream.range(0, run.getScenario().brokerCount())
            .filter(brokerId -> !memberIds.contains(brokerId))
            .boxed()
            .toList();
    FrameRules.Rule changes =
        run.getFrameRules().hold(frame -> !Frames.listMemberships(frame).isEmpty());
    run.getBroker(memberIds.getLast()).crash();
    run.runFor(
        Duration.ofNanos(ClusterTimeouts.createDefault().memberReplacementNanos()).minusSeconds(5));
    run.waitUntil("the shard's change of members", changes::hasMatched);

    IntStream.range(0, run.getScenario().brokerCount()).forEach(id -> run.getBroker(id).crash());
    changes.release();
    otherIds.forEach(brokerId -> run.getBroker(brokerId).start());
    run.runFor(Duration.ofSeconds(20));

    assertThat(run.listAwaitedBrokerIds()).containsExactlyInAnyOrderElementsOf(memberIds);
  }

  /** A restarted broker has no leader hint, and takes the voters from the placement. */
  @Test
  void restartedBrokersNameStoppedMembersAfterReplacementDelay() {
    List<Integer> otherIds =
        IntStream.range(0, run.getScenario().brokerCount())
            .filter(brokerId -> !memberIds.contains(brokerId))
            .boxed()
            .toList();
    memberIds.forEach(brokerId -> run.getBroker(brokerId).crash());
    run.runFor(
        Duration.ofNanos(ClusterTimeouts.createDefault().memberReplacementNanos()).plusSeconds(10));

    otherIds.forEach(brokerId -> run.getBroker(brokerId).crash());
    otherIds.forEach(brokerId -> run.getBroker(brokerId).start());
    run.runFor(Duration.ofSeconds(10));
    assertThat(run.listAwaitedBrokerIds()).containsExactlyInAnyOrderElementsOf(memberIds);

    // With a leader, the shard replaces the member that remains stopped.
    int stoppedId = memberIds.getFirst();
    memberIds.stream().skip(1).forEach(brokerId -> run.getBroker(brokerId).start());
    run.pollUntil(
        "the replacement of broker " + stoppedId,
        () -> !run.getShardMemberIds().contains(stoppedId));
    assertThat(run.listAwaitedBrokerIds()).isEmpty();
  }
}
