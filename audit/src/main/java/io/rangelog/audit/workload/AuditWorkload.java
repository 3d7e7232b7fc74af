package io.rangelog.audit.workload;

import io.rangelog.audit.history.HistoryEvent;
import io.rangelog.audit.history.HistoryEvent.SenderStarted;
import io.rangelog.audit.history.HistoryFile;
import io.rangelog.client.Admin;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ForceOperations.Kind;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Runs senders, readers, groups and range operations, each with its own client and history file.
 */
public final class AuditWorkload {
  /** The command by which the main class starts {@link #runOutboxProcess}. */
  public static final String OUTBOX_COMMAND = "outbox";

  /** Shorter than an injected clock step, so that an early deletion shows as a loss. */
  private static final Duration RETENTION = Duration.ofHours(2);

  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);
  private static final Duration WARM_UP = Duration.ofSeconds(3);
  private static final Duration OUTBOX_REWIND = Duration.ofSeconds(5);

  /** Every broker then leads the topic, so that the producers of a large cluster forward. */
  private static final int INITIAL_RANGES_PER_BROKER = 16;

  private static final int MAIN_PRODUCER_COUNT = 2;
  private static final int OUTBOX_PRODUCER = MAIN_PRODUCER_COUNT;
  private static final long SIDE_INTERVAL_NANOS = 1_000_000;

  private final ClientLauncher launcher;
  private final Cluster cluster;
  private final String topic;

  public AuditWorkload(ClientLauncher launcher) {
    this.launcher = launcher;
    cluster = launcher.cluster();
    topic = launcher.topic();
  }

  /** Creates the topic. Further producers add 3,000 records/s to the given rate, and HTTP 500. */
  public void record(int recordsPerSecond, Duration duration)
      throws IOException, InterruptedException {
    Files.createDirectories(launcher.directory());
    List<String> racks;
    try (RangelogClient client = launcher.connectClient(Credential.ADMIN)) {
      TopicSettings settings =
          TopicSettings.newBuilder().setRetentionMillis(RETENTION.toMillis()).build();
      List<ClusterStatus.Broker> brokers = client.getAdmin().getClusterStatus().getBrokersList();
      client.getAdmin().createTopic(topic, INITIAL_RANGES_PER_BROKER * brokers.size(), settings);
      racks = brokers.stream().map(broker -> broker.getEndpoint().getRack()).distinct().toList();
    }
    long originNanos = System.nanoTime() + WARM_UP.toNanos();
    long endNanos = originNanos + duration.toNanos();
    List<Thread> writers = startSenders(recordsPerSecond, originNanos, endNanos);
    writers.add(
        launcher.startClient(
            HistoryFile.ADMIN,
            Credential.ADMIN,
            (history, client) -> changeRanges(history, client.getAdmin(), endNanos)));
    AtomicBoolean stopped = new AtomicBoolean();
    List<Thread> readers = startReaders(racks, stopped::get);
    readers.addAll(new GroupWorkload(launcher).startGroups(endNanos, stopped::get));
    if (cluster.securityDirectory() != null) {
      readers.add(new AccessWorkload(launcher).startCallers(endNanos));
    }

    SplittableRandom random = new SplittableRandom();
    while (System.nanoTime() < endNanos) {
      Process process = launcher.startProcess(OUTBOX_COMMAND, originNanos, endNanos);
      process.waitFor(random.nextInt(5_000, 20_000), TimeUnit.MILLISECONDS);
      process.destroyForcibly().waitFor();
    }
    ClientLauncher.joinThreads(writers);
    stopped.set(true);
    ClientLauncher.joinThreads(readers);
  }

  /** Reads the whole topic. Call it after {@link #record} has returned. */
  public void readBack() throws InterruptedException {
    launcher
        .startClient(
            HistoryFile.READ_BACK,
            Credential.CONSUME,
            (history, client) -> new AuditReader(history, client, null, topic).readAll())
        .join();
  }

  /** Sends the same producer ID and sequences as a sender of {@link #record}, until killed. */
  public void runOutboxProcess(long originNanos, long endNanos) throws InterruptedException {
    SenderStarted profile = new SenderStarted(/* sequenced= */ true, /* shortTimeout= */ false);
    long startNanos = System.nanoTime() - OUTBOX_REWIND.toNanos();
    launcher
        .startClient(
            HistoryFile.SENDER_PREFIX + "outbox-" + System.nanoTime(),
            Credential.PRODUCE,
            (history, client) ->
                new AuditSender(history, client, topic, OUTBOX_PRODUCER, profile)
                    .sendRecords(originNanos, SIDE_INTERVAL_NANOS, startNanos, endNanos))
        .join();
  }

  private List<Thread> startSenders(int recordsPerSecond, long originNanos, long endNanos) {
    long intervalNanos = MAIN_PRODUCER_COUNT * 1_000_000_000L / recordsPerSecond;
    List<Thread> senders = new ArrayList<>();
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
      ClientConfig.Builder config = cluster.createConfig(Credential.PRODUCE);
      if (profile.shortTimeout()) {
        config.setSendTimeout(SHORT_TIMEOUT);
      }
      long interval = i < MAIN_PRODUCER_COUNT ? intervalNanos : SIDE_INTERVAL_NANOS;
      senders.add(
          launcher.startClient(
              HistoryFile.SENDER_PREFIX + i,
              config,
              (history, client) ->
                  new AuditSender(history, client, topic, producer, profile)
                      .sendRecords(originNanos, interval, originNanos, endNanos)));
    }
    if (cluster.hasHttp()) {
      HttpApi http = new HttpApi(cluster, Credential.PRODUCE, topic);
      senders.add(
          launcher.startThread(
              HistoryFile.SENDER_PREFIX + "http",
              history -> new HttpSender(history, http).sendRecords(originNanos, endNanos)));
    }
    return senders;
  }

  /** Different racks make the readers prefer different replicas. */
  private List<Thread> startReaders(List<String> racks, BooleanSupplier stopped) {
    String prefix = HistoryFile.READER_PREFIX;
    List<String> names = List.of(HistoryFile.TAIL_READER, prefix + "resume", prefix + "bounds");
    List<BiConsumer<AuditReader, BooleanSupplier>> tasks =
        List.of(AuditReader::followTail, AuditReader::resumeRepeatedly, AuditReader::probeBounds);
    List<Thread> readers = new ArrayList<>();
    for (int i = 0; i < tasks.size(); i++) {
      BiConsumer<AuditReader, BooleanSupplier> task = tasks.get(i);
      readers.add(
          launcher.startClient(
              names.get(i),
              cluster.createConfig(Credential.CONSUME).setRack(racks.get(i % racks.size())),
              (history, client) ->
                  task.accept(new AuditReader(history, client, null, topic), stopped)));
      if (cluster.hasHttp()) {
        BiConsumer<AuditReader, BooleanSupplier> httpTask =
            i == 0 ? AuditReader::followWithReconnects : task;
        HttpApi http = new HttpApi(cluster, Credential.CONSUME, topic);
        readers.add(
            launcher.startClient(
                names.get(i) + "-http",
                Credential.CONSUME,
                (history, client) ->
                    httpTask.accept(new AuditReader(history, client, http, topic), stopped)));
      }
    }
    return readers;
  }

  private void changeRanges(HistoryFile history, Admin admin, long endNanos) {
    history.append(new HistoryEvent.ClockSampled(System.nanoTime(), System.currentTimeMillis()));
    SplittableRandom random = new SplittableRandom();
    int rangeCount = 0;
    while (System.nanoTime() < endNanos) {
      Kind resize = random.nextInt(16, 96) > rangeCount ? Kind.SPLIT : Kind.MERGE;
      Kind kind = random.nextInt(3) == 0 ? Kind.HANDOFF : resize;
      long invokedNanos = System.nanoTime();
      try {
        TopicState state = admin.forceOperations(topic, kind, random.nextInt(1, 5));
        rangeCount = state.getRangeCount();
        history.append(
            new HistoryEvent.TopicSampled(
                System.nanoTime(),
                state.getSplitCount(),
                state.getMergeCount(),
                state.getHandoffCount(),
                state.getRecoveryCount()));
      } catch (RangelogException e) {
        history.appendFailure(invokedNanos, e.getMessage() + " (forced " + kind + ")");
      }
      LockSupport.parkNanos(random.nextLong(200_000_000));
    }
  }
}
