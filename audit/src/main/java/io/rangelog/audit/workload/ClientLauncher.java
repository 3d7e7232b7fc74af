package io.rangelog.audit.workload;

import io.rangelog.audit.history.HistoryFile;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.RangelogClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Starts the threads and processes of one audit. Each writes its own file in the directory. */
public record ClientLauncher(Path directory, Cluster cluster, String topic, String mainClassName) {
  interface Task {
    void run(HistoryFile history) throws IOException, InterruptedException;
  }

  Thread startThread(String name, Task task) {
    return Thread.ofPlatform()
        .name(name)
        .start(
            () -> {
              try (HistoryFile history = new HistoryFile(directory.resolve(name))) {
                task.run(history);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              } catch (InterruptedException e) {
                throw new IllegalStateException("thread " + name + " was interrupted", e);
              }
            });
  }

  Thread startClient(
      String name, Credential credential, BiConsumer<HistoryFile, RangelogClient> task) {
    return startClient(name, cluster.createConfig(credential), task);
  }

  Thread startClient(
      String name, ClientConfig.Builder config, BiConsumer<HistoryFile, RangelogClient> task) {
    return startThread(
        name,
        history -> {
          try (RangelogClient client = RangelogClient.connect(config.build())) {
            task.accept(history, client);
          }
        });
  }

  RangelogClient connectClient(Credential credential) {
    return RangelogClient.connect(cluster.createConfig(credential).build());
  }

  /** Runs a command of the main class, which inherits the environment and so the credentials. */
  Process startProcess(String command, long... arguments) throws IOException {
    List<String> commandLine =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                mainClassName,
                command,
                directory.toString(),
                cluster.bootstrap(),
                topic));
    Arrays.stream(arguments).mapToObj(Long::toString).forEach(commandLine::add);
    return new ProcessBuilder(commandLine).inheritIO().start();
  }

  static void joinThreads(List<Thread> threads) throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
