package io.rangelog.simulator.scripted;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Health;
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

/** Many consumers in the rack of broker 0 read a backlog that has left the tail cache. */
@Execution(ExecutionMode.CONCURRENT)
class LaggingConsumersTest {
  private static final int RECORD_COUNT = 1000;
  private static final int VALUE_BYTES = 4000;
  private static final long BACKLOG_BYTES = (long) RECORD_COUNT * VALUE_BYTES;

  /** Delivers 10 MB/s. */
  private static final CpuModel SLOW_CPU = new CpuModel(4, 0, 0, 0, 100, _ -> 0, _ -> 0);

  private final ScriptedRun run =
      new RunBuilder(1)
          .setBrokerCount(3)
          .setMaxReadBytes(32 << 10)
          .setChunkCacheBytes(BACKLOG_BYTES / 5)
          .start()
          .disableCompression();
  private final TestProducer producer = run.startProducer("producer");

  @Test
  void consumersShareTheirDiskReads() {
    sendBacklog();
    long startBytes = getDiskReadBytes();

    waitForBacklog(startConsumers(20));

    assertThat(getDiskReadBytes() - startBytes).isBetween(BACKLOG_BYTES / 2, BACKLOG_BYTES * 3 / 2);
    run.finish();
  }

  @Test
  void slicesShareTheirDiskReads() {
    sendBacklog();
    ClientHost host = createClient();
    Cursor start = resolveCursor(host, StartPosition.earliest());
    long startBytes = getDiskReadBytes();

    List<TestConsumer> workers =
        startTogether(
            start.split(64).stream().map(slice -> startConsumer(host, StartPosition.after(slice))));
    run.pollUntil(
        "the backlog",
        () ->
            workers.stream().mapToInt(worker -> worker.getRecords().size()).sum() == RECORD_COUNT);

    assertThat(workers.stream().flatMap(worker -> worker.getRecords().stream()))
        .doesNotHaveDuplicates();
    assertThat(getDiskReadBytes() - startBytes).isBetween(BACKLOG_BYTES / 2, BACKLOG_BYTES * 3 / 2);
  }

  @Test
  void consumersThatAreTooFarApartForTheCacheJoinEachOther() {
    ClientHost host = createClient();
    List<Cursor> cursors = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      cursors.add(resolveCursor(host, StartPosition.latest()));
      sendRecords(RECORD_COUNT / 20);
    }
    run.getProcess(0).getCpu().setModel(new CpuModel(4, 0, 0, 0, 5, _ -> 0, _ -> 0));
    long startBytes = getDiskReadBytes();

    waitForBacklog(
        startTogether(
            cursors.stream()
                .map(cursor -> startConsumer(createClient(), StartPosition.after(cursor)))));

    // With reads in the order of their arrival, the factor exceeds 20.
    assertThat((getDiskReadBytes() - startBytes) / (2.0 * BACKLOG_BYTES)).isLessThan(2.5);
  }

  @Test
  void backlogsDoNotDelayALiveConsumerOnTheSameSlowSocket() {
    ClientHost host = createClient();
    run.getNetwork().setIncomingBandwidth(host.getHost(), 12_500_000);
    TestConsumer liveConsumer = startConsumer(host, StartPosition.earliest());
    // Unlike the earliest position, a recent cursor gets no socket of its own.
    Cursor start = resolveCursor(host, StartPosition.latest());
    sendBacklog();
    run.pollUntil("the live consumer", () -> liveConsumer.getRecords().size() == RECORD_COUNT);

    List<TestConsumer> consumers =
        startTogether(
            Stream.generate(() -> startConsumer(host, StartPosition.after(start))).limit(15));
    List<SentRecord> liveRecords = sendLiveRecords();
    assertThat(consumers).allMatch(consumer -> consumer.getRecords().size() < RECORD_COUNT);
    waitForBacklog(consumers);

    assertThat(liveConsumer.getMaxDelay(liveRecords)).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void saturatedBrokerServesLiveConsumersFirstAndRedirectsLaggingOnes() {
    TestConsumer liveConsumer = run.startConsumer(0);
    sendBacklog();
    run.getProcess(0).getCpu().setModel(SLOW_CPU);

    List<TestConsumer> consumers = startConsumers(30);
    List<SentRecord> liveRecords = sendLiveRecords();
    run.pollUntil("the saturation", () -> getDelivery(0).isSaturated());
    run.runFor(Duration.ofSeconds(1));
    assertThat(listSaturatedBrokerIds()).containsExactly(0);
    assertThat(getDelivery(0).getStatistics().laggingSubscriptionCount()).isBetween(4L, 30L);
    waitForBacklog(consumers);

    assertThat(liveConsumer.getMaxDelay(liveRecords)).isLessThan(Duration.ofMillis(700));
    assertThat(getDelivery(1).getDeliveredBytes() + getDelivery(2).getDeliveredBytes())
        .isGreaterThan(4 * BACKLOG_BYTES);
    run.runFor(Duration.ofSeconds(5));
    assertThat(listSaturatedBrokerIds()).isEmpty();
    run.finish();
  }

  @Test
  void oneFastReplayIsNotRedirected() {
    sendBacklog();
    run.getProcess(0)
        .getCpu()
        .setModel(
            new CpuModel(
                4, 0, 0, 0, 0, _ -> 0, frame -> Frames.isDelivery().test(frame) ? 200_000_000 : 0));
    FrameRules.Rule redirects = run.getFrameRules().record(Frames.hasType(FrameType.REDIRECT));

    waitForBacklog(List.of(run.startConsumer(0)));

    assertThat(redirects.getMatches()).isEmpty();
  }

  private Cursor resolveCursor(ClientHost host, StartPosition start) {
    return run.await(host.getSession().client().resolveCursorAsync(run.getTopic().name(), start));
  }

  private void sendBacklog() {
    sendRecords(RECORD_COUNT);
  }

  private void sendRecords(int recordCount) {
    producer.setValueBytes(VALUE_BYTES);
    for (int index = 0; index < recordCount; index += 10) {
      IntStream.range(index, index + 10).forEach(key -> producer.send("key-" + key));
      producer.waitForSends();
    }
    producer.setValueBytes(100);
  }

  private List<SentRecord> sendLiveRecords() {
    producer.startTraffic(Keys.ALL, Duration.ofMillis(20));
    run.runFor(Duration.ofSeconds(1));
    producer.stopTraffic();
    return producer.getRecords().stream().skip(RECORD_COUNT).toList();
  }

  private List<TestConsumer> startConsumers(int count) {
    return startTogether(Stream.generate(() -> run.startConsumer(0)).limit(count));
  }

  private List<TestConsumer> startTogether(Stream<TestConsumer> lazyConsumers) {
    FrameRules.Rule credits = run.getFrameRules().hold(Frames.hasType(FrameType.CREDIT));
    List<TestConsumer> consumers = lazyConsumers.toList();
    credits.release();
    return consumers;
  }

  private TestConsumer startConsumer(ClientHost host, StartPosition start) {
    return new TestConsumer(run, host, start, ConsumerOptions.createDefault());
  }

  private ClientHost createClient() {
    return run.createClient(config -> config.setRack(run.getScenario().getRack(0)));
  }

  private void waitForBacklog(List<TestConsumer> consumers) {
    SentRecord lastRecord = producer.sendAndWait(Keys.LOWER);
    run.pollUntil(
        "the backlog",
        () -> consumers.stream().allMatch(consumer -> consumer.hasReceived(lastRecord)));
  }

  private List<Integer> listSaturatedBrokerIds() {
    return run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getAdvisoriesList().stream()
        .filter(advisory -> advisory.getKind() == Health.Finding.Kind.DELIVERY_SATURATED)
        .flatMap(advisory -> advisory.getMissingBrokerIdsList().stream())
        .toList();
  }

  private long getDiskReadBytes() {
    return IntStream.range(0, 3).mapToLong(id -> run.getBroker(id).getDisk().getReadBytes()).sum();
  }

  private DeliveryService getDelivery(int brokerId) {
    return requireNonNull(run.getBroker(brokerId).getRunningBroker()).broker().getDelivery();
  }
}
