package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every member of a shard returns with an empty disk. */
class MemberlessShardTest {
  @Test
  @ExpectedToFail(
      value = "journal/bug-memberless-shard-names-no-broker.md",
      withExceptions = AssertionError.class)
  void healthNamesEveryFormerMember() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(12).start();
    List<Integer> memberIds = run.getShardMemberIds();
    run.getModel().removeListeners();

    memberIds.forEach(brokerId -> run.getBroker(brokerId).wipeDisk());
    memberIds.forEach(brokerId -> run.getBroker(brokerId).start());
    run.runFor(Duration.ofSeconds(20));

    assertThat(run.listAwaitedBrokerIds()).containsAll(memberIds);
  }
}
