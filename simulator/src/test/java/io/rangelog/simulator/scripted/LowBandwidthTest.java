package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.simulator.observation.Hosts;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * All brokers have equal links, which are only slightly faster than a connection check requires.
 */
class LowBandwidthTest {
  private static final int BROKER_COUNT = 3;

  @Test
  void consumersThatSaturateLinksOfFiveMegabitsPerSecondImpairNoBroker() {
    ScriptedRun run =
        new RunBuilder(1)
            .setBrokerCount(BROKER_COUNT)
            .useDefaultStorage()
            .start()
            .disableCompression();
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(64 << 10);
    producer.sendBacklog(16);

    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      run.getNetwork().setBandwidth(Hosts.formatBrokerHost(brokerId), 640 << 10);
      for (int index = 0; index < 4; index++) {
        run.startConsumer(brokerId);
      }
    }

    for (int second = 0; second < 40; second++) {
      run.runFor(Duration.ofSeconds(1));
      assertThat(run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getFindingsList())
          .extracting(Finding::getKind)
          .doesNotContain(Finding.Kind.BROKER_IMPAIRED);
    }
  }
}
