package io.rangelog.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.SharedHeapBudget;
import io.rangelog.runtime.bridge.IoLoops;
import java.util.List;
import org.junit.jupiter.api.Test;

class IoLoopsTest {
  private static final long TICK_NANOS = 100_000_000;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.createProcess("broker");
  private final SimulatedLoop dataLoop = process.createLoop("data");
  private final SimulatedLoop secondLoop = process.createLoop("io1");
  private final IoLoops ioLoops =
      new IoLoops(dataLoop, List.of(process.createLoop("io0"), secondLoop), new SharedHeapBudget());

  @Test
  void admissionWaitsForTheSlowestLoop() {
    long initialBytes = ioLoops.computeAdmissibleBytes();
    secondLoop.setHung(true);

    dataLoop.execute(() -> ioLoops.addAdmittedBytes(initialBytes));
    scheduler.runFor(TICK_NANOS);

    assertThat(ioLoops.computeAdmissibleBytes()).isZero();
    secondLoop.setHung(false);
    scheduler.runFor(TICK_NANOS);
    assertThat(ioLoops.computeAdmissibleBytes()).isEqualTo(initialBytes).isPositive();
  }

  @Test
  void hungLoopStallsTheThirdTickUntilItResumes() {
    secondLoop.setHung(true);
    runTicks(2);
    assertThat(ioLoops.isStalled()).isFalse();

    runTicks(1);
    assertThat(ioLoops.isStalled()).isTrue();

    secondLoop.setHung(false);
    runTicks(2);
    assertThat(ioLoops.isStalled()).isFalse();
  }

  private void runTicks(int tickCount) {
    for (int index = 0; index < tickCount; index++) {
      dataLoop.execute(ioLoops::onTick);
      scheduler.runFor(TICK_NANOS);
    }
  }
}
