package io.rangelog.broker;

import static io.rangelog.protocol.ProduceOutcome.APPENDED;
import static io.rangelog.protocol.ProduceOutcome.DUPLICATE;
import static io.rangelog.protocol.ProduceOutcome.STALE_SEQUENCE;
import static io.rangelog.protocol.ProduceOutcome.TOO_MANY_PRODUCERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.Operation;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeduplicationTest extends DataPlaneFixture {
  private final TestStream source = openStream(ALL, a, b, c);
  private final TestClient producer = TestClient.createProducer(this, a);

  @Test
  void sequenceBelowTheHighestStoredIsNotADuplicate() {
    assertThat(producer.sendAndWait(UPPER_KEY, 10)).isEqualTo(APPENDED);

    assertThat(producer.sendAndWait(LOWER_KEY, 9)).isEqualTo(APPENDED);
    assertThat(producer.sendAndWait(LOWER_KEY, 9)).isEqualTo(DUPLICATE);
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 1000})
  void sectionOfNewRecordsEndsAtAStoredSequence(long storedSequence) {
    producer.sendAndWait(LOWER_KEY, 1);
    producer.sendAndWait(LOWER_KEY, storedSequence);
    long[] sequences = {
      2, 3, 4, 5, 6, storedSequence - 1, storedSequence, storedSequence + 1, 1, 0
    };

    long firstSerial = producer.sendSection(LOWER_KEY, Long.BYTES, sequences);

    for (int index = 0; index < sequences.length; index++) {
      boolean isStored = sequences[index] == 1 || sequences[index] == storedSequence;
      assertThat(producer.waitForOutcome(firstSerial + index))
          .as("sequence %d", sequences[index])
          .isEqualTo(isStored ? DUPLICATE : APPENDED);
    }
  }

  @Test
  void duplicateOfUncommittedRecordWaitsForItsCommit() {
    holdFrames(FrameType.STREAM_APPEND, b, c);
    long original = producer.send(LOWER_KEY, 0);
    runForMillis(20);
    long retry = producer.send(LOWER_KEY, 0);
    runForMillis(200);
    assertThat(producer.outcomesBySerial).isEmpty();

    releaseFrames();

    assertThat(producer.waitForOutcome(original)).isEqualTo(APPENDED);
    assertThat(producer.waitForOutcome(retry)).isEqualTo(DUPLICATE);
  }

  @Test
  void cutOffLeaderOfAFencedStreamReportsNoDuplicate() {
    producer.sendAndWait(LOWER_KEY, 0);
    holdFrames(FrameType.STREAM_NOTICE, a);
    source.fence(b);
    source.fence(c);

    long retry = producer.send(LOWER_KEY, 0);
    runForMillis(200);

    assertThat(producer.outcomesBySerial).doesNotContainKey(retry);
  }

  @Test
  void handoffCarriesProducerState() {
    for (int i = 0; i < 10; i++) {
      producer.producerName = "producer-" + i;
      producer.sendAndWait(LOWER_KEY, i);
    }
    TestStream target = new TestStream(d, e, f);
    long endPosition = source.complete(createEnd(LOWER, target));
    target.complete(createOpen(LOWER, endPosition, a, b, c));

    TestClient retrier = TestClient.createProducer(this, d);
    for (int i = 0; i < 10; i++) {
      retrier.producerName = "producer-" + i;
      assertThat(retrier.sendAndWait(LOWER_KEY, i)).isEqualTo(DUPLICATE);
    }
  }

  @Test
  void followerIgnoresBlocksAboveTheSealedEnd() {
    long endPosition = loseRecordAboveSealedEnd();
    source.close(List.of(c), endPosition, createRun(ALL, 0, endPosition));

    assertRetryOfLostRecordIsAppended(endPosition);
  }

  @Test
  void replayAfterRestartIgnoresBlocksAboveTheSealedEnd() {
    long endPosition = loseRecordAboveSealedEnd();
    c.restart();
    source.close(List.of(c), endPosition, createRun(ALL, 0, endPosition));

    assertRetryOfLostRecordIsAppended(endPosition);
  }

  @Test
  void pendingSequencesAreNotExported() {
    runForMillis(50);
    holdFrames(FrameType.STREAM_APPEND, b, c);
    producer.send(LOWER_KEY, 0);
    runForMillis(50);
    long endPosition = Math.max(source.fence(b), source.fence(c));
    source.close(List.of(a), endPosition, createRun(ALL, 0, endPosition));

    new TestStream(d, e, f).complete(createOpen(ALL, endPosition, a));

    assertThat(TestClient.createProducer(this, d).sendAndWait(LOWER_KEY, 0)).isEqualTo(APPENDED);
  }

  @Test
  void blocksCarryAcknowledgedSpans() {
    // The odd sequences were stored elsewhere. Without them the holes exceed the span cap.
    for (long sequence = 0; sequence < 20; sequence += 2) {
      producer.lowestUnresolvedSequence = sequence;
      producer.sendAndWait(LOWER_KEY, sequence);
      producer.acknowledgedSequences.add(0, sequence + 1);
    }

    TestClient retrier = failOverToFollower();

    assertThat(retrier.sendAndWait(LOWER_KEY, 0)).isEqualTo(DUPLICATE);
    assertThat(retrier.sendAndWait(LOWER_KEY, 1)).isEqualTo(DUPLICATE);
  }

  @Test
  void staleFloorStaysBelowTheLowestUnresolvedSequence() {
    producer.lowestUnresolvedSequence = 21;
    for (long sequence = 0; sequence < 60; sequence += 2) {
      producer.sendAndWait(LOWER_KEY, sequence);
    }
    List.of(a, b, c).forEach(node -> node.setBrokers(List.of(a, b, c)));
    runForMillis(2000);

    TestClient retrier = failOverToFollower();

    assertThat(retrier.sendAndWait(LOWER_KEY, 21)).isEqualTo(APPENDED);
    assertThat(retrier.sendAndWait(LOWER_KEY, 22)).isEqualTo(DUPLICATE);
    assertThat(retrier.sendAndWait(LOWER_KEY, 0)).isEqualTo(STALE_SEQUENCE);
  }

  @Test
  void openCompletesOnlyWithDurableCoverageOnAMajority() {
    producer.sendAndWait(LOWER_KEY, 0);
    TestStream target = new TestStream(d, e, f);
    Operation open = createOpen(LOWER, source.complete(createEnd(LOWER, target)), a, b, c);
    holdFrames(FrameType.TRANSFER_RESPONSE, e, f);

    target.assign(open);
    runForMillis(1000);
    assertThat(target.findCompletion(open)).isEmpty();

    holdFrames(FrameType.TRANSFER_RESPONSE, f);
    waitUntil(() -> target.findCompletion(open).isPresent());
    List.of(a, b, c, d).forEach(TestDataNode::losePower);
    e.restart();
    network.resetConnections(info -> info.involvesHost(f.host));
    releaseFrames();
    TestClient retrier = recoverOnto(target, open, e, f);
    assertThat(retrier.sendAndWait(LOWER_KEY, 0)).isEqualTo(DUPLICATE);
  }

  @Test
  void followingASegmentDoesNotCoverItsAncestors() {
    producer.sendAndWait(LOWER_KEY, 0);
    TestStream target = new TestStream(d, e, f);
    Operation open = createOpen(LOWER, source.complete(createEnd(LOWER, target)), a, b, c);
    network.partition(List.of(f.host), List.of(a.host, b.host, c.host));
    target.complete(open);
    TestClient.createProducer(this, d).sendAndWait(LOWER_KEY, 1);
    runForMillis(300);
    d.losePower();

    TestClient retrier = recoverOnto(target, open, f, e);

    assertThat(retrier.sendAndWait(LOWER_KEY, 0)).isEqualTo(DUPLICATE);
  }

  @Test
  void newProducerIdsAreRefusedAtTheLimit() {
    for (int i = 0; i < createConfig().maxProducerCount(); i++) {
      producer.producerName = "producer-" + i;
      assertThat(producer.sendAndWait(LOWER_KEY, 0)).isEqualTo(APPENDED);
    }
    runForMillis(200);

    assertThat(producer.sendAndWait(LOWER_KEY, 1)).isEqualTo(APPENDED);
    producer.producerName = "one-too-many";
    assertThat(producer.sendAndWait(LOWER_KEY, 0)).isEqualTo(TOO_MANY_PRODUCERS);
  }

  @Test
  void leaderRefusesNewProducerIdsWhileAFollowerIsAtItsLimit() {
    TestStream target = new TestStream(d, e, c);
    target.complete(createOpen(UPPER, source.complete(createEnd(UPPER, target)), a, b, c));
    for (int i = 0; i < createConfig().maxProducerCount(); i++) {
      producer.producerName = "producer-" + i;
      producer.sendAndWait(LOWER_KEY, 0);
    }
    runForMillis(200);

    TestClient other = TestClient.createProducer(this, d);
    assertThat(other.sendAndWait(UPPER_KEY, 1)).isEqualTo(TOO_MANY_PRODUCERS);
    other.acknowledgedSequences.add(0);
    other.attempt = 1;
    assertThat(other.sendAndWait(UPPER_KEY, 1)).isEqualTo(APPENDED);
  }

  @Test
  void establishedProducersAreAdmittedUpToTwiceTheLimit() {
    producer.acknowledgedSequences.add(0);
    for (int i = 0; i < 2 * createConfig().maxProducerCount(); i++) {
      producer.producerName = "producer-" + i;
      assertThat(producer.sendAndWait(LOWER_KEY, 1)).isEqualTo(APPENDED);
    }

    producer.producerName = "one-too-many";
    assertThat(producer.sendAndWait(LOWER_KEY, 1)).isEqualTo(TOO_MANY_PRODUCERS);
  }

  @Test
  void importsStopAtFourTimesTheIdLimit() {
    TestStream target = new TestStream(d, e, f);
    target.complete(createOpen(UPPER, source.complete(createEnd(UPPER, target)), a, b, c));
    TestClient other = TestClient.createProducer(this, d);
    producer.acknowledgedSequences.add(0);
    other.acknowledgedSequences.add(0);
    for (int i = 0; i < 2 * createConfig().maxProducerCount(); i++) {
      producer.producerName = "lower-" + i;
      producer.sendAndWait(LOWER_KEY, 1);
      other.producerName = "upper-" + i;
      other.sendAndWait(UPPER_KEY, 1);
    }
    target.complete(createOpen(LOWER, source.complete(createEnd(LOWER, target)), a, b, c));
    // The source reaches the limit with the upper IDs.
    source.complete(createOpen(UPPER, target.complete(createEnd(UPPER, source)), d, e, f));

    Operation open = createOpen(LOWER, target.complete(createEnd(LOWER, source)), d, e, f);
    source.assign(open);
    runForMillis(10_000);

    assertThat(source.findCompletion(open)).isEmpty();
  }

  @Test
  void handoffDoesNotStartAtThreeTimesTheIdLimit() {
    TestStream target = new TestStream(d, e, f);
    target.complete(createOpen(UPPER, source.complete(createEnd(UPPER, target)), a, b, c));
    TestClient other = TestClient.createProducer(this, d);
    producer.acknowledgedSequences.add(0);
    other.acknowledgedSequences.add(0);
    for (int i = 0; i < createConfig().maxProducerCount() * 7 / 4; i++) {
      producer.producerName = "lower-" + i;
      producer.sendAndWait(LOWER_KEY, 1);
      other.producerName = "upper-" + i;
      other.sendAndWait(UPPER_KEY, 1);
    }

    Operation prepare =
        createOperation(LOWER)
            .setPrepare(Operation.Prepare.newBuilder().addSources(a.getEndpoint()))
            .build();
    target.assign(prepare);
    runForMillis(10_000);

    assertThat(target.findCompletion(prepare)).isEmpty();
    assertThat(producer.sendAndWait(LOWER_KEY, 1)).isEqualTo(DUPLICATE);
    assertThat(producer.sendAndWait(LOWER_KEY, 2)).isEqualTo(APPENDED);
  }

  @Test
  void reportWithoutRecordsReachesFollowersBeforeTheyDropSpans() {
    for (long sequence = 0; sequence < 20; sequence += 2) {
      producer.sendAndWait(LOWER_KEY, sequence);
    }
    producer.acknowledgedSequences.add(0, 19);
    producer.sendReport();

    // The next process with this producer ID knows nothing about the earlier sequences.
    producer.acknowledgedSequences.clear();
    producer.lowestUnresolvedSequence = 20;
    producer.sendAndWait(LOWER_KEY, 20);

    assertThat(failOverToFollower().sendAndWait(LOWER_KEY, 0)).isEqualTo(DUPLICATE);
  }

  /** Stores sequence 0, then lets only c receive sequence 1. Returns the end without it. */
  private long loseRecordAboveSealedEnd() {
    producer.sendAndWait(LOWER_KEY, 0);
    runForMillis(50);
    a.disk.setHung(true);
    holdFrames(FrameType.STREAM_APPEND, b);
    producer.send(LOWER_KEY, 1);
    runForMillis(50);
    a.losePower();
    long endPosition = source.fence(b);
    assertThat(source.fence(c)).isGreaterThan(endPosition);
    releaseFrames();
    return endPosition;
  }

  private void assertRetryOfLostRecordIsAppended(long endPosition) {
    new TestStream(c, d, e).complete(createOpen(ALL, endPosition, c));
    TestClient retrier = TestClient.createProducer(this, c);
    assertThat(retrier.sendAndWait(LOWER_KEY, 0)).isEqualTo(DUPLICATE);
    assertThat(retrier.sendAndWait(LOWER_KEY, 1)).isEqualTo(APPENDED);
  }

  private TestClient failOverToFollower() {
    runForMillis(50);
    a.losePower();
    return recoverOnto(source, createOpen(ALL, 0), b, c);
  }

  /** Recovers the stream that {@code open} started, and returns a producer at the new leader. */
  private TestClient recoverOnto(
      TestStream stream, Operation open, TestDataNode leader, TestDataNode follower) {
    long endPosition = Math.max(stream.fence(leader), stream.fence(follower));
    HashInterval interval = HashInterval.fromProto(open.getInterval());
    stream.close(
        List.of(leader, follower),
        endPosition,
        createRun(interval, open.getOpen().getStartPosition(), endPosition));
    new TestStream(leader, follower).complete(createOpen(interval, endPosition, leader, follower));
    return TestClient.createProducer(this, leader);
  }
}
