package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ForceOperations.Kind;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Counts the frames that consumers need. */
@Execution(ExecutionMode.CONCURRENT)
class DeliveryCostTest {
  @SeededTest
  void replayFollowsHandoffsBetweenTheSameStreamsWithoutRedirects(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).setMaxReadBytes(2048).start();
    run.await(run.getAdmin().forceOperationsAsync(run.getTopic().name(), Kind.SPLIT, 15));
    TestProducer producer = run.startProducer("producer");
    producer.startTraffic(
        IntStream.range(0, 100).mapToObj(index -> "key-" + index).toList(), Duration.ofMillis(10));
    run.await(run.getAdmin().forceOperationsAsync(run.getTopic().name(), Kind.HANDOFF, 300));
    producer.stopTraffic();
    FrameRules.Rule redirects = run.getFrameRules().record(Frames.hasType(FrameType.REDIRECT));

    TestConsumer consumer = run.startConsumer(0);
    run.pollUntil("the replay", () -> consumer.getRecords().size() == producer.getRecords().size());

    assertThat(redirects.getMatches().size()).isLessThan(40);
    run.finish();
  }
}
