package io.rangelog.server.process;

import static io.rangelog.server.process.LinuxScheduler.SCHED_BATCH;
import static io.rangelog.server.process.LinuxScheduler.SCHED_OTHER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rangelog.server.process.LinuxScheduler.Attributes;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Uses a second JVM, so that the threads of the tests keep their parameters. */
@EnabledOnOs(OS.LINUX)
final class ThreadPrioritiesTest {
  private final LinuxScheduler scheduler = new LinuxScheduler();
  private final Process process =
      new ProcessBuilder(
              "nice",
              "-n",
              "1",
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-XX:+UseZGC",
              "-XX:-UseDynamicNumberOfCompilerThreads",
              "-cp",
              System.getProperty("java.class.path"),
              ThreadStarter.class.getName())
          .start();
  private final ThreadPriorities priorities = new ThreadPriorities(process.pid());

  ThreadPrioritiesTest() throws IOException {}

  @AfterEach
  void stopProcess() {
    process.destroyForcibly();
  }

  @Test
  void backgroundThreadsKeepTheNiceValueOfTheProcess() throws IOException {
    startThread("broker-data");
    int baseNice = scheduler.getAttributes(process.pid()).nice();

    priorities.updateThreads();

    assertThat(getAttributes("C2 CompilerThre").nice()).isEqualTo(baseNice);
    assertThat(getAttributes("C2 CompilerThre").policy()).isEqualTo(SCHED_BATCH);
    assertThat(getAttributes("ZWorkerYoung#0").nice()).isEqualTo(baseNice);
    assertThat(getAttributes("ZWorkerYoung#0").policy()).isEqualTo(SCHED_BATCH);
    assertThat(getAttributes("broker-data").nice()).isEqualTo(baseNice);
    assertThat(getAttributes("broker-data").policy()).isEqualTo(SCHED_OTHER);
  }

  @Test
  void ordersTheSlicesOfThreadsThatStartLater() throws IOException {
    startThread("broker-control");
    assumeTrue(getAttributes("broker-control").sliceNanos() > 0, "requires Linux 6.12");
    priorities.updateThreads();
    startThread("disk-commit-0");
    startThread("broker-delivery-0");

    priorities.updateThreads();

    assertThat(getAttributes("broker-delivery").sliceNanos())
        .isGreaterThan(getAttributes("disk-commit-0").sliceNanos())
        .isLessThan(getAttributes("broker-control").sliceNanos());
  }

  @Test
  void keepsThePolicyThatTheOperatorChose() throws IOException {
    startThread("broker-data");
    Attributes before = getAttributes("C2 CompilerThre");
    scheduler.setAttributes(process.pid(), new Attributes(SCHED_BATCH, before.nice(), 0));

    assertThatThrownBy(priorities::updateThreads).hasMessageContaining("scheduling policy 3");
    assertThat(getAttributes("C2 CompilerThre")).isEqualTo(before);
  }

  private void startThread(String name) throws IOException {
    process.outputWriter().append(name).append('\n').flush();
    assertThat(process.inputReader().readLine()).isEqualTo(name);
  }

  private Attributes getAttributes(String threadName) throws IOException {
    for (File task :
        Objects.requireNonNull(new File("/proc/" + process.pid(), "task").listFiles())) {
      Path nameFile = task.toPath().resolve("comm");
      if (Files.readString(nameFile, StandardCharsets.UTF_8).strip().equals(threadName)) {
        return scheduler.getAttributes(Long.parseLong(task.getName()));
      }
    }
    throw new AssertionError("process " + process.pid() + " has no thread " + threadName);
  }

  /** Starts one thread for each line of stdin, which prints its name and then blocks. */
  static final class ThreadStarter {
    private ThreadStarter() {}

    public static void main(String[] arguments) {
      for (String name = IO.readln(); name != null; name = IO.readln()) {
        Thread.ofPlatform().name(name).daemon().start(ThreadStarter::printNameAndBlock);
      }
    }

    private static void printNameAndBlock() {
      IO.println(Thread.currentThread().getName());
      new Semaphore(0).acquireUninterruptibly();
    }
  }
}
