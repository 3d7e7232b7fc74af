package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.ClientSession;
import io.rangelog.simulator.workload.WorkloadSender;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every commit takes longer than the stall timeout. */
class SlowCommitTest {
  @ParameterizedTest
  @ValueSource(ints = {900, 1050, 1200})
  void recordsAreAcknowledgedIfAllDisksAreSlow(int syncDelayMillis) {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
    TestProducer producer = run.startProducer("producer");
    producer.sendAndWait(Keys.UPPER);

    setSyncDelay(run, Duration.ofMillis(syncDelayMillis));
    for (int i = 0; i < 5; i++) {
      producer.sendAndWait(Keys.UPPER);
    }

    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(Duration.ofSeconds(20));
    setSyncDelay(run, Duration.ZERO);
    assertThat(run.finish()).containsExactlyElementsOf(producer.getRecords());
  }

  @Test
  void newAutomaticProducerUsesItsFullWindowOnSlowDisks() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).useDefaultStorage().start();
    ClientSession session = run.createClient(config -> config).getSession();
    WorkloadSender sender =
        WorkloadSender.createAutomatic(
            session, run.await(session.client().createProducerAsync(run.getTopic().name())));
    List<SentRecord> records =
        IntStream.range(0, 500)
            .mapToObj(
                _ ->
                    run.getModel()
                        .getHistory()
                        .createRecord(run.getTopic(), "new", Keys.UPPER, 2000))
            .toList();
    setSyncDelay(run, Duration.ofMillis(780));

    records.forEach(sender::sendRecord);
    run.runFor(Duration.ofSeconds(10));

    assertThat(records).allMatch(SentRecord::isAcknowledged);
  }

  @ParameterizedTest
  @CsvSource({"500, 0", "650, 0", "780, 0", "1200, 0", "0, 800", "0, 2000", "400, 400"})
  void steadyLoadIsStoredOnSlowDisksAndDistantLinks(int syncDelayMillis, int roundTripMillis) {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).useDefaultStorage().start();
    ClientHost host = run.createClient(config -> config);
    run.getNetwork()
        .setExtraLatency(host.getHost(), Duration.ofMillis(roundTripMillis / 2).toNanos());
    TestProducer producer = run.startProducer(host, "producer");
    producer.setValueBytes(2000);
    setSyncDelay(run, Duration.ofMillis(syncDelayMillis));

    producer.startTraffic(List.of(Keys.UPPER), Duration.ofMillis(20));
    run.runFor(Duration.ofSeconds(40));
    producer.stopTraffic();
    run.runFor(Duration.ofSeconds(10));

    assertThat(producer.getRecords())
        .filteredOn(record -> !record.isAcknowledged())
        .size()
        .isZero();
  }

  /** With a replication window of 256 KiB, the burst would take five commits or more. */
  @ParameterizedTest
  @CsvSource({"1100, 1100", "0, 1100"})
  void burstOfTwoMebibytesNeedsNoLargerWindowOnSlowDisks(
      int leaderDelayMillis, int followerDelayMillis) {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).useDefaultStorage().start();
    List<Integer> replicaIds = run.selectReplicas(0);
    run.handOff(Keys.UPPER, replicaIds);
    TestProducer firstProducer = run.startProducer("first");
    TestProducer producer = run.startProducer("burst");
    producer.setValueBytes(16_000);
    setSyncDelay(run, Duration.ofMillis(followerDelayMillis));
    run.getBroker(replicaIds.getFirst())
        .getDisk()
        .setSyncDelayNanos(Duration.ofMillis(leaderDelayMillis).toNanos());
    for (int index = 0; index < 5; index++) {
      firstProducer.sendAndWait(Keys.UPPER);
    }

    IntStream.range(0, 120).forEach(_ -> producer.send(Keys.UPPER));
    producer.waitForSends();

    assertThat(producer.getMaxAcknowledgementDelay()).isLessThan(Duration.ofMillis(3500));
  }

  private static void setSyncDelay(ScriptedRun run, Duration delay) {
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).getDisk().setSyncDelayNanos(delay.toNanos());
    }
  }
}
