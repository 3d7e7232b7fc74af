package io.rangelog.audit.workload;

import io.rangelog.audit.history.Event;
import io.rangelog.audit.history.Event.SenderStarted;
import io.rangelog.audit.history.HistoryFile;
import io.rangelog.client.Admin;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.proto.ForceOperations.Kind;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** Runs senders, readers and range operations, each with its own client and history file. */
public final class Workload {
  /** The command by which the main class starts {@link #runOutboxProcess}. */
  public static final String OUTBOX_COMMAND = "outbox";

  /** Shorter than an injected clock step, so that an early deletion shows as a loss. */
  private static final Duration RETENTION = Duration.ofHours(2);

  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);
  private static final Duration WARM_UP = Duration.ofSeconds(3);
  private static final Duration OUTBOX_REWIND = Duration.ofSeconds(5);
  private static final int INITIAL_RANGE_COUNT = 32;
  private static final int MAIN_PRODUCER_COUNT = 2;
  private static final int OUTBOX_PRODUCER = MAIN_PRODUCER_COUNT;
  private static final long SIDE_INTERVAL_NANOS = 1_000_000;

  private final Path directory;
  private final String bootstrap;
  private final String topic;
  private final String mainClassName;

  public Workload(Path directory, String bootstrap, String topic, String mainClassName) {
    this.directory = directory;
    this.bootstrap = bootstrap;
    this.topic = topic;
    this.mainClassName = mainClassName;
  }

  /** Creates the topic. Three further producers add 1,000 records/s each to the given rate. */
  public void record(int recordsPerSecond, Duration duration)
      throws IOException, InterruptedException {
    Files.createDirectories(directory);
    List<String> racks;
    try (RangelogClient client = RangelogClient.connect(bootstrap)) {
      TopicSettings settings =
          TopicSettings.newBuilder().setRetentionMillis(RETENTION.toMillis()).build();
      client.getAdmin().createTopic(topic, INITIAL_RANGE_COUNT, settings);
      racks =
          client.getAdmin().getClusterStatus().getBrokersList().stream()
              .map(broker -> broker.getEndpoint().getRack())
              .distinct()
              .toList();
    }
    long originNanos = System.nanoTime() + WARM_UP.toNanos();
    long endNanos = originNanos + duration.toNanos();
    long intervalNanos = MAIN_PRODUCER_COUNT * 1_000_000_000L / recordsPerSecond;
    List<Thread> writers = new ArrayList<>();
    List<SenderStarted> profiles = new ArrayList<>();
    for (int i = 0; i < MAIN_PRODUCER_COUNT; i++) {
      profiles.add(new SenderStarted(/* sequenced= */ false, /* shortTimeout= */ false));
    }
    profiles.add(new SenderStarted(/* sequenced= */ true, /* shortTimeout= */ false));
    profiles.add(new SenderStarted(/* sequenced= */ true, /* shortTimeout= */ true));
    profiles.add(new SenderStarted(/* sequenced= */ false, /* shortTimeout= */ true));
    for (int i = 0; i < profiles.size(); i++) {
      int producer = i;
      SenderStarted profile = profiles.get(i);
      ClientConfig.Builder config = ClientConfig.createBuilder(bootstrap);
      if (profile.shortTimeout()) {
        config.setSendTimeout(SHORT_TIMEOUT);
      }
      long interval = i < MAIN_PRODUCER_COUNT ? intervalNanos : SIDE_INTERVAL_NANOS;
      writers.add(
          startClient(
              HistoryFile.SENDER_PREFIX + i,
              config,
              (history, client) ->
                  new Sender(history, client, topic, producer, profile)
                      .sendRecords(originNanos, interval, originNanos, endNanos)));
    }
    writers.add(
        startClient(
            HistoryFile.ADMIN,
            ClientConfig.createBuilder(bootstrap),
            (history, client) -> changeRanges(history, client.getAdmin(), endNanos)));

    // Different racks make the readers prefer different replicas.
    AtomicBoolean stopped = new AtomicBoolean();
    String prefix = HistoryFile.READER_PREFIX;
    List<Thread> readers =
        List.of(
            startReader(HistoryFile.TAIL_READER, racks, 0, Reader::followTail, stopped),
            startReader(prefix + "resume", racks, 1, Reader::resumeRepeatedly, stopped),
            startReader(prefix + "bounds", racks, 2, Reader::probeBounds, stopped));

    restartOutboxProcesses(originNanos, endNanos);
    for (Thread writer : writers) {
      writer.join();
    }
    stopped.set(true);
    for (Thread reader : readers) {
      reader.join();
    }
  }

  /** Reads the whole topic. Call it after {@link #record} has returned. */
  public void readBack() throws InterruptedException {
    startClient(
            HistoryFile.READ_BACK,
            ClientConfig.createBuilder(bootstrap),
            (history, client) -> new Reader(history, client, topic).readAll())
        .join();
  }

  /** Sends the same producer ID and sequences as a sender of {@link #record}, until killed. */
  public void runOutboxProcess(long originNanos, long endNanos) throws InterruptedException {
    SenderStarted profile = new SenderStarted(/* sequenced= */ true, /* shortTimeout= */ false);
    long startNanos = System.nanoTime() - OUTBOX_REWIND.toNanos();
    startClient(
            HistoryFile.SENDER_PREFIX + "outbox-" + System.nanoTime(),
            ClientConfig.createBuilder(bootstrap),
            (history, client) ->
                new Sender(history, client, topic, OUTBOX_PRODUCER, profile)
                    .sendRecords(originNanos, SIDE_INTERVAL_NANOS, startNanos, endNanos))
        .join();
  }

  private void restartOutboxProcesses(long originNanos, long endNanos)
      throws IOException, InterruptedException {
    SplittableRandom random = new SplittableRandom();
    while (System.nanoTime() < endNanos) {
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "--enable-native-access=ALL-UNNAMED",
                  "--sun-misc-unsafe-memory-access=allow",
                  "-XX:TieredStopAtLevel=1",
                  "-XX:+UseSerialGC",
                  "-cp",
                  System.getProperty("java.class.path"),
                  mainClassName,
                  OUTBOX_COMMAND,
                  directory.toString(),
                  bootstrap,
                  topic,
                  Long.toString(originNanos),
                  Long.toString(endNanos))
              .inheritIO()
              .start();
      process.waitFor(random.nextInt(5_000, 20_000), TimeUnit.MILLISECONDS);
      process.destroyForcibly().waitFor();
    }
  }

  private void changeRanges(HistoryFile history, Admin admin, long endNanos) {
    history.append(new Event.ClockSampled(System.nanoTime(), System.currentTimeMillis()));
    SplittableRandom random = new SplittableRandom();
    int rangeCount = INITIAL_RANGE_COUNT;
    while (System.nanoTime() < endNanos) {
      Kind resize = random.nextInt(16, 96) > rangeCount ? Kind.SPLIT : Kind.MERGE;
      Kind kind = random.nextInt(3) == 0 ? Kind.HANDOFF : resize;
      long invokedNanos = System.nanoTime();
      try {
        TopicState state = admin.forceOperations(topic, kind, random.nextInt(1, 5));
        rangeCount = state.getRangeCount();
        history.append(
            new Event.TopicSampled(
                System.nanoTime(),
                state.getSplitCount(),
                state.getMergeCount(),
                state.getHandoffCount(),
                state.getRecoveryCount()));
      } catch (RangelogException e) {
        String error = e.getMessage() + " (forced " + kind + ")";
        history.append(new Event.CallFailed(System.nanoTime(), invokedNanos, error));
      }
      LockSupport.parkNanos(random.nextLong(200_000_000));
    }
  }

  private Thread startReader(
      String name,
      List<String> racks,
      int rackIndex,
      BiConsumer<Reader, BooleanSupplier> task,
      AtomicBoolean stopped) {
    return startClient(
        name,
        ClientConfig.createBuilder(bootstrap).setRack(racks.get(rackIndex % racks.size())),
        (history, client) -> task.accept(new Reader(history, client, topic), stopped::get));
  }

  private Thread startClient(
      String name, ClientConfig.Builder config, BiConsumer<HistoryFile, RangelogClient> task) {
    return Thread.ofPlatform()
        .name(name)
        .start(
            () -> {
              try (HistoryFile history = new HistoryFile(directory.resolve(name));
                  RangelogClient client = RangelogClient.connect(config.build())) {
                task.accept(history, client);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }
}
