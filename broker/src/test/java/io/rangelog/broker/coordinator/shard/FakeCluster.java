package io.rangelog.broker.coordinator.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.cluster.ShardCoordinator;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.metadata.Effects;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.consensus.proto.Watermarks;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.CreateTopic;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/** A real topic shard in virtual time. Raft, gossip and the brokers' data planes are fakes. */
final class FakeCluster {
  static final String TOPIC_NAME = "parcels";
  static final long LATENCY_NANOS = MILLISECONDS.toNanos(1);

  record SentCommand(int brokerId, StreamCommand command) {}

  final Scheduler scheduler;
  final RandomGenerator random;
  final SimulatedProcess process;
  final List<FakeBroker> brokers = new ArrayList<>();
  final List<SentCommand> sentCommands = new ArrayList<>();
  final Map<Long, Long> markerPositionsByStreamId = new TreeMap<>();

  /** The records per second of each interval, in every topic. */
  ToDoubleFunction<HashInterval> traffic = interval -> 0;

  /** The part of {@link #traffic} that has one key. */
  ToDoubleFunction<HashInterval> hotKeyTraffic = interval -> 0;

  BiPredicate<Integer, StreamCommand> dropsCommand = (brokerId, command) -> false;
  int recordBytes = 220;
  double lossProbability;

  /** Carries the messages between the shard and the planner. */
  Consumer<StreamReports> plannerLink = this::sendReports;

  FeatureVersion featureVersion = FeatureVersion.NEWEST;
  DeclaredLosses losses = DeclaredLosses.NONE;
  long commandDelayNanos;
  List<FakeBroker> brokersDownDuringApply = List.of();

  /** The coordinator runs on, but can neither commit nor confirm its leadership. */
  boolean deposed;

  final RangeBudget rangeBudget = new RangeBudget(1_000_000);

  private final CoordinatorConfig config;
  private final EventLoop loop;
  private TopicShard shard;
  private ShardCoordinator coordinator;
  private int term;
  private long lastIdempotencyKey;

  FakeCluster(int brokerCount) {
    this(brokerCount, 1);
  }

  FakeCluster(int brokerCount, long seed) {
    this(brokerCount, seed, CoordinatorConfig.createDefault());
  }

  FakeCluster(int brokerCount, long seed, CoordinatorConfig config) {
    this.config = config;
    scheduler = new Scheduler(seed);
    random = scheduler.splitRandom();
    process = scheduler.createProcess("coordinator");
    loop = process.createLoop("control");
    shard = new TopicShard(3, config, rangeBudget, loop);
    for (int i = 0; i < brokerCount; i++) {
      brokers.add(new FakeBroker(this, i));
    }
    coordinator = shard.startCoordinator(new Context(term));
  }

  static double getWidthFraction(HashInterval interval) {
    return Math.scalb((double) ((interval.last() - interval.first()) >>> 11) + 1, -53);
  }

  void setUniformTraffic(double recordsPerSecond) {
    traffic = interval -> recordsPerSecond * getWidthFraction(interval);
  }

  ShardMetadata getMetadata() {
    return shard.getMetadata();
  }

  Topic getTopic() {
    return getMetadata().findTopic(TOPIC_NAME);
  }

  /** Returns the stream of hash 0. */
  OpenStream getStream() {
    return getTopic().getOwner(0);
  }

  /** Returns the part of the topic's hash space that the broker leads. */
  double computeKeyFraction(int leaderId) {
    return getTopic().getOpenStreams().stream()
        .filter(stream -> stream.getLeaderId() == leaderId)
        .flatMap(stream -> stream.getOwnedIntervals().stream())
        .mapToDouble(HashInterval::getKeyFraction)
        .sum();
  }

  FakeBroker getReplica(OpenStream stream, int index) {
    return brokers.get(stream.getBrokerIds().get(index));
  }

  void addBroker() {
    brokers.add(new FakeBroker(this, brokers.size()));
    publishGossip();
  }

  void publishGossip() {
    loop.execute(() -> coordinator.onBrokersChanged());
  }

  /** Starts a new term from a snapshot. Proposals that are not yet applied are lost. */
  void replaceCoordinator() {
    coordinator.stop();
    byte[] snapshot = shard.createSnapshot();
    shard = new TopicShard(3, config, rangeBudget, loop);
    shard.loadSnapshot(snapshot);
    coordinator = shard.startCoordinator(new Context(++term));
  }

  /** Starts a new term from {@code snapshot}, as if the later log entries had been lost. */
  void loseEntriesAfter(byte[] snapshot) {
    coordinator.stop();
    shard = new TopicShard(3, config, rangeBudget, loop);
    shard.loadSnapshot(snapshot);
    shard.onEpochStarted((long) ++term << Integer.SIZE);
    shard.onEntriesLost(term);
    coordinator = shard.startCoordinator(new Context(term));
  }

  /** Starts a new term with a restore of a shard that has had no command of a later format. */
  void restoreEmptyShard() {
    coordinator.stop();
    shard = new TopicShard(3, config, rangeBudget, loop);
    shard.onEpochStarted((long) ++term << Integer.SIZE);
    shard.onClusterRestored(Watermarks.getDefaultInstance());
    shard.onEntriesLost(term);
    coordinator = shard.startCoordinator(new Context(term));
  }

  void runForSeconds(double seconds) {
    scheduler.runFor((long) (seconds * SECONDS.toNanos(1)));
  }

  void waitUntil(BooleanSupplier condition, double timeoutSeconds) {
    assertThat(scheduler.runUntil(condition, (long) (timeoutSeconds * SECONDS.toNanos(1))))
        .as("condition holds within %s s", timeoutSeconds)
        .isTrue();
  }

  void waitUntilReplaced(OpenStream stream, double timeoutSeconds) {
    waitUntil(() -> !isOpen(stream) && getTopic().getPendingOperations().isEmpty(), timeoutSeconds);
  }

  boolean isOpen(OpenStream stream) {
    return getMetadata().findOpenStream(stream.getStreamId()) != null;
  }

  ControlRequest.Builder createRequest() {
    return ControlRequest.newBuilder()
        .setTopicName(TOPIC_NAME)
        .setIdempotencyKey(++lastIdempotencyKey);
  }

  void sendRequest(ControlRequest.Builder request, Consumer<ControlResponse> responder) {
    coordinator.onRequest(request.build(), responder);
  }

  ControlResponse executeRequest(ControlRequest.Builder request) {
    List<ControlResponse> responses = new ArrayList<>();
    sendRequest(request, responses::add);
    waitUntil(() -> !responses.isEmpty(), 1);
    return responses.getFirst();
  }

  void createTopic(int rangeCount) {
    createTopic(TOPIC_NAME, rangeCount, TopicSettings.newBuilder());
  }

  void createTopic(String name, int rangeCount, TopicSettings.Builder settings) {
    CreateTopic.Builder body =
        CreateTopic.newBuilder().setRangeCount(rangeCount).setSettings(settings);
    assertThat(
            executeRequest(createRequest().setTopicName(name).setCreateTopic(body)).hasTopicState())
        .isTrue();
    waitUntil(() -> getMetadata().findTopic(name).getPendingOperations().isEmpty(), 1);
  }

  ControlRequest.Builder createForceRequest(ForceOperations.Kind kind, int count) {
    return createRequest()
        .setForceOperations(ForceOperations.newBuilder().setKind(kind).setCount(count));
  }

  /** Repeats a ForceOperations request until it is done or has failed. */
  ControlResponse awaitForcedRequest(ControlRequest.Builder request) {
    for (int attempt = 0; attempt < 1000; attempt++) {
      ControlResponse response = executeRequest(request);
      if (response.getForcedProgress().getRemainingCount() == 0) {
        return response;
      }
      runForSeconds(0.1);
    }
    throw new AssertionError("forced request did not finish: " + request);
  }

  void sendReports(StreamReports reports) {
    if (random.nextDouble() >= lossProbability) {
      loop.schedule(getMessageDelayNanos(), () -> coordinator.onReports(reports));
    }
  }

  /** A lossy network also reorders. */
  private long getMessageDelayNanos() {
    return lossProbability == 0 ? LATENCY_NANOS : random.nextLong(50 * LATENCY_NANOS);
  }

  private final class Context implements ShardContext<Effects> {
    private final int contextTerm;

    Context(int contextTerm) {
      this.contextTerm = contextTerm;
    }

    @Override
    public FeatureVersion getFeatureVersion() {
      return featureVersion;
    }

    @Override
    public EventLoop getLoop() {
      return loop;
    }

    @Override
    public List<BrokerInfo> getBrokers() {
      return brokers.stream().map(FakeBroker::getGossip).toList();
    }

    @Override
    public void propose(byte[] command, Consumer<Effects> onApplied) {
      confirmLeadership(
          () -> {
            setAliveDuringApply(false);
            onApplied.accept(shard.apply(command));
            setAliveDuringApply(true);
          });
    }

    private void setAliveDuringApply(boolean alive) {
      for (FakeBroker broker : brokersDownDuringApply) {
        broker.aliveInGossip = alive;
        coordinator.onBrokersChanged();
      }
    }

    @Override
    public void confirmLeadership(Runnable callback) {
      loop.schedule(
          LATENCY_NANOS,
          () -> {
            if (contextTerm == term && !deposed) {
              callback.run();
            }
          });
    }

    /** The only shard also runs the planner. */
    @Override
    public void sendReports(int targetShard, StreamReports reports) {
      plannerLink.accept(reports);
    }

    @Override
    public void sendCommands(int brokerId, StreamCommands commands) {
      if (commands.hasShare()) {
        brokers.get(brokerId).share = commands.getShare();
      }
      for (StreamCommand command : commands.getCommandsList()) {
        sentCommands.add(new SentCommand(brokerId, command));
        if (!dropsCommand.test(brokerId, command) && random.nextDouble() >= lossProbability) {
          scheduler.schedule(
              commandDelayNanos + getMessageDelayNanos(),
              () -> brokers.get(brokerId).onCommand(command));
        }
      }
    }
  }
}
