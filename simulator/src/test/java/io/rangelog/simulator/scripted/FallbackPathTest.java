package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FallbackPathTest {
  /** Three direct attempts and two useless forwarders take 875 ms each. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(5);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void producerTriesEachForwarderBeforeItRepeatsOne(long seed) {
    assertDelayThroughOnlyForwarder(seed, 4, MAX_DELAY);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void producerFindsTheOnlyUsefulForwarderAmongManyBrokers(long seed) {
    assertDelayThroughOnlyForwarder(seed, 30, Duration.ofSeconds(8));
  }

  private static void assertDelayThroughOnlyForwarder(
      long seed, int brokerCount, Duration maxDelay) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(brokerCount).start();
    List<Integer> replicaIds = run.selectReplicas(brokerCount - 1);
    run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    producer.sendAndWait(Keys.UPPER);

    // Only the coordinator, which is a follower, still reaches the leader.
    List<String> leaderHost = List.of(run.getBroker(replicaIds.getFirst()).getHost());
    run.getNetwork().partition(leaderHost, List.of(producer.getHost().getHost()));
    run.getNetwork()
        .partition(
            leaderHost,
            IntStream.range(0, brokerCount)
                .filter(id -> !replicaIds.subList(0, 2).contains(id))
                .mapToObj(id -> run.getBroker(id).getHost())
                .toList());
    producer.sendAndWait(Keys.UPPER);

    assertThat(producer.getMaxAcknowledgementDelay()).isLessThanOrEqualTo(maxDelay);
    run.getNetwork().heal();
    run.finish();
  }
}
