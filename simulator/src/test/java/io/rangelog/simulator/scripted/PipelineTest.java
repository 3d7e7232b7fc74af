package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.history.History;
import io.rangelog.simulator.pipeline.Pipeline;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.workload.ClientHost;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** The pipeline of the random seeds, with far more faults of its workers than a seed has. */
class PipelineTest {
  private static final int FAULT_COUNT = 20;

  @SeededTest
  void outputsAreExactWhileWorkersCrashPauseAndLoseTheirHeartbeats(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 3);
    SplittableRandom random = new SplittableRandom(seed);
    List<ClientHost> hosts = List.of(cluster.createHost(), cluster.createHost());
    Pipeline pipeline = new Pipeline(random.split(), new History(), cluster.createHost(), hosts);
    pipeline.start();
    Set<String> mutedHosts = new HashSet<>();
    FrameRules.Rule commits =
        new FrameRules(cluster.getNetwork())
            .hold(
                frame ->
                    mutedHosts.contains(frame.getSourceHost())
                        && Frames.parseRequest(frame).getGroupRequest().getHeartbeat().hasOutbox());

    for (int index = 0; index < FAULT_COUNT; index++) {
      cluster.runForSeconds(random.nextInt(3, 10));
      ClientHost host = Draws.drawElement(random, hosts);
      mutedHosts.add(host.getHost());
      cluster.runForSeconds(random.nextInt(3));
      if (index % 2 == 0) {
        host.getProcess().crash();
        host.restart();
      } else {
        host.getProcess().pause();
        cluster.runForSeconds(6);
        host.getProcess().resume();
      }
      mutedHosts.clear();
      cluster.getNetwork().releaseHeldFrames();
    }

    commits.release();
    pipeline.stop();
    Map<String, Long> counts = new HashMap<>();
    pipeline.checkStages(
        /* mayLoseData= */ false, (name, count) -> counts.merge(name, count, Long::sum));
    assertThat(counts.get("pipeline inputs exact"))
        .isPositive()
        .isLessThan(counts.get("pipeline attempts"));
  }
}
