package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RackHealthTest {
  @SeededTest
  void healthAfterARackReturnsIsOkOnlyOnceAnyRackCanFail(long seed) {
    ScriptedRun run = repairStoppedRack(seed);
    assertThat(listFindings(run, List.of())).isEmpty();

    run.getBroker(2).start();
    run.pollUntil("the health ok", () -> isHealthOk(run));

    assertThat(listFindings(run, run.listRackMemberIds(0))).noneMatch(Findings::isUnavailable);
    assertThat(run.getReplicaIds(Keys.UPPER)).contains(2);
    assertThat(run.getShardMemberIds()).contains(2);
  }

  @Test
  void healthWhileARackIsDownIsOkOnlyIfAnotherRackCanFail() {
    ScriptedRun run = repairStoppedRack(1);

    boolean isHealthOk = isHealthOk(run);
    boolean dependsOnOneRack =
        listFindings(run, run.listRackMemberIds(0)).stream().anyMatch(Findings::isUnavailable);

    assertThat(isHealthOk && dependsOnOneRack)
        .as("health is ok, and one rack holds a majority")
        .isFalse();
  }

  @Test
  void missingRackIsReportedUntilItReturnsAndNoDecommissionHidesIt() {
    ScriptedRun run = repairStoppedRack(1);
    assertThat(run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getAdvisoriesList())
        .singleElement()
        .returns(Finding.Kind.RACK_DOWN, Finding::getKind)
        .returns(List.of(2), Finding::getMissingBrokerIdsList);

    assertThatThrownBy(() -> run.await(run.getAdmin().decommissionBrokerAsync(2, _ -> {})))
        .hasMessageContaining("INSUFFICIENT_REDUNDANCY");
    assertThat(isHealthOk(run)).isFalse();

    run.getBroker(2).start();
    run.pollUntil("the health ok", () -> isHealthOk(run));
  }

  private static boolean isHealthOk(ScriptedRun run) {
    Health health = run.await(run.getAdmin().getHealthWithoutAsync(List.of()));
    return health.getFindingsCount() == 0 && health.getAdvisoriesCount() == 0;
  }

  /** Stops the only broker of one rack, and waits until it is replaced. */
  private static ScriptedRun repairStoppedRack(long seed) {
    ScriptedRun run =
        new RunBuilder(seed)
            .setBrokerCount(4)
            .setRepairDelay(Duration.ofSeconds(5))
            .setMemberReplacementDelay(Duration.ofSeconds(5))
            .start();
    run.startProducer("producer").sendBacklog(2);
    run.getBroker(2).crash();
    run.runFor(Duration.ofSeconds(20));
    return run;
  }

  private static List<Finding> listFindings(ScriptedRun run, List<Integer> stoppedIds) {
    return run.await(run.getAdmin().getHealthWithoutAsync(stoppedIds)).getFindingsList();
  }
}
