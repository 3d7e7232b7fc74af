package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** While fewer than three brokers run, a new stream lists one that is down. */
@Execution(ExecutionMode.CONCURRENT)
class DeadReplicaTest {
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(5);
  private static final Duration MAX_RECOVERY_DELAY = Duration.ofSeconds(3);

  /** Brokers 0 and 3 share a rack, so the destroyed broker 1 would give the better rack spread. */
  @SeededTest
  void newStreamListsTheBrokerThatFailedLast(long seed) {
    ScriptedRun run = createBuilder(seed).setBrokerCount(4).start();
    run.getBroker(1).destroy();
    run.runFor(REPAIR_DELAY.multipliedBy(4));
    run.getBroker(3).crash();
    run.runFor(MAX_RECOVERY_DELAY);

    run.forceOperation(ForceOperations.Kind.HANDOFF);

    assertThat(run.getReplicaIds(Keys.UPPER)).containsExactlyInAnyOrder(0, 2, 3);
    run.getBroker(3).start();
    run.finish();
  }

  @SeededTest
  void brokerThatWasLostBeforeTheStreamOpenedIsNotAwaited(long seed) {
    ScriptedRun run = createBuilder(seed).setBrokerCount(3).start();
    List<Integer> brokerIds = run.selectReplicas(0);
    run.getBroker(brokerIds.getLast()).destroy();
    run.runFor(REPAIR_DELAY.multipliedBy(2));
    run.forceOperation(ForceOperations.Kind.HANDOFF);
    StreamModel stream = run.getOwner(Keys.UPPER);

    assertThat(stream.getInitialBrokerIds()).contains(brokerIds.getLast());
    assertThat(stream.getIncarnation(brokerIds.getLast())).isEqualTo(OpenStream.NO_INCARNATION);
  }

  /**
   * A broker whose disk has just recovered still counts as lost, and reports each new stream as
   * fenced.
   */
  @SeededTest
  void lostBrokerThatStillRepliesDoesNotMakeRecoveriesLoop(long seed) {
    ScriptedRun run = createBuilder(seed).setBrokerCount(3).start();
    BrokerHost hung = run.getBroker(run.selectReplicas(0).getLast());
    run.startProducer("producer").startTraffic(Keys.ALL, Duration.ofMillis(100));
    hung.getDisk().setHung(true);
    run.runFor(REPAIR_DELAY.multipliedBy(2));
    run.forceOperation(ForceOperations.Kind.HANDOFF);
    int streamCount = run.getModel().getStreams().size();

    hung.getDisk().setHung(false);
    run.runFor(REPAIR_DELAY.multipliedBy(2));

    assertThat(run.getModel().getStreams()).hasSize(streamCount + 1);
    run.finish();
  }

  private static RunBuilder createBuilder(long seed) {
    return new RunBuilder(seed)
        .setRepairDelay(REPAIR_DELAY)
        .setMemberReplacementDelay(REPAIR_DELAY);
  }
}
