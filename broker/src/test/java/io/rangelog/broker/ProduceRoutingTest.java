package io.rangelog.broker;

import static io.rangelog.protocol.ProduceOutcome.APPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.Operation;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProduceRoutingTest extends DataPlaneFixture {
  private final TestClient producer = TestClient.createProducer(this, a);

  @Test
  void remainderOfARejectedAttemptIsDroppedEvenForAnUnknownStream() {
    producer.send(LOWER_KEY, 0);
    waitUntil(() -> !producer.rejections.isEmpty());
    TestStream stream = openStream(ALL, a, b, c);

    producer.send(LOWER_KEY, 1);
    runForMillis(100);
    assertThat(producer.outcomesBySerial).isEmpty();

    producer.attempt = 1;
    producer.send(LOWER_KEY, 0);
    producer.sendAndWait(LOWER_KEY, 1);
    TestClient consumer = TestClient.createConsumer(this, a, stream, ALL, 0);
    waitUntil(() -> consumer.values.size() == 2);
    assertThat(consumer.values).containsExactly(0L, 1L);
  }

  @Test
  void queuedRemainderOfARejectedAttemptIsDroppedAfterTheNextAttemptHasArrived() {
    openStream(UPPER, a, b, c);
    List.of(a, b, c).forEach(node -> node.disk.setWriteBytesPerSecond(500_000));
    producer.sendAndWait(UPPER_KEY, 0);
    producer.send(LOWER_KEY, 1);
    long backlogSerial = sendBacklog(/* firstSequence= */ 3);
    long remainderSerial = producer.send(LOWER_KEY, 2);
    waitUntil(() -> !producer.rejections.isEmpty());
    openStream(LOWER, a, d, e);

    producer.attempt = 1;
    long resentSerial = producer.send(LOWER_KEY, 1);
    runForMillis(10);

    assertThat(producer.outcomesBySerial).doesNotContainKey(backlogSerial);
    assertThat(producer.waitForOutcome(resentSerial)).isEqualTo(APPENDED);
    assertThat(producer.outcomesBySerial.get(remainderSerial)).isNull();
  }

  @Test
  void malformedRequestBehindABacklogClosesOnlyItsConnection() {
    openStream(ALL, a, b, c);
    List.of(a, b, c).forEach(node -> node.disk.setWriteBytesPerSecond(500_000));
    long backlogSerial = sendBacklog(/* firstSequence= */ 0);
    runForMillis(50);
    TestClient faulty = TestClient.createProducer(this, a);
    WireWriter request = new WireWriter();
    ProduceRequest.writeHeader(request, TOPIC_ID, /* attempt= */ 0);

    faulty.connection.send(FrameType.PRODUCE, request.writeVarint(1));

    waitUntil(() -> faulty.closed);
    assertThat(producer.outcomesBySerial).doesNotContainKey(backlogSerial);
    assertThat(producer.waitForOutcome(backlogSerial)).isEqualTo(APPENDED);
  }

  /** Sends about a megabyte of records, and returns the serial number of the last. */
  private long sendBacklog(long firstSequence) {
    long serial = 0;
    for (int index = 0; index < 30_000; index++) {
      serial = producer.send(UPPER_KEY, firstSequence + index);
    }
    return serial;
  }

  @Test
  void handoffRedirectsOnlyItsInterval() {
    TestStream source = openStream(ALL, a, b, c);
    source.complete(createEnd(LOWER, new TestStream(d, e, f)));

    producer.send(LOWER_KEY, 0);

    assertThat(producer.sendAndWait(UPPER_KEY, 1)).isEqualTo(APPENDED);
    assertThat(producer.rejections).hasSize(1);
    assertThat(producer.rejections.getFirst().getIntervalsList()).containsExactly(LOWER.toProto());
    assertThat(producer.rejections.getFirst().getLeaderAddress())
        .isEqualTo(d.getEndpoint().getAddress());
  }

  @Test
  void handoffWithinOneBrokerHoldsRecordsInOrder() {
    TestStream source = openStream(ALL, a, b, c);
    TestStream target = new TestStream(a, b, d);
    Operation.Builder prepare = createOperation(ALL);
    prepare.getPrepareBuilder().addSources(a.getEndpoint());
    target.assign(prepare.build());
    long endPosition = source.complete(createEnd(ALL, target));
    producer.send(LOWER_KEY, 0);
    long lastSerial = producer.send(LOWER_KEY, 1);
    runForMillis(100);

    target.complete(createOpen(ALL, endPosition, a, b, c));

    assertThat(producer.waitForOutcome(lastSerial)).isEqualTo(APPENDED);
    assertThat(producer.rejections).isEmpty();
    TestClient consumer = TestClient.createConsumer(this, d, target, ALL, endPosition);
    waitUntil(() -> consumer.values.size() == 2);
    assertThat(consumer.values).containsExactly(0L, 1L);
  }

  @Test
  void successorOfALostStreamEndsItsAttempts() {
    TestStream lost = openStream(ALL, a, b, c);
    runForMillis(50);
    network.partition(List.of(a.host), List.of(b.host, c.host));
    producer.send(LOWER_KEY, 0);
    long endPosition = Math.max(lost.fence(b), lost.fence(c));
    new TestStream(a, d, e).complete(createOpen(ALL, endPosition, a));

    producer.send(LOWER_KEY, 1);
    runForMillis(100);

    assertThat(producer.rejections).hasSize(1);
    assertThat(producer.outcomesBySerial).isEmpty();
  }

  @Test
  void streamWithoutQuorumRejectsOnlyItsKeys() {
    openStream(LOWER, a, b, c);
    openStream(UPPER, a, d, e);
    b.losePower();
    c.losePower();

    producer.send(LOWER_KEY, 0);
    waitUntil(() -> !producer.rejections.isEmpty());

    assertThat(producer.rejections.getFirst().getIntervalsList()).containsExactly(LOWER.toProto());
    assertThat(producer.sendAndWait(UPPER_KEY, 1)).isEqualTo(APPENDED);
  }

  @Test
  void brokerOverItsMemoryLimitRejectsRecordsOnceItHasNoWorkingLeader() {
    d.config = createConfig(/* maxBufferedBytes= */ 1024);
    d.restart();
    TestStream stream = openStream(ALL, d, e, f);
    TestClient pausedProducer = TestClient.createProducer(this, d);
    d.disk.setHung(true);
    int recordCount = 100;
    for (long sequence = 0; sequence < recordCount; sequence++) {
      pausedProducer.send(LOWER_KEY, sequence);
      runForMillis(20);
    }
    assertThat(pausedProducer.outcomesBySerial).isNotEmpty().hasSizeLessThan(recordCount);
    assertThat(pausedProducer.rejections).isEmpty();

    stream.fence(e);
    stream.fence(f);

    waitUntil(() -> !pausedProducer.rejections.isEmpty());
  }

  @Test
  void barrierAnswersOnlyForIntervalsOpenAtItsPosition() {
    TestStream source = openStream(ALL, a, b, c);
    holdFrames(FrameType.STREAM_APPEND, b, c);
    source.assign(createEnd(LOWER, new TestStream(d, e, f)));
    runForMillis(10);

    producer.sendBarrier();
    runForMillis(100);
    assertThat(producer.barriers).isEmpty();
    releaseFrames();

    waitUntil(() -> !producer.barriers.isEmpty());
    assertThat(producer.barriers.getFirst().getIntervalsList()).containsExactly(UPPER.toProto());
  }

  @Test
  void loadIsReportedPerRangeAfterASplit() {
    TestStream stream = openStream(ALL, a, b, c);
    Operation.Builder merge = createOperation(ALL);
    merge.getSplitOrMergeBuilder().addRangeFirsts(ALL.first());
    stream.complete(merge.build());
    Operation.Builder split = createOperation(ALL);
    split.getSplitOrMergeBuilder().addRangeFirsts(LOWER.first()).addRangeFirsts(UPPER.first());
    stream.complete(split.build());
    producer.send(UPPER_KEY, 0);
    producer.send(UPPER_KEY, 1);

    waitUntil(() -> a.leaderStatuses.getLast().hasLoad());

    LeaderStatus.Load load = a.leaderStatuses.getLast().getLoad();
    assertThat(load.getRangeFirstsList()).containsExactly(UPPER.first());
    assertThat(load.getRecordCountsList()).containsExactly(2L);
    assertThat(load.getHottestKeyRecordCountsList()).containsExactly(2L);
  }

  @Test
  void malformedRequestClosesOnlyItsConnection() {
    openStream(ALL, a, b, c);
    TestClient faulty = TestClient.createProducer(this, a);

    faulty.connection.send(FrameType.PRODUCE, new byte[] {1, 2, 3});

    waitUntil(() -> faulty.closed);
    assertThat(producer.sendAndWait(LOWER_KEY, 0)).isEqualTo(APPENDED);
  }
}
