package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.ClientSession;
import io.rangelog.simulator.workload.WorkloadSender;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Clients with unequal rates overload one leader, whose disks take about 500 records/s. */
@Execution(ExecutionMode.CONCURRENT)
class BacklogOrderTest {
  private static final int OVERLOAD_FACTOR = 4;
  private static final Duration OVERLOAD = Duration.ofSeconds(10);

  /**
   * In send order, no record would wait longer than the overload; with equal shares, twice as long.
   */
  @SeededTest
  void backlogOfTheBusiestClientDrainsAsEarlyAsThoseOfTheOthers(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).useDefaultStorage().start();
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).getDisk().setWriteBytesPerSecond(1 << 20);
    }
    long overloadEndNanos = run.getNowNanos() + OVERLOAD.toNanos();
    for (int clientIndex = 0; clientIndex < 15; clientIndex++) {
      startLoad(run, /* recordsPerSecond= */ clientIndex == 0 ? 40 : 15, overloadEndNanos);
    }

    run.runFor(OVERLOAD.multipliedBy(3));

    long maxDelayNanos =
        run.getModel().getHistory().getRecords().stream()
            .mapToLong(
                record ->
                    Math.min(record.getAcknowledgedNanos(), run.getNowNanos())
                        - record.getFirstSendNanos())
            .max()
            .orElseThrow();
    assertThat(Duration.ofNanos(maxDelayNanos)).isBetween(OVERLOAD, OVERLOAD.plusSeconds(3));
  }

  @Test
  void probesOfUnavailableKeysDoNotSlowTheOtherKeysOfTheirLeader() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(7).useDefaultStorage().start();
    run.forceOperation(ForceOperations.Kind.SPLIT);
    run.handOff(Keys.LOWER, List.of(0, 5, 6));
    run.handOff(Keys.UPPER, List.of(0, 1, 2));
    for (int brokerId = 0; brokerId < 7; brokerId++) {
      run.getBroker(brokerId).getDisk().setSyncDelayNanos(Duration.ofMillis(200).toNanos());
    }
    ClientHost host = run.createClient(config -> config);
    TestProducer healthy = run.startProducer(host, "healthy");
    healthy.setValueBytes(30_000);
    healthy.startTraffic(List.of(Keys.UPPER), Duration.ofMillis(10));
    run.runFor(Duration.ofSeconds(2));

    List.of(5, 6).forEach(id -> run.getBroker(id).crash());
    run.startProducer(host, "blocked").send(Keys.LOWER);
    run.runFor(Duration.ofSeconds(12));

    // A second of records.
    assertThat(healthy.getRecords().stream().filter(record -> !record.isAcknowledged()).count())
        .isLessThan(100);
  }

  private static void startLoad(ScriptedRun run, int recordsPerSecond, long overloadEndNanos) {
    ClientHost host = run.createClient(config -> config);
    ClientSession session = host.getSession();
    WorkloadSender sender =
        WorkloadSender.createAutomatic(
            session, run.await(session.client().createProducerAsync(run.getTopic().name())));
    Runnable sendBatch =
        () -> {
          int recordCount = run.getNowNanos() < overloadEndNanos ? OVERLOAD_FACTOR : 1;
          for (int index = 0; index < recordCount; index++) {
            sender.sendRecord(
                run.getModel()
                    .getHistory()
                    .createRecord(run.getTopic(), host.getHost(), Keys.LOWER, 2_000));
          }
        };
    session.loop().scheduleRepeating(1_000_000_000L / recordsPerSecond, sendBatch);
  }
}
