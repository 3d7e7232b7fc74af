package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A forced handoff names fewer brokers than a stream has replicas. */
class PartialHandoffTargetTest {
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
