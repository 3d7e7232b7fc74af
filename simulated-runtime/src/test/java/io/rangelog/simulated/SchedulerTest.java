package io.rangelog.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.createProcess("host");
  private final EventLoop loop = process.createLoop("main");
  private final List<String> events = new ArrayList<>();

  private Runnable createRecorder(String name) {
    return () -> events.add(name + "@" + loop.getMonotonicNanos());
  }

  @Test
  void runsTasksInOrderAndTimersOnTime() {
    loop.schedule(10, createRecorder("timer"));
    loop.schedule(5, createRecorder("cancelled")).cancel();
    loop.execute(() -> loop.execute(createRecorder("nested")));
    loop.execute(createRecorder("second"));
    scheduler.runFor(100);
    assertThat(events).containsExactly("second@0", "nested@0", "timer@10");
    assertThat(scheduler.getNowNanos()).isEqualTo(100);
  }

  @Test
  void pauseDefersTimersAndKeepsThemCancellable() {
    loop.schedule(10, createRecorder("timer"));
    EventLoop.Timer expired = loop.schedule(20, createRecorder("cancelled"));
    process.pause();
    scheduler.runFor(50);
    expired.cancel();
    process.resume();
    scheduler.runFor(0);
    assertThat(events).containsExactly("timer@50");
  }

  @Test
  void crashDiscardsTasksAndTimers() {
    loop.schedule(10, createRecorder("timer"));
    loop.execute(process::crash);
    loop.execute(createRecorder("task"));
    scheduler.runFor(50);
    assertThat(events).isEmpty();
  }

  @Test
  void clockStepLeavesMonotonicTimeUnchanged() {
    scheduler.runFor(50);
    process.setWallClockOffsetNanos(-1000);
    assertThat(loop.getWallClockNanos()).isEqualTo(SimulatedProcess.EPOCH_NANOS - 950);
    assertThat(loop.getMonotonicNanos()).isEqualTo(50);
  }

  @Test
  void detectsAccessFromAnotherLoop() {
    process.createLoop("other").execute(() -> loop.schedule(1, () -> {}));
    assertThatThrownBy(() -> scheduler.runFor(1)).hasMessageContaining("host/other accessed");
  }

  @Test
  void detectsLivelock() {
    loop.scheduleRepeating(0, () -> {});
    assertThatThrownBy(() -> scheduler.runFor(1)).hasMessageContaining("livelock");
  }
}
