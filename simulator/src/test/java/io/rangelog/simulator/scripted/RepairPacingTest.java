package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Health;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Repair competes with records for a disk that every commit needs. */
class RepairPacingTest {
  private static final long BYTES_PER_SECOND = 8 << 20;
  private static final int VALUE_BYTES = 32 << 10;
  private static final int HISTORY_BYTES = 24 << 20;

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

  @Test
  void idleRepairTakesMostOfTheDiskAlthoughItsSyncsAreSlow() {
    ScriptedRun run = startWithHistory(/* brokerCount= */ 3, /* streamCount= */ 1);
    run.getBroker(2).getDisk().setSyncDelayNanos(10_000_000);
    run.getBroker(2).getDisk().setWriteBytesPerSecond(2 * BYTES_PER_SECOND);

    double bytesPerSecond = measureRepairOfWipedBroker(run);

    assertThat(bytesPerSecond).isGreaterThan(0.75 * 2 * BYTES_PER_SECOND);
  }

  @Test
  void idleRepairTakesHalfOfASlowLink() {
    ScriptedRun run = startWithHistory(/* brokerCount= */ 3, /* streamCount= */ 1);
    run.getNetwork().setIncomingBandwidth(run.getProcess(2).getHost(), BYTES_PER_SECOND);

    double bytesPerSecond = measureRepairOfWipedBroker(run);

    assertThat(bytesPerSecond).isBetween(0.5 * BYTES_PER_SECOND, 1.1 * BYTES_PER_SECOND);
  }

  @Test
  void repairWithoutALimitYieldsTheSourcesLinksToRecords() {
    ScriptedRun run = startWithHistory(/* brokerCount= */ 3, /* streamCount= */ 8);
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).getDisk().setSyncDelayNanos(4_000_000);
      run.getNetwork().setBandwidth(run.getProcess(brokerId).getHost(), BYTES_PER_SECOND);
    }
    run.getNetwork().applyBandwidthsToOpenConnections();
    double usualNanos =
        measureMeanDelayNanos(run, "before", () -> run.runFor(Duration.ofSeconds(3)));

    wipeBroker(run);
    double repairNanos = measureMeanDelayNanos(run, "during", run::waitForRepair);

    assertThat(repairNanos).isLessThan(1.5 * usualNanos);
  }

  @Test
  void healthPredictsTheEndOfARepair() {
    ScriptedRun run = startWithHistory(/* brokerCount= */ 3, /* streamCount= */ 2);
    run.getNetwork().setIncomingBandwidth(run.getProcess(2).getHost(), 1 << 20);
    wipeBroker(run);
    run.runFor(Duration.ofSeconds(6));

    List<Health.Shard> shards =
        run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getShardsList();
    long startNanos = run.getNowNanos();
    run.waitForRepair();

    double expectedSeconds =
        (double) shards.stream().mapToLong(Health.Shard::getRepairRemainingBytes).sum()
            / shards.stream().mapToLong(Health.Shard::getRepairBytesPerSecond).sum();
    assertThat(expectedSeconds)
        .isCloseTo((run.getNowNanos() - startNanos) / 1e9, withinPercentage(40));
  }

  @Test
  void bothSurvivorsSendAndTheWholeRackReceives() {
    ScriptedRun run = startWithHistory(/* brokerCount= */ 12, /* streamCount= */ 16);
    FrameRules.Rule responses =
        run.getFrameRules()
            .record(
                Frames.hasType(FrameType.TRANSFER_RESPONSE)
                    .and(frame -> frame.payload().length > VALUE_BYTES));

    run.getBroker(2).crash();
    run.runFor(Duration.ofSeconds(70));
    run.waitForRepair();

    assertThat(List.of(0, 1))
        .allMatch(id -> responses.getMatches().stream().anyMatch(Frames.isFrom(id)));
    assertThat(run.listRackMemberIds(2))
        .filteredOn(id -> responses.getMatches().stream().anyMatch(Frames.isTo(id)))
        .hasSize(3);
  }

  /** Stores {@link #HISTORY_BYTES} in closed streams on the brokers 0 to 2. */
  private static ScriptedRun startWithHistory(int brokerCount, int streamCount) {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(brokerCount).useDefaultStorage().start();
    TestProducer history = run.startProducer("history");
    history.setValueBytes(VALUE_BYTES);
    run.handOff(Keys.UPPER, List.of(0, 1, 2));
    for (int streamIndex = 0; streamIndex < streamCount; streamIndex++) {
      IntStream.range(0, HISTORY_BYTES / VALUE_BYTES / streamCount)
          .forEach(_ -> history.sendAndWait(Keys.UPPER));
      run.handOff(Keys.UPPER, streamIndex % 2 == 0 ? List.of(1, 0, 2) : List.of(0, 1, 2));
    }
    run.waitForRepair();
    return run;
  }

  private static void wipeBroker(ScriptedRun run) {
    run.getBroker(2).crash();
    run.getBroker(2).wipeDisk();
    run.getBroker(2).start();
    run.runFor(Duration.ofSeconds(1));
  }

  /** Returns the bytes per second, from the first response with blocks to the last. */
  private static double measureRepairOfWipedBroker(ScriptedRun run) {
    List<Long> responseNanos = new ArrayList<>();
    run.getNetwork()
        .addObserver(
            new FrameObserver() {
              @Override
              public void onDeliver(Frame frame) {
                if (frame.type() == FrameType.TRANSFER_RESPONSE
                    && frame.payload().length > VALUE_BYTES) {
                  responseNanos.add(run.getNowNanos());
                }
              }
            });
    wipeBroker(run);
    run.waitForRepair();
    return 1e9 * HISTORY_BYTES / (responseNanos.getLast() - responseNanos.getFirst());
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
