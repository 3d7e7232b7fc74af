package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ClientConfig;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class BootstrapFailureTest {
  @SeededTest
  void producerWhoseOnlyBootstrapBrokerLeadsItsTopicFailsOver(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    List<Integer> replicaIds = run.selectReplicas(0);
    Keys.ALL.forEach(key -> run.handOff(key, replicaIds));
    int leaderId = replicaIds.getFirst();
    TestProducer producer =
        run.startProducer(
            run.createClient(
                config ->
                    ClientConfig.createBuilder(config.build().bootstrapAddresses().get(leaderId))),
            "producer");
    producer.sendAndWait(Keys.LOWER);
    run.runFor(Duration.ofSeconds(1));

    run.getBroker(leaderId).crash();
    producer.sendAndWait(Keys.LOWER);

    run.getBroker(leaderId).start();
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }
}
