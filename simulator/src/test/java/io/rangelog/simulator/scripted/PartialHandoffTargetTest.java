package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A forced handoff names fewer brokers than a stream has replicas. */
class PartialHandoffTargetTest {
  @Test
  void twoTargetsOfDifferentRacksDoNotDelayTheSpreadOverAReturningRack() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(5).start();
    run.await(run.startHandoff(Keys.UPPER, List.of(0, 1)));
    run.waitForOperations();
    run.getBroker(2).crash();
    run.pollUntil("a set without broker 2", () -> !run.getReplicaIds(Keys.UPPER).contains(2));
    run.runFor(Duration.ofSeconds(5));

    run.getBroker(2).start();
    run.runFor(Duration.ofSeconds(30));

    assertThat(run.getReplicaIds(Keys.UPPER)).containsExactly(0, 1, 2);
  }

  @Test
  void twoTargetsOfOneRackKeepTheRangeForFiveMinutes() {
    ScriptedRun run = new RunBuilder(1).start();
    List<Integer> targetIds = run.listRackMemberIds(0);

    run.await(run.startHandoff(Keys.UPPER, targetIds));
    run.runFor(Duration.ofSeconds(290));
    assertThat(run.getReplicaIds(Keys.UPPER)).containsAll(targetIds);

    run.waitUntil(
        "a set in three racks", () -> !run.getReplicaIds(Keys.UPPER).containsAll(targetIds));
  }
}
