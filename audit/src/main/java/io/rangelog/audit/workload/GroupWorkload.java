package io.rangelog.audit.workload;

import io.rangelog.audit.history.HistoryEvent;
import io.rangelog.audit.history.HistoryFile;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs two consumer groups whose workers keep joining and leaving. One commits to the cluster, and
 * has threads, HTTP workers and a process that is paused and killed. The other commits to an {@link
 * OutputStore}. After the load, a single worker of each reads to the end.
 */
public final class GroupWorkload {
  /** The command by which the main class starts {@link #runWorkerProcess}. */
  public static final String WORKER_COMMAND = "worker";

  private static final String CLUSTER_GROUP = "cluster-cursor";
  private static final String STORE_GROUP = "checkpoint-store";
  private static final String PROCESS_PREFIX = "process-";
  private static final int THREAD_COUNT = 3;
  private static final int HTTP_WORKER_COUNT = 2;

  /** Long enough for the session timeout of 3 s and the move of the keys. */
  private static final Duration FIRST_COMMIT_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration PAUSE_DURATION = Duration.ofSeconds(6);

  private static final GroupOptions OPTIONS =
      GroupOptions.createDefault().withProcessingTimeout(AuditGroupWorker.PROCESSING_TIMEOUT);
  private static final GroupOptions FINAL_OPTIONS =
      GroupOptions.createDefault()
          .withConsumerOptions(ConsumerOptions.createDefault().withStopAtEnd(true));

  private final ClientLauncher launcher;

  public GroupWorkload(ClientLauncher launcher) {
    this.launcher = launcher;
  }

  /** {@code stopped} must become true once all sends have completed. */
  List<Thread> startGroups(long endNanos, BooleanSupplier stopped) {
    return List.of(
        launcher.startThread(
            HistoryFile.WORKER_PREFIX + "final",
            history -> runClusterGroup(history, endNanos, stopped)),
        launcher.startThread(
            HistoryFile.READER_PREFIX + STORE_GROUP, history -> runStoreGroup(history, stopped)));
  }

  /** Runs a worker with the default timeouts, until it is killed. */
  public void runWorkerProcess(long endNanos) throws InterruptedException {
    startWorker(
            PROCESS_PREFIX + ProcessHandle.current().pid(),
            CLUSTER_GROUP,
            GroupOptions.createDefault(),
            () -> System.nanoTime() >= endNanos,
            null)
        .join();
  }

  private void runClusterGroup(HistoryFile history, long endNanos, BooleanSupplier stopped)
      throws IOException, InterruptedException {
    List<Thread> workers = new ArrayList<>();
    for (int i = 0; i < THREAD_COUNT; i++) {
      workers.add(startWorker("thread-" + i, CLUSTER_GROUP, OPTIONS, stopped, null));
    }
    for (int i = 0; launcher.cluster().hasHttp() && i < HTTP_WORKER_COUNT; i++) {
      workers.add(startHttpWorker("http-" + i, stopped));
    }
    while (System.nanoTime() < endNanos) {
      Process process = launcher.startProcess(WORKER_COMMAND, endNanos);
      // The file is empty until the first commit. An earlier pause would find no keys to fence.
      Path file =
          launcher.directory().resolve(HistoryFile.WORKER_PREFIX + PROCESS_PREFIX + process.pid());
      BooleanSupplier timedOut = AuditReader.createDeadline(FIRST_COMMIT_TIMEOUT);
      while (file.toFile().length() == 0
          && process.isAlive()
          && !timedOut.getAsBoolean()
          && System.nanoTime() < endNanos) {
        Thread.sleep(200);
      }
      Thread.sleep(ThreadLocalRandom.current().nextInt(3_000, 8_000));
      if (System.nanoTime() < endNanos) {
        sendSignal(process, "STOP");
        Thread.sleep(PAUSE_DURATION);
        sendSignal(process, "CONT");
        Thread.sleep(ThreadLocalRandom.current().nextInt(1_000, 4_000));
      }
      process.destroyForcibly().waitFor();
    }
    ClientLauncher.joinThreads(workers);
    runFinalWorker(CLUSTER_GROUP, FINAL_OPTIONS, new AuditGroupWorker(history)::processToEnd);
  }

  private void runStoreGroup(HistoryFile history, BooleanSupplier stopped)
      throws InterruptedException {
    OutputStore store = new OutputStore(history);
    List<Thread> workers = new ArrayList<>();
    for (int i = 0; i < THREAD_COUNT; i++) {
      GroupOptions options = OPTIONS.withCheckpointStore(store);
      workers.add(startWorker("store-" + i, STORE_GROUP, options, stopped, store));
    }
    ClientLauncher.joinThreads(workers);
    store.recordReadToEnd();
    runFinalWorker(
        STORE_GROUP,
        FINAL_OPTIONS.withCheckpointStore(store),
        (consumer, timedOut) -> {
          while (!consumer.isAtEnd() && !timedOut.getAsBoolean()) {
            GroupBatch batch = consumer.poll(Duration.ofSeconds(1));
            consumer.commit(batch, store.createTransaction(batch));
          }
          history.append(new HistoryEvent.EndReached(System.nanoTime()));
        });
  }

  private Thread startWorker(
      String name,
      String group,
      GroupOptions options,
      BooleanSupplier stopped,
      @Nullable OutputStore store) {
    return launcher.startClient(
        HistoryFile.WORKER_PREFIX + name,
        Credential.CONSUME,
        (history, client) ->
            rejoinUntilStopped(
                history,
                stopped,
                leaving -> {
                  try (GroupConsumer consumer =
                      client.joinGroup(launcher.topic(), group, options.withWorkerName(name))) {
                    if (store == null) {
                      new AuditGroupWorker(history).processBatches(consumer, leaving);
                    } else {
                      new AuditGroupWorker(history).processBatches(consumer, store, leaving);
                    }
                  }
                }));
  }

  private Thread startHttpWorker(String name, BooleanSupplier stopped) {
    HttpApi api = new HttpApi(launcher.cluster(), Credential.CONSUME, launcher.topic());
    return launcher.startThread(
        HistoryFile.WORKER_PREFIX + name,
        history ->
            rejoinUntilStopped(
                history,
                stopped,
                leaving ->
                    new AuditGroupWorker(history).processBatches(api, CLUSTER_GROUP, leaving)));
  }

  /** Runs memberships of up to 30 s. Each receives the condition for leaving the group. */
  private static void rejoinUntilStopped(
      HistoryFile history, BooleanSupplier stopped, Consumer<BooleanSupplier> membership) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    while (!stopped.getAsBoolean()) {
      BooleanSupplier timedOut =
          AuditReader.createDeadline(Duration.ofMillis(random.nextInt(30_000)));
      long invokedNanos = System.nanoTime();
      try {
        membership.accept(() -> timedOut.getAsBoolean() || stopped.getAsBoolean());
      } catch (RangelogException e) {
        history.appendFailure(invokedNanos, e.getMessage());
      } catch (HttpFailure e) {
        // A worker is removed after a stall or a restart of its broker, and then joins again.
        if (!e.code.equals("WORKER_NOT_FOUND")) {
          history.appendFailure(invokedNanos, e.getMessage());
        }
      }
      history.append(new HistoryEvent.BatchesDiscarded());
      LockSupport.parkNanos(random.nextLong(1_000_000_000));
    }
  }

  /** Waits until killed workers have been removed, because a worker's end omits their keys. */
  private void runFinalWorker(
      String group, GroupOptions options, BiConsumer<GroupConsumer, BooleanSupplier> task)
      throws InterruptedException {
    BooleanSupplier timedOut = AuditReader.createDeadline(AuditReader.READ_TO_END_TIMEOUT);
    try (RangelogClient client = launcher.connectClient(Credential.CONSUME)) {
      while (!client.getGroupAdmin().describeGroup(launcher.topic(), group).workers().isEmpty()
          && !timedOut.getAsBoolean()) {
        Thread.sleep(200);
      }
      try (GroupConsumer consumer = client.joinGroup(launcher.topic(), group, options)) {
        task.accept(consumer, timedOut);
      }
    }
  }

  private static void sendSignal(Process process, String signal)
      throws IOException, InterruptedException {
    // The shell's built-in command exists also where no kill program is installed.
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start().waitFor();
  }
}
