package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.TopicState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A handoff copies producer state before its end marker, so records never wait for a table. */
@Execution(ExecutionMode.CONCURRENT)
class ProducerStateCopyTest {
  private static final Duration COPY_DURATION = Duration.ofSeconds(3);
  private static final Duration MAX_ACKNOWLEDGEMENT_DELAY = Duration.ofMillis(100);

  @SeededTest
  void handoffToAReplicaWithoutProducerStateEndsOnlyAfterTheCopy(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    List<Integer> replicaIds = run.selectReplicas(0);
    int wipedId = replicaIds.getLast();
    long streamId = run.handOff(Keys.UPPER, replicaIds).getStreamId();
    run.startProducer("earlier").sendBacklog(5);
    FrameRules.Rule transfers =
        run.getFrameRules()
            .hold(Frames.hasType(FrameType.TRANSFER_RESPONSE).and(Frames.isTo(wipedId)));
    run.getBroker(wipedId).wipeDisk();
    run.getBroker(wipedId).start();
    run.pollUntil(
        "a stream on the new disk", () -> run.getOwner(Keys.UPPER).getStreamId() != streamId);
    run.waitForOperations();

    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(Keys.ALL, Duration.ofMillis(20));
    CompletableFuture<TopicState> handoff = run.startHandoff(Keys.UPPER, replicaIds.reversed());
    run.runFor(COPY_DURATION);
    transfers.release();
    run.await(handoff);

    run.finish();
    assertThat(run.getReplicaIds(Keys.UPPER)).startsWith(wipedId);
    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(MAX_ACKNOWLEDGEMENT_DELAY);
  }
}
