package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.simulator.cluster.BrokerHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A disk hangs while its broker receives more records than it may buffer. */
class HungDiskTest {
  private static final int VALUE_BYTES = 500_000;

  @Test
  void producerLeavesABrokerThatIsOverItsMemoryLimit() {
    ScriptedRun run = new RunBuilder(1).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    run.handOff(Keys.UPPER, replicaIds);
    BrokerHost hung = run.getBroker(replicaIds.getFirst());
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(VALUE_BYTES);
    long limitBytes = DataPlaneConfig.createDefault().maxBufferedBytes();

    hung.getDisk().setHung(true);
    for (long sentBytes = 0; sentBytes < limitBytes + 4 * VALUE_BYTES; sentBytes += VALUE_BYTES) {
      producer.sendAndWait(Keys.UPPER);
    }

    assertThat(run.getReplicaIds(Keys.UPPER).getFirst()).isNotEqualTo(hung.getBrokerId());
    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(Duration.ofSeconds(5));
  }
}
