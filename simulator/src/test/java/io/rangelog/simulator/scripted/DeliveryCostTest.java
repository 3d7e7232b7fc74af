package io.rangelog.simulator.scripted;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.broker.dataplane.delivery.DeliveryStatistics;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ForceOperations.Kind;
import io.rangelog.simulated.CpuModel;
import io.rangelog.simulator.history.ReadFilter;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the frames that consumers need. */
@Execution(ExecutionMode.CONCURRENT)
class DeliveryCostTest {
  @SeededTest
  void replayFollowsHandoffsBetweenTheSameStreamsWithoutRedirects(long seed) {
    ScriptedRun run =
        new RunBuilder(seed).setBrokerCount(3).setMaxReadBytes(2048).start().disableCompression();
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

  /**
   * Sixteen consumers share a socket, and a flush to 400 takes more than one task. In the last row,
   * several chunks are committed between two flushes.
   */
  @ParameterizedTest
  @CsvSource({"16, 60000, 4, 10, 1048576", "400, 500000, 1, 10, 1048576", "200, 600, 30, 1, 1024"})
  void largeFlushSendsNoLiveConsumerToTheChunkCache(
      int consumerCount, int valueBytes, int recordCount, int intervalMillis, int chunkBytes) {
    ScriptedRun run =
        new RunBuilder(1)
            .setBrokerCount(3)
            .setMaxReadBytes(chunkBytes)
            .start()
            .disableCompression();
    ClientHost host = run.createClient(config -> config.setRack(run.getScenario().getRack(0)));
    run.getNetwork().setIncomingBandwidth(host.getHost(), consumerCount * 2_000_000L);
    List<TestConsumer> consumers =
        Stream.generate(
                () ->
                    new TestConsumer(
                        run, host, StartPosition.earliest(), ConsumerOptions.createDefault()))
            .limit(consumerCount)
            .toList();
    TestProducer producer = run.startProducer("producer");
    DeliveryService delivery =
        requireNonNull(run.getBroker(0).getRunningBroker()).broker().getDelivery();
    waitForRecord(run, consumers, producer.sendAndWait(Keys.LOWER));
    // The consumers subscribe again when they move to the sockets of live sessions.
    run.runFor(Duration.ofSeconds(1));
    DeliveryStatistics before = delivery.getStatistics();

    producer.setValueBytes(valueBytes);
    for (int index = 0; index < recordCount; index++) {
      producer.send(Keys.LOWER);
      run.runFor(Duration.ofMillis(intervalMillis));
    }
    producer.waitForSends();
    waitForRecord(run, consumers, producer.getRecords().getLast());

    assertThat(delivery.getStatistics().cacheHitCount()).isEqualTo(before.cacheHitCount());
  }

  @Test
  void laggingConsumersWithFiltersShareTheirTurns() {
    ScriptedRun run =
        new RunBuilder(1)
            .setBrokerCount(3)
            .setMaxReadBytes(2048)
            .setChunkCacheBytes(64 << 20)
            .start()
            .disableCompression();
    ReadFilter filter = ReadFilter.ONE_VALUE;
    ConsumerOptions options = ConsumerOptions.createDefault().withFilter(filter.toHeaderFilter());
    TestProducer producer = run.startProducer("producer");
    producer.enableHeaders();
    producer.setValueBytes(1000);
    IntStream.range(0, 200).forEach(index -> producer.sendAndWait("key-" + index));
    List<SentRecord> expectedRecords =
        producer.getRecords().stream().filter(filter::matchesRecord).toList();
    ClientHost host = run.createClient(config -> config.setRack(run.getScenario().getRack(0)));
    FrameRules.Rule credits = run.getFrameRules().hold(Frames.hasType(FrameType.CREDIT));
    List<TestConsumer> consumers =
        Stream.generate(() -> new TestConsumer(run, host, StartPosition.earliest(), options))
            .limit(32)
            .toList();
    // The credits then arrive during the same pass of the broker's loop.
    run.getProcess(0).getCpu().setModel(new CpuModel(4, 2_000_000, 0, 0, 0, _ -> 0, _ -> 0));

    credits.release();
    run.pollUntil(
        "the backlog",
        () ->
            consumers.stream()
                .allMatch(each -> each.getRecords().size() >= expectedRecords.size()));

    assertThat(expectedRecords).hasSize(10);
    consumers.forEach(
        each -> assertThat(each.getRecords()).containsExactlyInAnyOrderElementsOf(expectedRecords));
    // With separate turns, each consumer looks each chunk up.
    DeliveryStatistics statistics =
        requireNonNull(run.getBroker(0).getRunningBroker()).broker().getDelivery().getStatistics();
    assertThat(statistics.cacheHitCount()).isLessThan(8 * statistics.cacheMissCount());
  }

  private static void waitForRecord(
      ScriptedRun run, List<TestConsumer> consumers, SentRecord record) {
    run.pollUntil(
        "the record", () -> consumers.stream().allMatch(each -> each.hasReceived(record)));
  }
}
