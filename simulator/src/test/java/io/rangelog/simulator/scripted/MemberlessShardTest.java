package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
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
}
