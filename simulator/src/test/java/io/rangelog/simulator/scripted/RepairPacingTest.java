package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Repair competes with records for a disk that every commit needs. */
class RepairPacingTest {
  private static final long BYTES_PER_SECOND = 8 << 20;

  @Test
  void repairRaisesTheMeanDelayByLessThanHalf() {
    ScriptedRun run =
        new RunBuilder(1)
            .setBrokerCount(3)
            .useDefaultStorage()
            .setMaxReadBytes(32 << 10)
            .setRepairBytesPerSecond(BYTES_PER_SECOND)
            .start();
    TestProducer history = run.startProducer("history");
    history.setValueBytes(32 << 10);
    for (int streamIndex = 0; streamIndex < 4; streamIndex++) {
      IntStream.range(0, 100).forEach(_ -> history.sendAndWait(Keys.UPPER));
      run.handOff(Keys.UPPER, streamIndex % 2 == 0 ? List.of(1, 0, 2) : List.of(0, 1, 2));
    }
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      // Broker 1 is too slow to be part of a majority.
      run.getBroker(brokerId).getDisk().setSyncDelayNanos(brokerId == 1 ? 30_000_000 : 2_000_000);
      run.getBroker(brokerId).getDisk().setWriteBytesPerSecond(BYTES_PER_SECOND);
    }
    double usualNanos =
        measureMeanDelayNanos(run, "before", () -> run.runFor(Duration.ofSeconds(3)));

    run.getBroker(2).crash();
    run.getBroker(2).wipeDisk();
    run.getBroker(2).start();
    run.runFor(Duration.ofSeconds(1));
    double repairNanos = measureMeanDelayNanos(run, "during", run::waitForRepair);
    assertThat(repairNanos).isLessThan(1.5 * usualNanos);
  }

  private static double measureMeanDelayNanos(ScriptedRun run, String producerId, Runnable period) {
    TestProducer producer = run.startProducer(producerId);
    producer.sendAndWait(Keys.UPPER);
    producer.startTraffic(List.of(Keys.UPPER), Duration.ofMillis(10));
    period.run();
    producer.stopTraffic();
    producer.waitForSends();
    return producer.getRecords().stream()
        .skip(1)
        .map(record -> record.getSends().getLast())
        .mapToLong(send -> send.endNanos() - send.startNanos())
        .average()
        .orElseThrow();
  }
}
