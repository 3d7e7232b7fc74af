package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulated.Frame;
import java.time.Duration;

class CompressionTest {
  @SeededTest
  void onlyTheConsumerThatAsksGetsCompressedDeliveries(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    FrameRules.Rule compressedFrames =
        run.getFrameRules().record(Frames.hasType(FrameType.COMPRESSED_DELIVERY));
    // With this little credit, the consumer stalls unless both sides count the same bytes.
    ConsumerOptions options = ConsumerOptions.createDefault().withPrefetchBytes(4096);
    TestConsumer plain = run.startConsumer(0, StartPosition.earliest(), options);
    TestConsumer compressing =
        run.startConsumer(0, StartPosition.earliest(), options.withCompression(true));
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(2000);
    producer.startTraffic(Keys.ALL, Duration.ofMillis(20));

    run.runFor(Duration.ofSeconds(1));
    run.forceOperation(ForceOperations.Kind.SPLIT);
    run.getBroker(0).losePower();
    run.runFor(Duration.ofSeconds(2));
    run.getBroker(0).start();
    run.finish();

    assertThat(compressing.getRecords()).containsExactlyInAnyOrderElementsOf(plain.getRecords());
    assertThat(compressedFrames.getMatches())
        .extracting(Frame::getDestinationHost)
        .containsOnly(compressing.getHostName());
  }
}
