package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.ProtocolStep;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A recovery that depends on a restarted replica waits for the third one. */
@Execution(ExecutionMode.CONCURRENT)
class ThirdReplicaWaitTest {
  private static final Duration WAIT_DURATION = Duration.ofSeconds(20);

  @SeededTest
  void coordinatorOnANewProcessNeitherRestartsNorShortensTheWait(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    int coordinatorId = run.getCoordinatorId();
    List<Integer> replicaIds = run.selectReplicas(1);
    run.handOff(Keys.UPPER, replicaIds);
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(5);

    // The recovery gets no reply until one follower has restarted and the leader has failed.
    FrameRules.Rule fences =
        run.getFrameRules().hold(Frames.hasCommand(command -> command.hasFence()));
    run.getBroker(replicaIds.getLast()).crash();
    run.getBroker(replicaIds.getLast()).start();
    run.waitUntil("a fence", fences::hasMatched);
    run.getBroker(replicaIds.getFirst()).crash();
    long failureNanos = run.getNowNanos();
    fences.release();
    SentRecord record = producer.send(Keys.UPPER);

    // On an empty disk the broker needs no witness, and it is still the preferred coordinator.
    run.runFor(Duration.ofSeconds(5));
    run.getBroker(coordinatorId).wipeDisk();
    run.getBroker(coordinatorId).start();
    int startCount = run.getStepCount(ProtocolStep.COORDINATOR_START);
    run.waitUntil(
        "a coordinator on the new process",
        () ->
            run.getStepCount(ProtocolStep.COORDINATOR_START) > startCount
                && run.getCoordinatorId() == coordinatorId);
    assertThat(record.isAcknowledged()).isFalse();
    run.waitUntil("the acknowledgement", record::isAcknowledged);

    assertThat(Duration.ofNanos(record.getAcknowledgedNanos() - failureNanos))
        .isBetween(WAIT_DURATION, WAIT_DURATION.plusSeconds(2));
    run.getBroker(replicaIds.getFirst()).start();
    run.finish();
  }
}
