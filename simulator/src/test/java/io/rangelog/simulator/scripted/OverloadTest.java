package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Producer;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.cluster.BrokerCosts;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.ProtocolStep;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.ClientSession;
import io.rangelog.simulator.workload.WorkloadSender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One topic, which all three brokers lead, offers a multiple of their capacity. */
@Execution(ExecutionMode.CONCURRENT)
class OverloadTest {
  private static final List<Integer> BROKER_IDS = List.of(0, 1, 2);
  private static final int OVERLOAD_RECORD_COUNT = 8_000;
  private static final int VALUE_BYTES = 2_000;
  private static final long DISK_BYTES_PER_SECOND = 8 << 20;

  @ParameterizedTest
  @CsvSource({"1,3,false", "2,10,false", "3,3,true"})
  void saturatedDisksDelayOnlyTheBusyTopic(long seed, int loadFactor, boolean sharesClient) {
    ScriptedRun run = startRun(seed);
    BROKER_IDS.forEach(
        id -> run.getBroker(id).getDisk().setWriteBytesPerSecond(DISK_BYTES_PER_SECOND));

    // A record takes about 2,100 bytes with its headers and padding.
    assertIsolation(run, (int) DISK_BYTES_PER_SECOND / 2_100, loadFactor, sharesClient);
  }

  @ParameterizedTest
  @CsvSource({"1,3,false", "2,10,false", "3,3,true"})
  void saturatedCoresDelayOnlyTheBusyTopic(long seed, int loadFactor, boolean sharesClient) {
    ScriptedRun run = startRun(seed);
    for (int brokerId : BROKER_IDS) {
      run.getProcess(brokerId)
          .getCpu()
          .setModel(BrokerCosts.createModel(1, BrokerCosts.LOOPBACK_WRITE_NANOS, 25));
    }

    // A record costs 20 us on its leader, 2.5 us on each follower, and 2.5 us in socket calls.
    assertIsolation(run, 109_000, loadFactor, sharesClient);
  }

  @SeededTest
  void burstOnAnInterpretedLeaderDoesNotSilenceItsHeartbeats(long seed) {
    ScriptedRun run = startRun(seed);
    run.getProcess(0)
        .getCpu()
        .setModel(BrokerCosts.createModel(2, BrokerCosts.TUNNEL_WRITE_NANOS, 500));
    int fenceCount = run.getStepCount(ProtocolStep.FENCE_COMMAND);

    List<SentRecord> records = startLoad(run, run.createClient(c -> c), run.getTopic(), 100_000);
    run.runFor(Duration.ofSeconds(2));

    assertThat(run.getStepCount(ProtocolStep.FENCE_COMMAND)).isEqualTo(fenceCount);
    assertThat(countAcknowledged(records)).isGreaterThan(5_000);
  }

  @SeededTest
  void followerThatCatchesUpOnASaturatedDiskKeepsServing(long seed) {
    ScriptedRun run = startRun(seed);
    BROKER_IDS.forEach(id -> run.getBroker(id).getDisk().setWriteBytesPerSecond(2 << 20));
    int followerId = run.selectReplicas(0).getLast();
    Keys.ALL.forEach(key -> run.await(run.startHandoff(key, run.selectReplicas(0))));
    startLoad(run, run.createClient(c -> c), run.getTopic(), 1_500);
    run.getProcess(followerId).pause();
    run.runFor(Duration.ofSeconds(4));

    run.getProcess(followerId).resume();

    for (int index = 0; index < 40; index++) {
      run.runFor(Duration.ofMillis(100));
      assertThat(run.getBroker(followerId).getMemberStatus().serving()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"1,true", "2,false"})
  void followerCatchesUpWhileTheDisksStaySaturated(long seed, boolean isRestarted) {
    ScriptedRun run = startRun(seed);
    BROKER_IDS.forEach(id -> run.getBroker(id).getDisk().setWriteBytesPerSecond(1 << 20));
    int followerId = run.selectReplicas(0).getLast();
    List<SentRecord> records = startLoad(run, run.createClient(c -> c), run.getTopic(), 800);
    run.runFor(Duration.ofSeconds(1));
    if (isRestarted) {
      run.getBroker(followerId).crash();
      run.runFor(Duration.ofSeconds(8));
      run.getBroker(followerId).start();
    } else {
      run.getProcess(followerId).pause();
      run.runFor(Duration.ofSeconds(8));
      run.getProcess(followerId).resume();
    }
    long startNanos = run.getNowNanos();
    long earlierCount = countAcknowledged(records);

    run.pollUntil(
        "a health report without findings",
        () -> run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getFindingsCount() == 0);

    Duration duration = Duration.ofNanos(run.getNowNanos() - startNanos);
    assertThat(duration).isLessThan(Duration.ofSeconds(30));
    assertThat(countAcknowledged(records) - earlierCount).isGreaterThan(50 * duration.toSeconds());
  }

  @SeededTest
  void slowFsyncsDoNotLimitTheRate(long seed) {
    ScriptedRun run = startRun(seed);
    List<SentRecord> records = startLoad(run, run.createClient(c -> c), run.getTopic(), 4_000);
    run.runFor(Duration.ofMillis(500));

    BROKER_IDS.forEach(id -> run.getBroker(id).getDisk().setSyncDelayNanos(50_000_000));
    run.runFor(Duration.ofSeconds(2));

    assertThat(computeP99(run, records)).isLessThan(Duration.ofMillis(120));
  }

  @SeededTest
  void hungDiskDoesNotLimitTheRateOfItsLeader(long seed) {
    ScriptedRun run = startRun(seed);
    List<SentRecord> records = startLoad(run, run.createClient(c -> c), run.getTopic(), 10_000);
    run.runFor(Duration.ofMillis(500));

    run.getBroker(0).getDisk().setHung(true);
    run.runFor(Duration.ofMillis(1_500));

    assertThat(computeP99(run, records)).isLessThan(Duration.ofMillis(30));
  }

  private static ScriptedRun startRun(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).useDefaultStorage().start();
    run.await(run.getAdmin().forceOperationsAsync("topic", ForceOperations.Kind.SPLIT, 3));
    run.waitForOperations();
    for (int index = 0; index < Keys.ALL.size(); index++) {
      run.handOff(Keys.ALL.get(index), List.of(index % 3, (index + 1) % 3, (index + 2) % 3));
    }
    return run;
  }

  private static void assertIsolation(
      ScriptedRun run, int capacityRecordsPerSecond, int loadFactor, boolean sharesClient) {
    HistoryTopic quietTopic = new HistoryTopic("quiet", run.getTopic().retentionNanos());
    run.await(run.getAdmin().createTopicAsync("quiet", 3, TopicSettings.getDefaultInstance()));
    long electionCount = countElections(run);
    int fenceCount = run.getStepCount(ProtocolStep.FENCE_COMMAND);
    ClientHost quietHost = run.createClient(config -> config);
    ClientHost busyHost = sharesClient ? quietHost : run.createClient(config -> config);

    List<SentRecord> quiet = startLoad(run, quietHost, quietTopic, 100);
    List<SentRecord> busy =
        startLoad(run, busyHost, run.getTopic(), loadFactor * capacityRecordsPerSecond);
    Duration period = Duration.ofSeconds(OVERLOAD_RECORD_COUNT).dividedBy(capacityRecordsPerSecond);
    run.runFor(period);
    long earlierCount = countAcknowledged(busy);
    run.runFor(period);
    assertThat(computeP99(run, quiet)).isLessThan(Duration.ofMillis(100));
    // One block is 1.6% of a period's records, and each leader's may fall outside the interval.
    assertThat(countAcknowledged(busy) - earlierCount)
        .isGreaterThan(OVERLOAD_RECORD_COUNT * (900 - 16 * BROKER_IDS.size()) / 1000);
    run.runFor(period);

    long acknowledgedCount = countAcknowledged(busy) - earlierCount;
    assertThat(computeP99(run, quiet)).isLessThan(Duration.ofMillis(100));
    assertThat(acknowledgedCount).isGreaterThan(2 * OVERLOAD_RECORD_COUNT * 9 / 10);
    assertThat(run.getStepCount(ProtocolStep.FENCE_COMMAND)).isEqualTo(fenceCount);
    assertThat(countElections(run)).isEqualTo(electionCount);
  }

  /** Sends open loop. Beyond a backlog of 20 MB, which fills all windows, it skips records. */
  private static List<SentRecord> startLoad(
      ScriptedRun run, ClientHost host, HistoryTopic topic, int recordsPerSecond) {
    ClientSession session = host.getSession();
    Producer producer = run.await(session.client().createProducerAsync(topic.name()));
    WorkloadSender sender =
        new WorkloadSender(
            session, record -> producer.trySend(record.encodeKey(), record.encodeValue()));
    List<SentRecord> records = new ArrayList<>();
    int batchCount = Math.ceilDiv(recordsPerSecond, 1_000);
    Runnable sendBatch =
        () -> {
          for (int index = 0; index < batchCount && sender.getPendingCount() < 10_000; index++) {
            String key = Keys.ALL.get(records.size() % Keys.ALL.size());
            records.add(run.getModel().getHistory().createRecord(topic, "load", key, VALUE_BYTES));
            sender.sendRecord(records.getLast());
          }
        };
    session.loop().scheduleRepeating(batchCount * 1_000_000_000L / recordsPerSecond, sendBatch);
    return records;
  }

  /** Returns the p99 of the time to the acknowledgement, or to now for a record without one. */
  private static Duration computeP99(ScriptedRun run, List<SentRecord> records) {
    long[] delaysNanos =
        records.stream()
            .mapToLong(
                record ->
                    Math.min(record.getAcknowledgedNanos(), run.getNowNanos())
                        - record.getFirstSendNanos())
            .sorted()
            .toArray();
    return Duration.ofNanos(delaysNanos[delaysNanos.length * 99 / 100]);
  }

  private static long countAcknowledged(List<SentRecord> records) {
    return records.stream().filter(SentRecord::isAcknowledged).count();
  }

  private static long countElections(ScriptedRun run) {
    return run.await(run.getAdmin().getClusterStatusAsync()).getElectionCount();
  }
}
