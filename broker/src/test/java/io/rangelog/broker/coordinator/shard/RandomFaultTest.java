package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.MetadataAssertions;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.protocol.proto.ForceOperations;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Message loss, broker faults and coordinator changes at every step of the seals. */
class RandomFaultTest {
  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void shardConvergesAfterFaults(int seed) {
    FakeCluster cluster = new FakeCluster(1 + seed % 7, seed);
    cluster.createTopic(1 + cluster.random.nextInt(40));
    cluster.setUniformTraffic(cluster.random.nextDouble(12_000));
    cluster.lossProbability = 0.1;
    for (int step = 0; step < 150; step++) {
      injectEvent(cluster);
      cluster.runForSeconds(cluster.random.nextDouble(cluster.random.nextBoolean() ? 0.05 : 1));
    }

    cluster.lossProbability = 0;
    for (FakeBroker broker : cluster.brokers) {
      broker.draining = false;
      broker.setAlive(true);
    }
    cluster.runForSeconds(60);

    Topic topic = cluster.getTopic();
    cluster.waitUntil(
        () ->
            topic.getPendingOperations().isEmpty()
                && topic.getUnfinishedForcedRequests().isEmpty()
                && topic.getClosedStreams().stream().allMatch(ClosedStream::isComplete),
        10);
    MetadataAssertions.assertConsistent(topic, List.of());
    for (OpenStream stream : topic.getOpenStreams()) {
      assertThat(stream.getBrokerIds())
          .hasSize(Math.min(3, cluster.brokers.size()))
          .noneMatch(id -> cluster.brokers.get(id).getCopy(stream).fenced);
    }
    for (ClosedStream stream : topic.getClosedStreams()) {
      assertThat(stream.endPosition())
          .as("I4")
          .isGreaterThanOrEqualTo(
              cluster.markerPositionsByStreamId.getOrDefault(stream.streamId(), 0L));
    }
  }

  private static void injectEvent(FakeCluster cluster) {
    FakeBroker broker = cluster.brokers.get(cluster.random.nextInt(cluster.brokers.size()));
    switch (cluster.random.nextInt(12)) {
      case 0 -> broker.setAlive(false);
      case 1 -> broker.running = false;
      case 2 -> broker.aliveInGossip = !broker.aliveInGossip;
      case 3 -> broker.draining = !broker.draining;
      case 4, 5 -> broker.restart();
      case 6, 7, 8 -> broker.setAlive(true);
      case 9 -> cluster.replaceCoordinator();
      default -> {
        ForceOperations.Kind kind = ForceOperations.Kind.forNumber(cluster.random.nextInt(1, 4));
        cluster.sendRequest(
            cluster.createForceRequest(kind, cluster.random.nextInt(1, 5)), response -> {});
      }
    }
  }
}
