package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;

class CompressionTest {
  @SeededTest
  void eachConsumerGetsOnlyTheCodecThatItAccepts(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    FrameRules.Rule lz4Frames = recordFrames(run, FrameType.COMPRESSED_DELIVERY);
    FrameRules.Rule zstdFrames = recordFrames(run, FrameType.DELIVERY_BATCH);
    // With this little credit, the consumer stalls unless both sides count the same bytes.
    ConsumerOptions options = ConsumerOptions.createDefault().withPrefetchBytes(4096);
    TestConsumer plain =
        run.startConsumer(0, StartPosition.earliest(), options.withCompression(false));
    TestConsumer current = run.startConsumer(0, StartPosition.earliest(), options);
    TestConsumer previous = startPreviousReleaseConsumer(run, options);
    startTraffic(run);

    run.runFor(Duration.ofSeconds(1));
    run.forceOperation(ForceOperations.Kind.SPLIT);
    run.getBroker(0).losePower();
    run.runFor(Duration.ofSeconds(2));
    run.getBroker(0).start();
    // The final read has a consumer of its own.
    zstdFrames.release();
    run.finish();

    assertThat(current.getRecords()).containsExactlyInAnyOrderElementsOf(plain.getRecords());
    assertThat(previous.getRecords()).containsExactlyInAnyOrderElementsOf(plain.getRecords());
    assertThat(zstdFrames.getMatches())
        .extracting(Frame::getDestinationHost)
        .containsOnly(current.getHostName());
    assertThat(lz4Frames.getMatches())
        .extracting(Frame::getDestinationHost)
        .containsOnly(previous.getHostName());
  }

  @SeededTest
  void oneFrameCarriesSeveralStreamsOfASession(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    run.forceOperation(ForceOperations.Kind.SPLIT);
    run.handOff(Keys.LOWER, List.of(0, 1, 2));
    run.handOff(Keys.UPPER, List.of(1, 2, 0));
    // That many sockets make the broker pause between its flushes.
    for (int index = 0; index < 30; index++) {
      run.startConsumer(0);
    }
    FrameRules.Rule batches = recordFrames(run, FrameType.DELIVERY_BATCH);
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(600);
    producer.enableCompressibleValues();

    producer.startTraffic(Keys.ALL, Duration.ofMillis(1));
    run.runFor(Duration.ofMillis(200));
    run.finish();

    assertThat(batches.getMatches())
        .anyMatch(
            frame ->
                Delivery.readFrame(frame.type(), frame.payload()).stream()
                        .map(Delivery::getIntervals)
                        .distinct()
                        .count()
                    == 2);
  }

  @SeededTest
  void liveAndReplayingConsumersGetTheStoredPages(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    TestConsumer live = run.startConsumer(0);
    FrameRules.Rule batches = recordFrames(run, FrameType.DELIVERY_BATCH);
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(20_000);
    producer.enableCompressibleValues();
    producer.startTraffic(Keys.ALL, Duration.ofMillis(20));
    run.runFor(Duration.ofMillis(500));

    TestConsumer replaying = run.startConsumer(0);
    run.finish();

    assertThat(replaying.getRecords()).containsExactlyInAnyOrderElementsOf(live.getRecords());
    assertThat(batches.getMatches())
        .filteredOn(CompressionTest::hasSeveralZstdFrames)
        .extracting(Frame::getDestinationHost)
        .contains(live.getHostName(), replaying.getHostName());
  }

  @SeededTest
  void topicSettingReachesRunningConsumers(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    run.startConsumers();
    startPreviousReleaseConsumer(run, ConsumerOptions.createDefault());
    startTraffic(run);
    assertThat(sampleFrameTypes(run))
        .contains(FrameType.DELIVERY_BATCH, FrameType.COMPRESSED_DELIVERY);

    setCompression(run, TopicSettings.Compression.NONE);
    assertThat(sampleFrameTypes(run)).containsOnly(FrameType.DELIVERY);

    setCompression(run, TopicSettings.Compression.ZSTD);
    assertThat(sampleFrameTypes(run))
        .contains(FrameType.DELIVERY_BATCH, FrameType.COMPRESSED_DELIVERY);
    run.finish();
  }

  private static boolean hasSeveralZstdFrames(Frame frame) {
    return HexFormat.of().formatHex(frame.payload()).split("28b52ffd", -1).length > 2;
  }

  private static void setCompression(ScriptedRun run, TopicSettings.Compression compression) {
    TopicSettings settings = TopicSettings.newBuilder().setCompression(compression).build();
    run.await(run.getAdmin().alterTopicAsync(run.getTopic().name(), settings));
    run.runFor(Duration.ofSeconds(6));
  }

  private static List<FrameType> sampleFrameTypes(ScriptedRun run) {
    FrameRules.Rule deliveries = run.getFrameRules().record(Frames.isDelivery());
    run.runFor(Duration.ofSeconds(1));
    deliveries.release();
    return deliveries.getMatches().stream().map(Frame::type).toList();
  }

  private static void startTraffic(ScriptedRun run) {
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(2000);
    producer.enableCompressibleValues();
    producer.startTraffic(Keys.ALL, Duration.ofMillis(20));
  }

  private static TestConsumer startPreviousReleaseConsumer(
      ScriptedRun run, ConsumerOptions options) {
    ClientHost host = run.createClient(UnaryOperator.identity());
    host.setMaxWireVersion(WireVersion.V0_4);
    return new TestConsumer(run, host, StartPosition.earliest(), options);
  }

  private static FrameRules.Rule recordFrames(ScriptedRun run, FrameType type) {
    return run.getFrameRules().record(Frames.hasType(type));
  }
}
