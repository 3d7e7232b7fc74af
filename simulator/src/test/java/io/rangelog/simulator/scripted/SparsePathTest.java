package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** A producer whose leader is healthy, but reachable through few other brokers. */
class SparsePathTest {
  private static final int BROKER_COUNT = 6;

  @SeededTest
  void producerReachesALeaderThatIsTwoHopsAway(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(BROKER_COUNT).start();
    // The coordinator is a follower, so it hears the leader and starts no recovery.
    List<Integer> replicaIds = run.selectReplicas(BROKER_COUNT - 1);
    run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    producer.sendAndWait(Keys.UPPER);

    List<Integer> otherIds =
        IntStream.range(0, BROKER_COUNT).boxed().filter(id -> !replicaIds.contains(id)).toList();
    run.getNetwork().partition(listHosts(run, replicaIds), List.of(producer.getHost().getHost()));
    run.getNetwork().partition(listHosts(run, replicaIds.subList(0, 1)), listHosts(run, otherIds));
    producer.send(Keys.UPPER);
    run.runFor(Duration.ofSeconds(30));

    assertThat(producer.getRecords()).allMatch(record -> record.isAcknowledged());
  }

  private static List<String> listHosts(ScriptedRun run, List<Integer> brokerIds) {
    return brokerIds.stream().map(id -> run.getBroker(id).getHost()).toList();
  }
}
