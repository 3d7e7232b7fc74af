package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.Health;
import io.rangelog.simulator.observation.Hosts;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader's commits are slow, but no failure detector objects to it. */
@Execution(ExecutionMode.CONCURRENT)
class CommitDelayHealthTest {
  @ParameterizedTest
  @CsvSource({"100, 1", "0, 200"})
  void healthNamesTheLeaderWhileItsCommitsAreSlow(int linkDelayMillis, int syncDelayMillis) {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).useDefaultStorage().start();
    int leaderId = run.getReplicaIds(Keys.UPPER).getFirst();
    String host = Hosts.formatBrokerHost(leaderId);
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).getDisk().setSyncDelayNanos(syncDelayMillis * 1_000_000L);
    }
    run.getNetwork().setExtraLatency(host, linkDelayMillis * 1_000_000L);
    TestProducer producer = run.startProducer("producer");

    producer.startTraffic(List.of(Keys.UPPER), Duration.ofMillis(10));
    run.runFor(Duration.ofSeconds(5));
    assertThat(listNamedBrokerIds(run)).isEmpty();
    run.runFor(Duration.ofSeconds(12));

    assertThat(listNamedBrokerIds(run)).containsExactly(leaderId);
    producer.stopTraffic();
    run.pollUntil("the health ok", () -> listNamedBrokerIds(run).isEmpty());
  }

  private static List<Integer> listNamedBrokerIds(ScriptedRun run) {
    Health health = run.await(run.getAdmin().getHealthWithoutAsync(List.of()));
    return health.getAdvisoriesList().stream()
        .flatMap(finding -> finding.getMissingBrokerIdsList().stream())
        .toList();
  }
}
