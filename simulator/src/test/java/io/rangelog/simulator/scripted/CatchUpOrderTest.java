package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.simulated.CpuModel;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The order in which broker 0 serves a backlog that fits into its chunk cache. */
@Execution(ExecutionMode.CONCURRENT)
class CatchUpOrderTest {
  private static final int RECORD_COUNT = 1000;

  /** Delivers 200 MB/s. */
  private static final CpuModel SLOW_CPU = new CpuModel(4, 0, 0, 0, 5, _ -> 0, _ -> 0);

  private final ScriptedRun run =
      new RunBuilder(1)
          .setBrokerCount(3)
          .useDefaultStorage()
          .setMaxReadBytes(32 << 10)
          .setChunkCacheBytes(64 << 20)
          .start()
          .disableCompression();
  private final TestProducer producer = run.startProducer("producer");

  @Test
  void liveConsumerKeepsItsPriorityThroughABurstOfManyChunks() {
    TestConsumer liveConsumer = run.startConsumer(0);
    Cursor start = sendBacklog();
    List<TestConsumer> consumers = startConsumers(Stream.generate(() -> start).limit(200));
    run.runFor(Duration.ofSeconds(1));

    producer.startTraffic(Keys.ALL, Duration.ofNanos(10_000));
    run.runFor(Duration.ofMillis(10));
    producer.stopTraffic();
    List<SentRecord> burst = producer.getRecords().stream().skip(RECORD_COUNT + 1).toList();
    run.pollUntil("the burst", () -> burst.stream().allMatch(liveConsumer::hasReceived));

    assertThat(liveConsumer.getMaxDelay(burst)).isLessThan(Duration.ofMillis(250));
    assertThat(consumers).allMatch(consumer -> consumer.getRecords().size() < RECORD_COUNT);
  }

  @Test
  void consumerOfAllKeysAdvancesAsFastAsNarrowSlices() {
    Cursor start = sendBacklog();
    Stream<Cursor> slices = Stream.generate(() -> start.split(8)).limit(40).flatMap(List::stream);

    List<TestConsumer> consumers = startConsumers(Stream.concat(slices, Stream.of(start)));
    List<TestConsumer> workers = consumers.subList(0, 320);
    run.pollUntil(
        "nine tenths of the workers' backlog",
        () ->
            workers.stream().mapToInt(worker -> worker.getRecords().size()).sum()
                >= 36 * RECORD_COUNT);

    assertThat(consumers.getLast().getRecords().size()).isGreaterThan(RECORD_COUNT / 2);
  }

  @Test
  void intervalsOfOneConsumerAtDifferentPositionsMerge() {
    int sliceCount = 16;
    List<Cursor> slices = new ArrayList<>();
    for (int index = 0; index < sliceCount; index++) {
      slices.add(resolveCursor(StartPosition.latest()).split(sliceCount).get(index));
      sendRecords(20);
    }
    sendBacklog();
    List<SentRecord> backlog = producer.getRecords().stream().skip(sliceCount * 20L).toList();
    FrameRules.Rule frames = run.getFrameRules().record(Frames.isDelivery());

    Cursor start = slices.stream().reduce(Cursor::merge).orElseThrow();
    List<TestConsumer> consumers = startConsumers(Stream.generate(() -> start).limit(50));
    run.pollUntil(
        "the backlog",
        () ->
            consumers.stream()
                .allMatch(consumer -> backlog.reversed().stream().allMatch(consumer::hasReceived)));

    // The backlog has about 130 chunks. Sixteen separate subscriptions take over 900 frames.
    assertThat(frames.getMatches().size() / consumers.size()).isLessThan(400);
    assertThat(consumers.getFirst().getRecords()).doesNotHaveDuplicates();
  }

  private void sendRecords(int recordCount) {
    producer.setValueBytes(4000);
    for (int index = 0; index < recordCount; index += 10) {
      IntStream.range(index, index + 10).forEach(key -> producer.send("key-" + key));
      producer.waitForSends();
    }
  }

  /** Returns the cursor before the backlog, which is then cached and 3 s behind the tail. */
  private Cursor sendBacklog() {
    sendRecords(RECORD_COUNT);
    run.runFor(Duration.ofSeconds(3));
    SentRecord lastRecord = producer.sendAndWait(Keys.LOWER);
    TestConsumer firstReader = run.startConsumer(0);
    run.pollUntil("the first reader", () -> firstReader.hasReceived(lastRecord));
    run.getProcess(0).getCpu().setModel(SLOW_CPU);
    return resolveCursor(StartPosition.earliest());
  }

  private Cursor resolveCursor(StartPosition start) {
    return run.await(
        createClient().getSession().client().resolveCursorAsync(run.getTopic().name(), start));
  }

  private List<TestConsumer> startConsumers(Stream<Cursor> cursors) {
    FrameRules.Rule credits = run.getFrameRules().hold(Frames.hasType(FrameType.CREDIT));
    List<TestConsumer> consumers =
        cursors
            .map(StartPosition::after)
            .map(
                start ->
                    new TestConsumer(run, createClient(), start, ConsumerOptions.createDefault()))
            .toList();
    credits.release();
    return consumers;
  }

  private ClientHost createClient() {
    return run.createClient(config -> config.setRack(run.getScenario().getRack(0)));
  }
}
