package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostedLoopTest {
  private static final String HOST_THREAD = "test-host";
  private static final String OWN_THREAD = "test-hosted";
  private static final int SUBMITTER_COUNT = 3;
  private static final long MILLISECOND_NANOS = 1_000_000;

  private final Queue<Throwable> fatalErrors = new ConcurrentLinkedQueue<>();
  private final NettyRuntime runtime = new NettyRuntime("test", fatalErrors::add);
  private final EventLoop hostLoop = runtime.createLoop("host");
  private final EventLoop loop = runtime.createHostedLoop("hosted", hostLoop);

  // Only the hosted loop uses these, without synchronization.
  private final int[] nextIndexes = new int[SUBMITTER_COUNT];
  private final Set<String> threadNames = new HashSet<>();
  private boolean isRunning;

  @AfterEach
  void stopRuntime() {
    runtime.close();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void tasksRunInOrderAndOneAtATimeWhileTheLoopChangesThreads() {
    AtomicBoolean isSubmitting = new AtomicBoolean(true);
    List<CompletableFuture<Integer>> submittedCounts =
        IntStream.range(0, SUBMITTER_COUNT)
            .mapToObj(
                submitter ->
                    CompletableFuture.supplyAsync(
                        () -> submitTasks(submitter, isSubmitting),
                        task -> new Thread(task).start()))
            .toList();

    for (int round = 0; round < 2; round++) {
      AtomicBoolean isLoaded = new AtomicBoolean(true);
      keepBusy(round == 0 ? loop : hostLoop, isLoaded);
      waitUntilRunningOn(OWN_THREAD);
      isLoaded.set(false);
      waitUntilRunningOn(HOST_THREAD);
    }
    isSubmitting.set(false);

    int[] expectedCounts = submittedCounts.stream().mapToInt(CompletableFuture::join).toArray();
    assertThat(callOnLoop(nextIndexes::clone)).isEqualTo(expectedCounts);
    assertThat(callOnLoop(() -> Set.copyOf(threadNames))).containsOnly(HOST_THREAD, OWN_THREAD);
  }

  @Test
  void idleLoopLeavesTheHostThreadOnRequest() {
    waitUntilRunningOn(HOST_THREAD);

    loop.stopSharingThread();

    waitUntilRunningOn(OWN_THREAD);
    sleepNanos(200 * MILLISECOND_NANOS);
    callOnLoop(() -> 0);
    assertThat(callOnLoop(() -> Thread.currentThread().getName())).isEqualTo(OWN_THREAD);
  }

  @Test
  void timerThatIsCancelledAfterItsDueTimeDoesNotRun() {
    AtomicBoolean hasRun = new AtomicBoolean();
    CompletableFuture<Void> laterTimer = new CompletableFuture<>();

    loop.execute(
        () -> {
          EventLoop.Timer[] timers = new EventLoop.Timer[1];
          loop.schedule(0, () -> timers[0].cancel());
          timers[0] = loop.schedule(0, () -> hasRun.set(true));
          loop.schedule(MILLISECOND_NANOS, () -> laterTimer.complete(null));
        });

    laterTimer.join();
    assertThat(hasRun).isFalse();
  }

  @Test
  void eachLoopCountsOnlyItsOwnTime() {
    long durationNanos = 500 * MILLISECOND_NANOS;

    loop.execute(() -> sleepNanos(durationNanos));
    callOnLoop(() -> 0);
    CompletableFuture<Void> hostPass = new CompletableFuture<>();
    hostLoop.execute(() -> hostLoop.schedule(0, () -> hostPass.complete(null)));
    hostPass.join();

    assertThat(loop.getUsage().busyNanos()).isGreaterThanOrEqualTo(durationNanos);
    assertThat(hostLoop.getUsage().busyNanos()).isLessThan(durationNanos);
  }

  private int submitTasks(int submitter, AtomicBoolean isSubmitting) {
    int count = 0;
    while (isSubmitting.get()) {
      int index = count++;
      loop.execute(() -> checkTask(submitter, index));
      if (count % 16 == 0) {
        LockSupport.parkNanos(MILLISECOND_NANOS);
      }
    }
    return count;
  }

  private void checkTask(int submitter, int index) {
    assertThat(isRunning).isFalse();
    isRunning = true;
    assertThat(nextIndexes[submitter]++).isEqualTo(index);
    threadNames.add(Thread.currentThread().getName());
    isRunning = false;
  }

  private static void keepBusy(EventLoop busyLoop, AtomicBoolean isLoaded) {
    busyLoop.execute(
        () -> {
          if (isLoaded.get()) {
            sleepNanos(5 * MILLISECOND_NANOS);
            keepBusy(busyLoop, isLoaded);
          }
        });
  }

  private void waitUntilRunningOn(String threadName) {
    while (!callOnLoop(() -> Thread.currentThread().getName()).equals(threadName)) {
      sleepNanos(MILLISECOND_NANOS);
    }
  }

  private <T> T callOnLoop(Supplier<T> supplier) {
    return CompletableFuture.supplyAsync(supplier, loop::execute).join();
  }

  private static void sleepNanos(long durationNanos) {
    long endNanos = System.nanoTime() + durationNanos;
    while (System.nanoTime() < endNanos) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }
}
