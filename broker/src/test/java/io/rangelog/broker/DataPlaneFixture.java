package io.rangelog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.Replica;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.StreamClosure;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.proto.StreamRoute;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameInterceptor;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Six data planes without a control plane: the test plays the coordinator, step by step. */
abstract class DataPlaneFixture {
  static final long TOPIC_ID = 7;
  static final HashInterval ALL = HashInterval.ALL;
  static final HashInterval LOWER = ALL.getLowerHalf();
  static final HashInterval UPPER = ALL.getUpperHalf();
  static final String LOWER_KEY = findKey(LOWER);
  static final String UPPER_KEY = findKey(UPPER);

  final Scheduler scheduler = new Scheduler(1);
  final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  final TestDataNode a = new TestDataNode(this, 0);
  final TestDataNode b = new TestDataNode(this, 1);
  final TestDataNode c = new TestDataNode(this, 2);
  final TestDataNode d = new TestDataNode(this, 3);
  final TestDataNode e = new TestDataNode(this, 4);
  final TestDataNode f = new TestDataNode(this, 5);
  private long nextId = 1;

  static DataPlaneConfig createConfig() {
    return createConfig(DataPlaneConfig.createDefault().maxBufferedBytes());
  }

  /** Small pages, reads and span caps make short tests reach the paths for large states. */
  static DataPlaneConfig createConfig(long maxBufferedBytes) {
    DataPlaneConfig defaults = DataPlaneConfig.createDefault();
    return new DataPlaneConfig(
        defaults.leaderTimeoutNanos(),
        defaults.stallTimeoutNanos(),
        defaults.followerLagTimeoutNanos(),
        defaults.holdTimeoutNanos(),
        defaults.maxBlockBytes(),
        maxBufferedBytes,
        /* maxReadBytes= */ 1,
        /* chunkCacheBytes= */ 0,
        defaults.maxFlushDelayNanos(),
        defaults.repairBytesPerSecond(),
        /* maxProducerCount= */ 100,
        defaults.producerIdleTimeoutNanos(),
        /* maxSpanCount= */ 200,
        /* maxResolvedSpanCount= */ 4,
        /* producerPageBytes= */ 1);
  }

  void runForMillis(long millis) {
    scheduler.runFor(millis * 1_000_000);
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 10_000_000_000L)).as("condition within 10 s").isTrue();
  }

  void holdFrames(Predicate<Frame> filter) {
    network.setInterceptor(
        frame ->
            filter.test(frame) ? FrameInterceptor.Action.HOLD : FrameInterceptor.Action.DELIVER);
  }

  void holdFrames(FrameType type, TestDataNode... destinations) {
    List<String> hosts = Arrays.stream(destinations).map(node -> node.host).toList();
    holdFrames(frame -> frame.type() == type && hosts.contains(frame.getDestinationHost()));
  }

  void releaseFrames() {
    network.setInterceptor(null);
  }

  private static String findKey(HashInterval interval) {
    for (int i = 0; ; i++) {
      if (interval.contains(Hashes.hashKey(("key-" + i).getBytes(StandardCharsets.UTF_8)))) {
        return "key-" + i;
      }
    }
  }

  /** Starts a stream that owns {@code interval} from position 0. */
  TestStream openStream(HashInterval interval, TestDataNode... replicas) {
    TestStream stream = new TestStream(replicas);
    stream.complete(createOpen(interval, 0));
    return stream;
  }

  Operation createOpen(HashInterval interval, long startPosition, TestDataNode... sources) {
    Operation.Builder operation = createOperation(interval);
    operation.getOpenBuilder().setStartPosition(startPosition).addRangeFirsts(interval.first());
    operation.getOpenBuilder().addRangeFirsts(interval.getUpperHalf().first());
    for (TestDataNode source : sources) {
      operation.getOpenBuilder().addSources(source.getEndpoint());
    }
    return operation.build();
  }

  Operation createEnd(HashInterval interval, TestStream successor) {
    StreamRoute.Builder route = StreamRoute.newBuilder().setStreamId(successor.streamId);
    successor.replicas.forEach(replica -> route.addReplicas(replica.getEndpoint()));
    return createOperation(interval).setEnd(Operation.End.newBuilder().setSuccessor(route)).build();
  }

  Operation.Builder createOperation(HashInterval interval) {
    return Operation.newBuilder().setOperationId(nextId++).setInterval(interval.toProto());
  }

  static SealedRun createRun(HashInterval interval, long startPosition, long endPosition) {
    return SealedRun.newBuilder()
        .setInterval(interval.toProto())
        .setStartPosition(startPosition)
        .setEndPosition(endPosition)
        .build();
  }

  /** The coordinator's commands for one stream. */
  final class TestStream {
    final long streamId = nextId++;
    final List<TestDataNode> replicas;
    boolean allowsCompression;
    private final StreamDescriptor descriptor;
    private long version;

    TestStream(TestDataNode... nodes) {
      replicas = List.of(nodes);
      StreamDescriptor.Builder builder =
          StreamDescriptor.newBuilder()
              .setStreamId(streamId)
              .setTopicId(TOPIC_ID)
              .setLeaderIncarnation(nodes[0].identity.getIncarnation());
      for (TestDataNode node : nodes) {
        builder.addReplicas(
            Replica.newBuilder()
                .setEndpoint(node.getEndpoint())
                .setIncarnation(node.identity.getIncarnation())
                .setDiskId(node.identity.getDiskId()));
      }
      descriptor = builder.build();
    }

    void assign(Operation... operations) {
      StreamCommand.Builder command = createCommand();
      command
          .getAssignBuilder()
          .setVersion(++version)
          .setForbidsCompression(!allowsCompression)
          .addAllOperations(List.of(operations));
      replicas.getFirst().sendCommand(command);
    }

    /** Assigns {@code operation}, waits for its completion, and returns its marker's position. */
    long complete(Operation operation) {
      assign(operation);
      waitUntil(() -> findCompletion(operation).isPresent());
      assign();
      return findCompletion(operation).orElseThrow().getPosition();
    }

    Optional<LeaderStatus.Completion> findCompletion(Operation operation) {
      return replicas.getFirst().leaderStatuses.stream()
          .flatMap(status -> status.getCompletionsList().stream())
          .filter(completion -> completion.getOperationId() == operation.getOperationId())
          .findFirst();
    }

    /** Fences {@code node} and returns its last durable position. */
    long fence(TestDataNode node) {
      node.replicaStatuses.clear();
      node.sendCommand(createCommand().setFence(StreamCommand.Fence.getDefaultInstance()));
      waitUntil(() -> !getStatuses(node, ReplicaStatus.State.FENCED).isEmpty());
      return getStatuses(node, ReplicaStatus.State.FENCED).getLast().getLastPosition();
    }

    void sendCopy(TestDataNode node, long position) {
      node.sendCommand(
          createCommand().setCopy(StreamCommand.Copy.newBuilder().setThroughPosition(position)));
    }

    void copy(TestDataNode node, long position) {
      sendCopy(node, position);
      waitUntil(
          () ->
              getStatuses(node, ReplicaStatus.State.FENCED).stream()
                  .anyMatch(status -> status.getLastPosition() == position));
    }

    void close(List<TestDataNode> nodes, long endPosition, SealedRun... runs) {
      StreamClosure.Builder closure =
          StreamClosure.newBuilder().setEndPosition(endPosition).addAllRuns(List.of(runs));
      for (TestDataNode node : nodes) {
        node.sendCommand(
            createCommand().setClose(StreamCommand.Close.newBuilder().setClosure(closure)));
      }
    }

    void closeEmpty(TestDataNode node, long replicaListVersion) {
      node.sendCommand(
          StreamCommand.newBuilder()
              .setStream(descriptor.toBuilder().setReplicaListVersion(replicaListVersion))
              .setClose(
                  StreamCommand.Close.newBuilder().setClosure(StreamClosure.getDefaultInstance())));
    }

    void deleteRedundantCopy(TestDataNode node, long replicaListVersion) {
      node.sendCommand(
          createCommand()
              .setDelete(
                  StreamCommand.Delete.newBuilder().setReplicaListVersion(replicaListVersion)));
    }

    void delete(TestDataNode node) {
      node.sendCommand(createCommand().setDelete(StreamCommand.Delete.getDefaultInstance()));
    }

    List<ReplicaStatus> getStatuses(TestDataNode node, ReplicaStatus.State state) {
      return node.replicaStatuses.stream()
          .filter(status -> status.getStreamId() == streamId && status.getState() == state)
          .toList();
    }

    private StreamCommand.Builder createCommand() {
      return StreamCommand.newBuilder().setStream(descriptor);
    }
  }
}
