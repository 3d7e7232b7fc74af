package io.rangelog.simulator.workload;

import io.rangelog.client.Admin;
import io.rangelog.client.ErrorCode;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.scenario.TopicPlan;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Creates one topic, then forces splits, merges and handoffs on it and alters its compression, one
 * call at a time.
 */
final class Operator implements Application {
  private static final List<ForceOperations.Kind> KINDS =
      List.of(
          ForceOperations.Kind.SPLIT,
          ForceOperations.Kind.MERGE,
          ForceOperations.Kind.HANDOFF,
          ForceOperations.Kind.HANDOFF);

  private final RandomGenerator random;
  private final RandomGenerator compressionRandom;
  private final double compressionChangeProbability;
  private final TopicPlan plan;
  private final TopicSettings settings;
  private final Runnable onCreated;
  private final long maxGapNanos;
  private boolean isCompressed = true;
  private boolean created;
  private boolean calling;
  private boolean stopped;

  Operator(
      RandomGenerator random, TopicPlan plan, SimulationScenario scenario, Runnable onCreated) {
    long seed = scenario.seed();
    this.settings = plan.createSettings(seed);
    this.compressionRandom = new SplittableRandom(seed + plan.topic().name().hashCode());
    // The setting is refused until an upgrade is finalized.
    this.compressionChangeProbability =
        !scenario.mixesReleases() && Draws.drawChance(compressionRandom, 0.3) ? 0.3 : 0;
    this.random = random;
    this.plan = plan;
    this.onCreated = onCreated;
    this.maxGapNanos = Draws.drawNanos(random, 300, 30_000);
  }

  @Override
  public void start(ClientSession session) {
    Admin admin = session.client().getAdmin();
    session.handleResult(
        admin.createTopicAsync(plan.topic().name(), plan.rangeCount(), settings),
        _ -> finishCreation(session),
        failure -> {
          // A call that timed out may have created the topic.
          if (ClientSession.hasCode(failure, ErrorCode.TOPIC_ALREADY_EXISTS)) {
            finishCreation(session);
          } else {
            ClientSession.requireCode(failure, ErrorCode.TIMEOUT);
            start(session);
          }
        });
  }

  void stop() {
    stopped = true;
  }

  boolean isCreated() {
    return created;
  }

  @Override
  public String toString() {
    return "operator of " + plan.topic().name();
  }

  boolean isCalling() {
    return calling;
  }

  private void finishCreation(ClientSession session) {
    created = true;
    onCreated.run();
    scheduleCall(session);
  }

  private void scheduleCall(ClientSession session) {
    calling = false;
    session.loop().schedule(random.nextLong(maxGapNanos), () -> forceOperations(session));
  }

  /** The open streams then hold blocks of both kinds. The next forced operation follows at once. */
  private void toggleCompression(ClientSession session) {
    isCompressed = !isCompressed;
    TopicSettings altered =
        TopicSettings.newBuilder()
            .setCompression(
                isCompressed ? TopicSettings.Compression.ZSTD : TopicSettings.Compression.NONE)
            .build();
    calling = true;
    Runnable onEnded =
        () -> {
          calling = false;
          forceOperations(session);
        };
    session.handleResult(
        session.client().getAdmin().alterTopicAsync(plan.topic().name(), altered),
        _ -> onEnded.run(),
        failure -> {
          ClientSession.requireCode(failure, ErrorCode.TIMEOUT);
          onEnded.run();
        });
  }

  private void forceOperations(ClientSession session) {
    if (stopped) {
      return;
    }
    if (Draws.drawChance(compressionRandom, compressionChangeProbability)) {
      toggleCompression(session);
      return;
    }
    ForceOperations.Builder operations =
        ForceOperations.newBuilder()
            .setKind(Draws.drawElement(random, KINDS))
            .setCount(Draws.drawCount(random, 1, 6));
    if (operations.getKind() == ForceOperations.Kind.HANDOFF && random.nextBoolean()) {
      String hotKey = Traffic.drawKey(random, plan);
      operations.setCount(1).setKeyHash(Hashes.hashKey(hotKey.getBytes(StandardCharsets.UTF_8)));
    }
    calling = true;
    session.handleResult(
        session.client().getAdmin().forceOperationsAsync(plan.topic().name(), operations.build()),
        _ -> scheduleCall(session),
        failure -> {
          // The topic may have too few ranges to merge, or the cluster no other replica set.
          ClientSession.requireCode(failure, ErrorCode.TIMEOUT, ErrorCode.INVALID_ARGUMENT);
          scheduleCall(session);
        });
  }
}
