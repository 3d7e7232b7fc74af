package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Linger;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.BrokerCosts;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.ProtocolStep;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An open-loop client sends over 10,000 records/s to two leaders among three brokers. */
@Execution(ExecutionMode.CONCURRENT)
class CommitCycleTest {
  private static final int BROKER_COUNT = 3;
  private static final int CYCLES_PER_SECOND = 200;
  private static final List<String> KEYS =
      IntStream.range(0, 100).mapToObj(index -> "key-" + index).toList();

  @Test
  void busyBrokerSyncsOncePerCycle() {
    ScriptedRun run = startRun(1, /* coreCount= */ 1);
    listProcesses(run).forEach(process -> process.setWallClockOffsetNanos(0));
    TestProducer producer = startLoad(run);
    int firstIndex = producer.getRecords().size();
    long syncCount = run.getBroker(0).getDisk().getSyncCount();

    assertThat(countBlocksPerSecond(run)).isLessThan(2 * CYCLES_PER_SECOND + 10);

    assertThat(run.getBroker(0).getDisk().getSyncCount() - syncCount)
        .isLessThan(CYCLES_PER_SECOND + 20);
    List<SentRecord> records =
        List.copyOf(producer.getRecords().subList(firstIndex, producer.getRecords().size()));
    run.finish();
    assertThat(
            records.stream().map(CommitCycleTest::getDelay).max(Duration::compareTo).orElseThrow())
        .isLessThan(Duration.ofMillis(12));
  }

  @Test
  void brokerWithSpareCoresKeepsShortIntervals() {
    ScriptedRun run = startRun(1, /* coreCount= */ 16);
    listProcesses(run).forEach(process -> process.getCpu().setSpeed(4));
    startLoad(run);

    assertThat(countBlocksPerSecond(run)).isGreaterThan(4 * CYCLES_PER_SECOND);
    run.finish();
  }

  @Test
  void synchronousProducerDoesNotWaitForTheCycle() {
    ScriptedRun run = startRun(1, /* coreCount= */ 1);
    TestProducer producer = run.startProducer("synchronous");
    producer.sendAndWait(Keys.UPPER);
    long idleNanos = measureSynchronousSends(run, producer);

    startLoad(run);

    assertThat(measureSynchronousSends(run, producer)).isLessThan(idleNanos * 3 / 2);
    run.finish();
  }

  @Test
  void closedLoopKeepsItsRateOnBusyBrokers() {
    ScriptedRun run = startRun(1, /* coreCount= */ 1);
    TestProducer producer = run.startProducer("window");
    measureWindowRate(run, producer, Duration.ofMillis(20));
    // The brokers need longer than this to recommend an interval.
    double initialRate = measureWindowRate(run, producer, Duration.ofMillis(80));

    double laterRate = measureWindowRate(run, producer, Duration.ofSeconds(3));

    assertThat(initialRate).isGreaterThan(10_000);
    assertThat(laterRate).isGreaterThan(0.9 * initialRate);
    run.finish();
  }

  @SeededTest
  void lingeringClientLosesNothingInHandoffAndPowerLoss(long seed) {
    ScriptedRun run = startRun(seed, /* coreCount= */ 1);
    TestProducer producer = startLoad(run);
    assertThat(countBlocksPerSecond(run)).isLessThan(3 * CYCLES_PER_SECOND);

    run.handOff(Keys.UPPER, List.of(2, 0, 1));
    IntStream.range(0, BROKER_COUNT).forEach(id -> run.getBroker(id).losePower());
    IntStream.range(0, BROKER_COUNT).forEach(id -> run.getBroker(id).start());

    assertThat(run.finish()).hasSameSizeAs(producer.getRecords());
  }

  @Test
  void duplicateAfterNewRecordsOfOneSectionIsDetected() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(BROKER_COUNT).start();
    TestProducer producer = run.startProducer("producer");
    List<SentRecord> records =
        KEYS.stream()
            .map(
                key -> run.getModel().getHistory().createRecord(run.getTopic(), "producer", key, 8))
            .toList();
    SentRecord stored = records.get(records.size() / 2);
    producer.resendAndWait(stored);

    records.forEach(producer::resend);

    assertThat(run.finish()).hasSameSizeAs(records);
    assertThat(stored.getSends().getLast().outcome()).isEqualTo(SentRecord.Outcome.DUPLICATE);
  }

  private static ScriptedRun startRun(long seed, int coreCount) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(BROKER_COUNT).useDefaultStorage().start();
    run.forceOperation(ForceOperations.Kind.SPLIT);
    run.handOff(Keys.LOWER, List.of(0, 1, 2));
    run.handOff(Keys.UPPER, List.of(1, 2, 0));
    for (SimulatedProcess process : listProcesses(run)) {
      process
          .getCpu()
          .setModel(BrokerCosts.createModel(coreCount, BrokerCosts.TUNNEL_WRITE_NANOS, 1));
    }
    return run;
  }

  private static List<SimulatedProcess> listProcesses(ScriptedRun run) {
    return IntStream.range(0, BROKER_COUNT).mapToObj(run::getProcess).toList();
  }

  /** Returns once the brokers have adapted to the load, and the client's trials last seconds. */
  private static TestProducer startLoad(ScriptedRun run) {
    TestProducer producer = run.startProducer("load");
    producer.startTraffic(KEYS, Duration.ofNanos(50_000));
    run.runFor(Duration.ofMillis(3500));
    // Such trials end at multiples of 1.28 s, and the next one starts 100 ms later.
    long wallClockNanos = SimulatedProcess.EPOCH_NANOS + run.getNowNanos();
    run.runFor(
        Duration.ofNanos(Linger.computeDelayNanos(wallClockNanos - 200_000_000, 1_280_000_000)));
    return producer;
  }

  private static int countBlocksPerSecond(ScriptedRun run) {
    int blockCount = run.getStepCount(ProtocolStep.RECORD_BLOCK);
    run.runFor(Duration.ofSeconds(1));
    return run.getStepCount(ProtocolStep.RECORD_BLOCK) - blockCount;
  }

  private static long measureSynchronousSends(ScriptedRun run, TestProducer producer) {
    long startNanos = run.getNowNanos();
    IntStream.range(0, 100).forEach(_ -> producer.sendAndWait(Keys.UPPER));
    return run.getNowNanos() - startNanos;
  }

  /** Keeps 128 sends in flight, and returns the records per second. */
  private static double measureWindowRate(
      ScriptedRun run, TestProducer producer, Duration duration) {
    List<SentRecord> records = producer.getRecords();
    int initialCount = records.size();
    long endNanos = run.getNowNanos() + duration.toNanos();
    while (run.getNowNanos() < endNanos) {
      if (records.size() >= 128) {
        run.waitUntil("a free slot", records.get(records.size() - 128)::isAcknowledged);
      }
      producer.send(KEYS.get(records.size() % KEYS.size()));
    }
    return (records.size() - initialCount) * 1e9 / duration.toNanos();
  }

  private static Duration getDelay(SentRecord record) {
    return Duration.ofNanos(record.getAcknowledgedNanos() - record.getFirstSendNanos());
  }
}
