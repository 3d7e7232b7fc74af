package io.rangelog.simulator.loss;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.ErrorCode;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.scenario.TopicPlan;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.ClientSession;
import io.rangelog.simulator.workload.LookupCaller;
import io.rangelog.simulator.workload.MemoryCheckpointStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The topics of a loss run, and the applications that keep running through its incidents. */
final class LossWorkload {
  private static final long RETENTION_NANOS = TimeUnit.DAYS.toNanos(7);
  private static final List<ForceOperations.Kind> OPERATION_KINDS =
      List.of(ForceOperations.Kind.SPLIT, ForceOperations.Kind.MERGE, ForceOperations.Kind.HANDOFF);

  private final RandomGenerator random;
  private final History history;
  private final LossOptions options;
  private final long seed;
  private final ClientHost adminHost;
  private final List<Runnable> workerStarters = new ArrayList<>();
  private final List<Runnable> operationStarters = new ArrayList<>();
  private final List<ClientHost> clientHosts;
  private final Map<HistoryTopic, List<ReadLog>> readsByTopic = new LinkedHashMap<>();
  private final List<RetryingWriter> writers = new ArrayList<>();
  private final List<ResumingReader> readers = new ArrayList<>();
  private final LookupCaller lookups;
  private int topicCount;
  private int pendingCreationCount;
  private boolean stopped;

  LossWorkload(
      Scheduler scheduler,
      SimulatedNetwork network,
      History history,
      SimulationScenario scenario,
      LossOptions options) {
    this.options = options;
    this.random = scheduler.splitRandom();
    this.history = history;
    this.seed = scenario.seed();
    ClientConfig.Builder config = ClientConfig.createBuilder(scenario.getSeedAddresses());
    this.adminHost = new ClientHost(scheduler, network, "admin", config);
    this.clientHosts =
        IntStream.range(0, scenario.clientCount())
            .mapToObj(index -> new ClientHost(scheduler, network, "client" + index, config))
            .toList();
    this.lookups =
        new LookupCaller(
            new SplittableRandom(seed),
            history,
            _ -> true,
            error -> history.isLossAccepted() && error.getCode() == ErrorCode.TOPIC_NOT_FOUND);
    if (scenario.runsLookups()) {
      clientHosts.forEach(host -> host.addApplication(lookups));
    }
  }

  /** Returns the session of a client that is never paused. */
  ClientSession getAdminSession() {
    return adminHost.getSession();
  }

  ClientHost getAdminHost() {
    return adminHost;
  }

  List<ClientHost> getClientHosts() {
    return clientHosts;
  }

  Map<HistoryTopic, List<ReadLog>> getReadsByTopic() {
    return readsByTopic;
  }

  /** Creates a topic, and starts its applications once it exists. */
  void addTopic() {
    pendingCreationCount++;
    createTopic(
        new TopicPlan(
            new HistoryTopic(
                "topic" + topicCount++,
                options.usesRetention() && random.nextBoolean()
                    ? Draws.drawNanos(random, 10_000, 60_000)
                    : RETENTION_NANOS),
            Draws.drawCount(random, 1, 4),
            /* autoscale= */ Draws.drawChance(random, 0.3),
            /* splitRecordsPerSecond= */ Draws.drawLogUniform(random, 2, 100),
            /* keyCount= */ Draws.drawCount(random, 2, 100)));
  }

  /** Replaces all client processes, as a new cluster ID requires. No creation may be pending. */
  void restartClients() {
    Stream.concat(Stream.of(adminHost), clientHosts.stream())
        .forEach(
            host -> {
              host.getProcess().crash();
              host.restart();
            });
  }

  /** Follows {@link #restartClients}. */
  void restartApplications() {
    writers.forEach(writer -> writer.restart(drawSession()));
    readers.forEach(reader -> reader.restart(drawSession()));
    workerStarters.forEach(Runnable::run);
    operationStarters.forEach(Runnable::run);
  }

  /** Starts no more sends, forced operations or lag. */
  void stop() {
    stopped = true;
    lookups.stop();
    writers.forEach(RetryingWriter::stop);
    readers.forEach(ResumingReader::stopLagging);
  }

  /** Returns whether records of {@code topic} may expire during a run. */
  static boolean hasShortRetention(HistoryTopic topic) {
    return topic.retentionNanos() < RETENTION_NANOS;
  }

  /**
   * Raises each short retention, so that no final read expires. A call fails if its topic is gone.
   */
  List<CompletableFuture<TopicState>> stopRetention() {
    TopicSettings settings =
        TopicSettings.newBuilder()
            .setRetentionMillis(TimeUnit.NANOSECONDS.toMillis(RETENTION_NANOS))
            .build();
    return readsByTopic.keySet().stream()
        .filter(LossWorkload::hasShortRetention)
        .map(topic -> getAdminSession().client().getAdmin().alterTopicAsync(topic.name(), settings))
        .toList();
  }

  boolean hasPendingCreations() {
    return pendingCreationCount > 0;
  }

  boolean hasPendingSends() {
    return writers.stream().anyMatch(RetryingWriter::hasPendingSends);
  }

  /** Starts a read from earliest to the end. */
  ResumingReader startFinalRead(ReadLog log) {
    ResumingReader reader = new ResumingReader(getAdminSession(), random, history, log, true, 0);
    reader.start();
    return reader;
  }

  private void createTopic(TopicPlan plan) {
    getAdminSession()
        .handleResult(
            getAdminSession()
                .client()
                .getAdmin()
                .createTopicAsync(
                    plan.topic().name(), plan.rangeCount(), plan.createSettings(seed)),
            _ -> startApplications(plan),
            failure -> {
              if (ClientSession.hasCode(failure, ErrorCode.TOPIC_ALREADY_EXISTS)) {
                startApplications(plan);
              } else {
                ClientSession.requireCode(failure, ErrorCode.TIMEOUT);
                createTopic(plan);
              }
            });
  }

  private void startApplications(TopicPlan plan) {
    pendingCreationCount--;
    HistoryTopic topic = plan.topic();
    List<ReadLog> reads = new ArrayList<>();
    readsByTopic.put(topic, reads);
    for (int index = random.nextInt(2); index >= 0; index--) {
      ClientSession session = random.nextBoolean() ? getAdminSession() : drawSession();
      writers.add(
          new RetryingWriter(session, random, history, plan, "writer" + index, getRateFactor()));
      session.loop().execute(writers.getLast()::start);
    }
    for (long maxLagNanos : List.of(0L, Draws.drawNanos(random, 1_000, 30_000))) {
      ClientSession session = drawSession();
      reads.add(new ReadLog(topic, "reader" + reads.size(), /* atLeastOnce= */ false));
      readers.add(
          new ResumingReader(session, random, history, reads.getLast(), false, maxLagNanos));
      session.loop().execute(readers.getLast()::start);
    }
    if (random.nextBoolean()) {
      MemoryCheckpointStore store = random.nextBoolean() ? new MemoryCheckpointStore() : null;
      reads.add(new ReadLog(topic, store == null ? "group" : "group with a store", store == null));
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        ReadLog log = reads.getLast();
        workerStarters.add(
            () -> {
              ClientSession session = drawSession();
              if (!log.hasEnded()) {
                session
                    .loop()
                    .execute(new RejoiningWorker(session, history, log, store)::joinGroup);
              }
            });
        workerStarters.getLast().run();
      }
    }
    if (options.usesClockSteps()) {
      reads.forEach(read -> read.allowReusedPositions(getAdminSession().scheduler()::getNowNanos));
    }
    if (random.nextBoolean() || options.losesSites()) {
      long maxGapNanos = Draws.drawNanos(random, 2_000, 30_000) / getRateFactor();
      operationStarters.add(() -> scheduleOperation(topic, maxGapNanos));
      operationStarters.getLast().run();
    }
  }

  /** The cut of a restore point must often fall into a handoff with records. */
  private int getRateFactor() {
    return options.losesSites() ? 8 : 1;
  }

  private ClientSession drawSession() {
    return Draws.drawElement(random, clientHosts).getSession();
  }

  private void scheduleOperation(HistoryTopic topic, long maxGapNanos) {
    getAdminSession()
        .loop()
        .schedule(random.nextLong(maxGapNanos), () -> forceOperation(topic, maxGapNanos));
  }

  private void forceOperation(HistoryTopic topic, long maxGapNanos) {
    if (stopped) {
      return;
    }
    getAdminSession()
        .handleResult(
            getAdminSession()
                .client()
                .getAdmin()
                .forceOperationsAsync(topic.name(), Draws.drawElement(random, OPERATION_KINDS), 1),
            _ -> scheduleOperation(topic, maxGapNanos),
            failure -> {
              ClientSession.requireCode(
                  failure,
                  ErrorCode.TIMEOUT,
                  ErrorCode.INVALID_ARGUMENT,
                  ErrorCode.TOPIC_NOT_FOUND);
              scheduleOperation(topic, maxGapNanos);
            });
  }
}
