package io.rangelog.simulator.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.Admin;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.PipelineRecords;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.workload.Application;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.ClientSession;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Creates the topics, the source and the workers of a run's pipeline, and checks its result. */
public final class Pipeline {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(150);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final List<ForceOperations.Kind> OPERATION_KINDS =
      List.of(ForceOperations.Kind.SPLIT, ForceOperations.Kind.MERGE, ForceOperations.Kind.HANDOFF);

  private final RandomGenerator random;
  private final History history;
  private final ClientHost stableHost;
  private final List<ClientHost> workerHosts;
  private final List<Stage> stages = new ArrayList<>();
  private final List<String> sourceTopics = new ArrayList<>(List.of("pipeline-input"));
  private final Set<String> topics = new LinkedHashSet<>();
  private final int keyCount;
  private final long maxSendGapNanos;
  private final double irregularityProbability;
  private int createdTopicCount;
  private boolean stopped;
  private boolean spansUpgrade;
  private @Nullable List<Runnable> deferredStarts;

  /** An explicit error after a loss, with which the application gives up. */
  private @Nullable Throwable failure;

  /** No fault may pause {@code stableHost}. */
  public Pipeline(
      RandomGenerator random,
      History history,
      ClientHost stableHost,
      List<ClientHost> workerHosts) {
    this.random = random;
    this.history = history;
    this.stableHost = stableHost;
    this.workerHosts = workerHosts;
    this.keyCount = Draws.drawCount(random, 2, 40);
    this.maxSendGapNanos = Draws.drawNanos(random, 500, 5_000);
    this.irregularityProbability = random.nextDouble(0.05);
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      String inputTopic = stages.isEmpty() ? sourceTopics.getFirst() : stages.getLast().outputTopic;
      List<String> inputTopics = new ArrayList<>(List.of(inputTopic));
      if (Draws.drawChance(random, 0.4)) {
        // Its name sorts before or after the other one.
        sourceTopics.add((random.nextBoolean() ? "pipeline-a" : "pipeline-z") + stages.size());
        inputTopics.add(sourceTopics.getLast());
      }
      Stage stage = new Stage(stages.size(), inputTopics);
      stages.add(stage);
      topics.addAll(stage.inputTopics);
      topics.addAll(List.of(stage.outputTopic, stage.changelogTopic));
    }
  }

  /** Creates the topics, and then starts the applications. */
  public void start() {
    topics.forEach(this::createTopic);
  }

  /** The cluster starts on a release without outputs and joins, which it refuses at first. */
  public void expectUpgrade() {
    spansUpgrade = true;
  }

  public boolean isStarted() {
    return createdTopicCount == topics.size();
  }

  /** Keeps restarted client processes from using a cluster whose restore has not finished. */
  public void suspendStarts() {
    deferredStarts = new ArrayList<>();
  }

  public void resumeStarts() {
    List<Runnable> starts = Objects.requireNonNull(deferredStarts);
    deferredStarts = null;
    starts.forEach(Runnable::run);
  }

  /** Ends the source's sends, the forced operations and the workers' irregularities. */
  public void stop() {
    stopped = true;
  }

  /**
   * Waits until all stages are exact, and counts the events of the run.
   *
   * @param mayLoseData false if a copy of everything survives, so that no report excuses anything
   */
  public void checkStages(boolean mayLoseData, ObjLongConsumer<String> counter) {
    Scheduler scheduler = stableHost.getSession().scheduler();
    long deadlineNanos = scheduler.getNowNanos() + TIMEOUT_NANOS;
    long exactCount = 0;
    // The second pass finds the copies that a late publisher has stored.
    for (int passCount = 0; passCount < 2 && !hasFailed(); ) {
      scheduler.runFor(CHECK_INTERVAL_NANOS);
      Map<String, TopicScan> scansByTopic = scanTopics(scheduler);
      try {
        exactCount =
            hasFailed()
                ? 0
                : stages.stream()
                    .mapToLong(
                        stage ->
                            new StageChecker(
                                    stage, history.getPipelineRecords(), scansByTopic, mayLoseData)
                                .checkStage())
                    .sum();
        passCount++;
      } catch (Violation violation) {
        if (scheduler.getNowNanos() > deadlineNanos) {
          throw violation;
        }
      }
    }
    counter.accept(
        failure instanceof RangelogException error
            ? "pipelines ended by " + error.getCode()
            : "pipelines checked",
        1);
    counter.accept("pipeline inputs exact", exactCount);
    for (Stage stage : stages) {
      counter.accept("pipeline joins", stage.inputTopics.size() - 1);
      counter.accept("pipeline inputs", stage.attemptsByInput.size());
      counter.accept(
          "pipeline attempts", stage.attemptsByInput.values().stream().mapToInt(List::size).sum());
      counter.accept("pipeline reports of loss", stage.reportedLosses.size());
    }
  }

  RandomGenerator getRandom() {
    return random;
  }

  boolean isStopped() {
    return stopped;
  }

  boolean isLossAccepted() {
    return history.isLossAccepted();
  }

  /** A refusal that outlasts the upgrade leaves outputs missing, which the checker reports. */
  boolean isRefusedDuringUpgrade(Throwable error) {
    return spansUpgrade && ClientSession.hasCode(error, ErrorCode.UNSUPPORTED_VERSION);
  }

  boolean hasFailed() {
    return failure != null;
  }

  /** A loss can erase a topic, or the history of a group's cursor. */
  void fail(Throwable error) {
    if (!isLossAccepted()) {
      ClientSession.requireCode(error);
    }
    ClientSession.requireCode(error, ErrorCode.TOPIC_NOT_FOUND, ErrorCode.CURSOR_DIVERGED);
    failure = error;
  }

  LossSpan parseLoss(DataLostException error) {
    history.requireAcceptedLoss(error);
    return LossSpan.parseError(error);
  }

  boolean drawIrregularity() {
    return !stopped && Draws.drawChance(random, irregularityProbability);
  }

  String drawKey() {
    return PipelineRecords.KEY_PREFIX + random.nextInt(keyCount);
  }

  PipelineRecords.Entry createEntry(String topic, String key) {
    return history.getPipelineRecords().createEntry(topic, key);
  }

  PipelineRecords.Entry getEntry(ConsumerRecord record) {
    return history.getPipelineRecords().getEntry(record.getArray(), record.getValueOffset());
  }

  byte[] encodeValue(PipelineRecords.Entry entry) {
    return ByteBuffer.allocate(Draws.drawCount(random, Integer.BYTES, 200))
        .putInt(entry.id())
        .array();
  }

  private void createTopic(String topic) {
    ClientSession session = stableHost.getSession();
    session.handleResult(
        session
            .client()
            .getAdmin()
            .createTopicAsync(topic, random.nextInt(1, 3), TopicSettings.getDefaultInstance()),
        _ -> countCreatedTopic(),
        error -> {
          if (ClientSession.hasCode(error, ErrorCode.TOPIC_ALREADY_EXISTS)) {
            countCreatedTopic();
          } else {
            ClientSession.requireCode(error, ErrorCode.TIMEOUT, ErrorCode.RESOURCE_EXHAUSTED);
            session.loop().schedule(CHECK_INTERVAL_NANOS, () -> createTopic(topic));
          }
        });
  }

  private void countCreatedTopic() {
    if (++createdTopicCount < topics.size()) {
      return;
    }
    sourceTopics.forEach(
        topic -> addApplication(stableHost, session -> startSource(session, topic)));
    addApplication(stableHost, this::scheduleOperation);
    for (Stage stage : stages) {
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        addApplication(
            Draws.drawElement(random, workerHosts),
            session -> new StageWorker(this, stage, session).joinGroup());
      }
    }
  }

  private void addApplication(ClientHost host, Application application) {
    host.addApplication(
        session -> {
          if (deferredStarts == null) {
            application.start(session);
          } else {
            deferredStarts.add(() -> session.loop().execute(() -> application.start(session)));
          }
        });
  }

  private void startSource(ClientSession session, String topic) {
    session.handleResult(
        session.client().createProducerAsync(topic),
        producer -> sendRecords(session, topic, producer),
        error -> {
          if (ClientSession.hasCode(error, ErrorCode.TIMEOUT)) {
            startSource(session, topic);
          } else {
            fail(error);
          }
        });
  }

  /** The checker starts from the stored inputs, so the outcomes of these sends do not matter. */
  private void sendRecords(ClientSession session, String topic, Producer producer) {
    if (!stopped) {
      for (int count = Draws.drawCount(random, 1, 5); count > 0; count--) {
        PipelineRecords.Entry entry = createEntry(topic, drawKey());
        var _ = producer.trySend(entry.key().getBytes(UTF_8), encodeValue(entry));
      }
      session
          .loop()
          .schedule(random.nextLong(maxSendGapNanos), () -> sendRecords(session, topic, producer));
    }
  }

  /** Splits, merges and moves the pipeline's topics, including its staging topics. */
  private void scheduleOperation(ClientSession session) {
    Admin admin = session.client().getAdmin();
    Function<List<String>, CompletableFuture<TopicState>> forceOperation =
        names -> {
          List<String> ownNames =
              names.stream().filter(name -> name.contains("pipeline-")).toList();
          return ownNames.isEmpty() || stopped
              ? CompletableFuture.completedFuture(TopicState.getDefaultInstance())
              : admin.forceOperationsAsync(
                  Draws.drawElement(random, ownNames),
                  Draws.drawElement(random, OPERATION_KINDS),
                  1);
        };
    if (!stopped) {
      session
          .loop()
          .schedule(
              Draws.drawNanos(random, 1_000, 20_000),
              () ->
                  session.handleResult(
                      admin.listTopicsAsync().thenCompose(forceOperation),
                      _ -> scheduleOperation(session),
                      _ -> scheduleOperation(session)));
    }
  }

  private Map<String, TopicScan> scanTopics(Scheduler scheduler) {
    if (!scheduler.runUntil(this::isStarted, TIMEOUT_NANOS)) {
      throw new Violation(Property.CONVERGENCE, "the pipeline's topics were not created");
    }
    Map<String, TopicScan> scansByTopic = new HashMap<>();
    for (String topic : topics) {
      new TopicScan(
              this,
              stableHost.getSession(),
              topic,
              /* keys= */ null,
              scan -> scansByTopic.put(topic, scan))
          .readFrom(StartPosition.earliest());
    }
    if (!scheduler.runUntil(() -> scansByTopic.size() == topics.size(), TIMEOUT_NANOS)) {
      throw new Violation(
          Property.CONVERGENCE, "of %s, only %s were read", topics, scansByTopic.keySet());
    }
    return scansByTopic;
  }
}
