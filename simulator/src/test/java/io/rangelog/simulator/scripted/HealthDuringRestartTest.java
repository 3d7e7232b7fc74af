package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.Health.Finding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Each of three brokers restarts after a graceful stop, so all keys stay available. */
class HealthDuringRestartTest {
  private static final int BROKER_COUNT = 3;
  private static final int TOPIC_COUNT = 60;

  @SeededTest
  void healthNamesNothingAsUnavailable(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(BROKER_COUNT).start();
    IntStream.range(0, TOPIC_COUNT)
        .forEach(
            index ->
                run.await(
                    run.getAdmin()
                        .createTopicAsync(
                            "topic" + index,
                            1,
                            run.getScenario().topics().getFirst().createSettings())));
    run.runFor(Duration.ofSeconds(2));
    List<Finding> findings = new ArrayList<>();

    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      run.getBroker(brokerId).stopGracefully();
      collectFindings(run, findings);
      assertThat(run.getBroker(brokerId).getProcess()).isNull();
      run.getBroker(brokerId).start();
      collectFindings(run, findings);
    }

    assertThat(findings).isEmpty();
  }

  private static void collectFindings(ScriptedRun run, List<Finding> findings) {
    long endNanos = run.getNowNanos() + Duration.ofSeconds(12).toNanos();
    while (run.getNowNanos() < endNanos) {
      run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getFindingsList().stream()
          .filter(Findings::isUnavailable)
          .forEach(findings::add);
      run.runFor(Duration.ofMillis(50));
    }
  }
}
