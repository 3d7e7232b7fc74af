package io.rangelog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Redirect;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeliveryTest extends DataPlaneFixture {
  private final TestStream stream = openStream(ALL, a, b, c);
  private final TestClient producer = TestClient.createProducer(this, a);

  @Test
  void everyReplicaDeliversOnlyCommittedRecordsOfTheSlice() {
    List<TestClient> consumers =
        stream.replicas.stream()
            .map(node -> TestClient.createConsumer(this, node, stream, LOWER, 0))
            .toList();
    producer.send(LOWER_KEY, 0);
    producer.sendAndWait(UPPER_KEY, 1);
    runForMillis(50);
    holdFrames(FrameType.STREAM_ACKNOWLEDGEMENT, a);

    producer.send(LOWER_KEY, 2);
    runForMillis(200);

    consumers.forEach(consumer -> assertThat(consumer.values).containsExactly(0L));
    releaseFrames();
    runForMillis(100);
    consumers.forEach(consumer -> assertThat(consumer.values).containsExactly(0L, 2L));
  }

  @Test
  void endMarkerRedirectsInBandAtItsPosition() {
    TestStream target = new TestStream(d, e, f);
    producer.sendAndWait(LOWER_KEY, 0);
    long endPosition = stream.complete(createEnd(LOWER, target));
    producer.sendAndWait(UPPER_KEY, 1);

    TestClient consumer = TestClient.createConsumer(this, b, stream, LOWER, 0);
    runForMillis(300);

    assertThat(consumer.values).containsExactly(0L);
    assertThat(consumer.position).isEqualTo(endPosition);
    assertThat(consumer.redirects).hasSize(1);
    assertThat(consumer.redirects.getFirst().getSuccessor().getStreamId())
        .isEqualTo(target.streamId);
  }

  @Test
  void replayFromDiskReadsAheadOnlyThroughTheEndMarker() {
    List<Long> expectedValues = LongStream.range(0, 100).boxed().toList();
    expectedValues.forEach(sequence -> producer.sendAndWait(LOWER_KEY, sequence));
    long endPosition = stream.complete(createEnd(LOWER, new TestStream(d, e, f)));
    // These evict the marker and the earlier blocks from the tail cache.
    LongStream.range(100, 1100).forEach(sequence -> producer.sendAndWait(UPPER_KEY, sequence));

    TestClient consumer = TestClient.createConsumer(this, b, stream, LOWER, 0);
    waitUntil(() -> !consumer.redirects.isEmpty());

    assertThat(consumer.values).isEqualTo(expectedValues);
    assertThat(consumer.position).isEqualTo(endPosition);
  }

  @Test
  void subscriberIsNotAdvancedOverPositionsOfAnotherStream() {
    TestStream target = new TestStream(d, e, f);
    long endPosition = stream.complete(createEnd(LOWER, target));
    TestClient early = TestClient.createConsumer(this, e, target, LOWER, endPosition);
    TestClient lagging = TestClient.createConsumer(this, e, target, LOWER, endPosition - 1);
    runForMillis(50);

    target.complete(createOpen(LOWER, endPosition, a));
    TestClient.createProducer(this, d).sendAndWait(LOWER_KEY, 0);
    runForMillis(300);

    assertThat(early.values).containsExactly(0L);
    assertThat(lagging.position).isEqualTo(endPosition - 1);
    assertThat(lagging.redirects).hasSize(1);
  }

  @Test
  void replicaCutOffFromItsLeaderRedirectsItsSubscribers() {
    TestClient consumer = TestClient.createConsumer(this, c, stream, ALL, 0);
    runForMillis(2000);
    assertThat(consumer.redirects).isEmpty();

    network.partition(List.of(a.host), List.of(c.host));

    waitUntil(() -> !consumer.redirects.isEmpty());
    assertThat(consumer.redirects.getFirst().getOwnershipEnded()).isFalse();
  }

  @Test
  void leaderWithoutQuorumAndFencedReplicaRedirectTheirSubscribers() {
    TestClient atLeader = TestClient.createConsumer(this, a, stream, ALL, 0);
    TestClient atFenced = TestClient.createConsumer(this, b, stream, ALL, 0);
    runForMillis(50);

    stream.fence(b);
    waitUntil(() -> !atFenced.redirects.isEmpty());
    assertThat(atLeader.redirects).isEmpty();

    c.losePower();
    waitUntil(() -> !atLeader.redirects.isEmpty());
  }

  @Test
  void sealedMetadataOverridesMarkers() {
    long markerPosition = stream.complete(createEnd(LOWER, new TestStream(d, e, f)));
    producer.sendAndWait(UPPER_KEY, 0);
    runForMillis(50);
    long endPosition = stream.fence(b);

    stream.close(List.of(b), endPosition, createRun(ALL, 0, endPosition));
    runForMillis(10);

    TestClient consumer = TestClient.createConsumer(this, b, stream, LOWER, markerPosition);
    waitUntil(() -> !consumer.redirects.isEmpty());
    assertThat(consumer.position).isEqualTo(endPosition).isGreaterThan(markerPosition);
    assertThat(consumer.redirects).noneMatch(Redirect::hasSuccessor);
  }

  @Test
  void closedReplicaAdvancesOnlyThroughBlocksThatItHolds() {
    producer.sendAndWait(LOWER_KEY, 0);
    runForMillis(50);
    network.partition(List.of(c.host), List.of(a.host, b.host));
    producer.sendAndWait(LOWER_KEY, 1);
    long endPosition = stream.fence(b);
    stream.close(stream.replicas, endPosition, createRun(ALL, 0, endPosition));

    TestClient consumer = TestClient.createConsumer(this, c, stream, ALL, 0);
    waitUntil(() -> !consumer.redirects.isEmpty());
    assertThat(consumer.values).containsExactly(0L);
    assertThat(consumer.position).isLessThan(endPosition);

    network.heal();
    runForMillis(5000);
    TestClient resumed = TestClient.createConsumer(this, c, stream, ALL, consumer.position);
    waitUntil(() -> !resumed.redirects.isEmpty());
    assertThat(resumed.values).containsExactly(1L);
  }

  @Test
  void recordsAboveTheClosedEndAreNeverServed() {
    runForMillis(50);
    holdFrames(FrameType.STREAM_APPEND, b, c);
    producer.send(LOWER_KEY, 0);
    runForMillis(50);
    long endPosition = Math.max(stream.fence(b), stream.fence(c));
    stream.close(List.of(a), endPosition, createRun(ALL, 0, endPosition));

    TestClient consumer = TestClient.createConsumer(this, a, stream, ALL, 0);

    waitUntil(() -> !consumer.redirects.isEmpty());
    assertThat(consumer.values).isEmpty();
    assertThat(consumer.position).isEqualTo(endPosition);
  }
}
