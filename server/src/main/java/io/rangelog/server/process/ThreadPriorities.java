package io.rangelog.server.process;

import static io.rangelog.server.process.LinuxScheduler.SCHED_BATCH;
import static io.rangelog.server.process.LinuxScheduler.SCHED_OTHER;

import io.rangelog.server.process.LinuxScheduler.Attributes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the threads that carry records preempt the broker's other threads. By default, a woken
 * thread can wait several milliseconds behind a JIT compiler, even beside idle cores
 * (journal/latency.md). Linux lets a thread preempt one with a longer time slice, and no change
 * here needs a privilege.
 */
public final class ThreadPriorities {
  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriorities.class);

  /** The JVM and the disk queues start threads on demand, and those inherit their parameters. */
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(2);

  /** The parameters of the threads whose Linux names, cut to 15 characters, have a prefix. */
  private record Rule(List<String> namePrefixes, int policy, long sliceNanos) {}

  /** The first rule that matches applies. */
  private static final List<Rule> RULES =
      List.of(
          new Rule(
              List.of("broker-data", "broker-io", "disk-commit", "disk-fsync"),
              SCHED_OTHER,
              100_000),
          new Rule(List.of("broker-delivery"), SCHED_OTHER, 500_000),
          // Any thread may have to wait for these. On contended cores, a higher nice value or a far
          // longer slice therefore pauses the whole process (journal/bugs/election-storm.md).
          new Rule(List.of("C1 Compiler", "C2 Compiler", "ZWorker"), SCHED_BATCH, 5_000_000),
          new Rule(List.of(""), SCHED_OTHER, 0));

  private final LinuxScheduler scheduler = new LinuxScheduler();
  private final long processId;
  private Map<Long, String> namesByThreadId = Map.of();

  ThreadPriorities(long processId) {
    this.processId = processId;
  }

  /** Maintains the priorities of this process's threads, unless the system does not allow that. */
  public static void startUpdating() {
    Thread.ofPlatform().name("thread-priorities").daemon().start(ThreadPriorities::runUpdates);
  }

  /** Sets the parameters of the threads that are new or renamed since the previous call. */
  void updateThreads() throws IOException {
    // The first thread only waits for the JVM, and keeps the parameters that the operator chose.
    Attributes base = scheduler.getAttributes(processId);
    if (base.policy() != SCHED_OTHER) {
      throw new IOException("the process was started with scheduling policy " + base.policy());
    }
    Map<Long, String> names = new HashMap<>();
    try (DirectoryStream<Path> tasks =
        Files.newDirectoryStream(Path.of("/proc/" + processId + "/task"))) {
      for (Path task : tasks) {
        long threadId = Long.parseLong(task.getFileName().toString());
        try {
          // Linux may have truncated the name within a UTF-8 sequence.
          String name = Files.readString(task.resolve("comm"), StandardCharsets.ISO_8859_1);
          if (threadId != processId && !name.equals(namesByThreadId.get(threadId))) {
            updateThread(threadId, findRule(name));
          }
          names.put(threadId, name);
        } catch (IOException e) {
          if (Files.exists(task)) {
            throw e;
          }
        }
      }
    }
    namesByThreadId = names;
  }

  private void updateThread(long threadId, Rule rule) throws IOException {
    int nice = scheduler.getAttributes(threadId).nice();
    scheduler.setAttributes(threadId, new Attributes(rule.policy(), nice, rule.sliceNanos()));
  }

  private static Rule findRule(String name) {
    return RULES.stream()
        .filter(rule -> rule.namePrefixes().stream().anyMatch(name::startsWith))
        .findFirst()
        .orElseThrow();
  }

  private static void runUpdates() {
    try {
      ThreadPriorities priorities = new ThreadPriorities(ProcessHandle.current().pid());
      while (true) {
        priorities.updateThreads();
        Thread.sleep(SCAN_INTERVAL);
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.info("Leaving thread priorities unchanged: {}", e.toString());
    }
  }
}
