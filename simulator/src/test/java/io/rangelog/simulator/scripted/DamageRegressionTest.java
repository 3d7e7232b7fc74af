package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Defects that random runs with disk damage and topic deletion found. */
@Execution(ExecutionMode.CONCURRENT)
class DamageRegressionTest {
  @SeededTest
  void copyWithoutMetadataIsDeletedAfterItsStreamExpired(long seed) {
    ScriptedRun run =
        new RunBuilder(seed).setBrokerCount(3).setRetention(Duration.ofSeconds(60)).start();
    List<Integer> replicaIds = run.selectReplicas(0);
    BrokerHost damaged = run.getBroker(replicaIds.getLast());
    StreamModel stream = run.handOff(Keys.UPPER, replicaIds);
    run.startProducer("producer").sendBacklog(5);
    run.runFor(DiskFiles.CHECKPOINT_DELAY);
    damaged.crash();
    run.waitUntil("the expiry", stream::isRemoved);
    run.runFor(Duration.ofSeconds(5));

    damaged.getDisk().truncateFile(DiskFiles.findFile(damaged, "catalog-.*"), 1);
    run.getModel().recordDiskLoss(damaged.getBrokerId());
    damaged.start();

    assertThat(stream.getDurablePosition(damaged.getBrokerId())).isPositive();
    run.waitUntil("the deletion", () -> stream.getDurablePosition(damaged.getBrokerId()) == 0);
  }
}
