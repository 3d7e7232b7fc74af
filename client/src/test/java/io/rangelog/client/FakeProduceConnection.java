package io.rangelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.BarrierRequest;
import io.rangelog.protocol.proto.BarrierResponse;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.ProduceRejection;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Commits each request after a delay, and rejects the records that it does not lead by then. */
final class FakeProduceConnection implements ConnectionHandler {

  final int brokerIndex;
  final Hello hello;

  /** The sequences that a real broker would know: those stored here, and those reported. */
  final Map<ProducerId, SpanSet> knownSequences = new HashMap<>();

  final List<ProducerSummary> summaries = new ArrayList<>();
  boolean isLastProducerEstablished;
  int requestCount;
  long receivedBytes;
  int maxSpanCount;

  private final FakeCluster cluster;
  private final EventLoop loop;
  private final Connection connection;
  private final Map<Long, IntervalMap<Long>> minAttempts = new HashMap<>();
  private long rejectionCount;
  private long nextSerial;
  private long busyUntilNanos;

  FakeProduceConnection(
      FakeCluster cluster, int brokerIndex, EventLoop loop, Connection connection, Hello hello) {
    this.cluster = cluster;
    this.brokerIndex = brokerIndex;
    this.loop = loop;
    this.connection = connection;
    this.hello = hello;
    cluster.produceConnections.add(this);
    if (hello.getRequestsProcessId()) {
      connection.send(
          FrameType.CREDIT,
          Credit.newBuilder().setProcessId(cluster.processIds.get(brokerIndex)).build());
    }
    loop.scheduleRepeating(
        Limits.CLIENT_HEARTBEAT_INTERVAL_NANOS,
        () -> connection.send(FrameType.HEARTBEAT, new byte[0]));
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    if (type == FrameType.BARRIER_REQUEST) {
      answerBarrier(Messages.parse(BarrierRequest.parser(), payload));
    } else if (type == FrameType.LEADER_PROBE) {
      answerProbe(Messages.parse(BarrierRequest.parser(), payload));
    } else {
      requestCount++;
      receivedBytes += payload.length;
      if (cluster.quotaPauseMillis > 0) {
        connection.send(
            FrameType.CREDIT,
            Credit.newBuilder().setQuotaPauseMillis(cluster.quotaPauseMillis).build());
      }
      long nowNanos = loop.getMonotonicNanos();
      busyUntilNanos =
          (requestCount == 1 ? nowNanos : Math.max(busyUntilNanos, nowNanos))
              + cluster.requestCostNanos;
      loop.schedule(
          busyUntilNanos - nowNanos + cluster.commitDelayNanos,
          () -> commitRequest(new ProduceRequest(payload)));
    }
  }

  @Override
  public void onClose(Failure failure) {}

  /** Tells the client that {@code interval} has moved, before any record shows it. */
  void announceHandoff(FakeTopic topic, HashInterval interval) {
    rejectIfNotLeader(
        topic.topicId,
        topic,
        interval.first(),
        minAttempts.computeIfAbsent(topic.topicId, id -> new IntervalMap<>()));
  }

  private void commitRequest(ProduceRequest request) {
    FakeTopic topic = cluster.findTopic(request.getTopicId());
    IntervalMap<Long> attempts =
        minAttempts.computeIfAbsent(request.getTopicId(), id -> new IntervalMap<>());
    while (request.hasNextSection()) {
      ProducerSummary summary = request.readSection();
      summaries.add(summary);
      isLastProducerEstablished = request.isEstablished();
      SpanSet known = knownSequences.computeIfAbsent(summary.producerId(), id -> new SpanSet());
      if (topic == null || request.getHeader().lossEpoch() >= topic.minReportedLossEpoch) {
        known.addAll(summary.sequences());
        checkSpansAreStored(topic, summary);
      }
      while (request.readRecord()) {
        assertThat(request.getSequence())
            .isGreaterThanOrEqualTo(summary.lowestUnresolvedSequence());
        long serial = nextSerial++;
        RecordView record = request.getRecord();
        long hash = record.computeKeyHash();
        Long minAttempt = attempts.get(hash);
        if ((minAttempt != null && request.getAttempt() < minAttempt)
            || rejectIfNotLeader(request.getTopicId(), topic, hash, attempts)) {
          continue;
        }
        ProduceOutcome outcome = cluster.forcedOutcome;
        if (outcome == null) {
          byte[] encoded =
              Arrays.copyOfRange(
                  record.getArray(), record.getOffset(), record.getOffset() + record.getLength());
          boolean appended =
              topic.appendRecord(summary.producerId(), request.getSequence(), encoded);
          outcome = appended ? ProduceOutcome.APPENDED : ProduceOutcome.DUPLICATE;
          known.add(request.getSequence());
          maxSpanCount = Math.max(maxSpanCount, known.getSpanCount());
        }
        sendAcknowledgement(outcome, serial);
      }
    }
  }

  private boolean rejectIfNotLeader(
      long topicId, FakeTopic topic, long hash, IntervalMap<Long> attempts) {
    ProduceRejection.Builder rejection = ProduceRejection.newBuilder().setTopicId(topicId);
    HashInterval interval;
    if (topic == null) {
      interval = HashInterval.ALL;
    } else if (topic.stalledIntervals.get(hash) != null) {
      interval = topic.stalledIntervals.getIntervalAt(hash);
    } else {
      int leaderIndex = topic.activeRuns.get(hash).stream().leaderIndex();
      if (leaderIndex == brokerIndex) {
        return false;
      }
      interval = topic.activeRuns.getIntervalAt(hash);
      rejection.setLeaderAddress(cluster.sendsHints ? cluster.addresses.get(leaderIndex) : "");
    }
    attempts.put(interval, ++rejectionCount);
    connection.send(
        FrameType.PRODUCE_REJECTION, rejection.addIntervals(interval.toProto()).build());
    return true;
  }

  private void sendAcknowledgement(ProduceOutcome outcome, long serial) {
    WireWriter writer = new WireWriter();
    outcome.write(writer);
    SpanSet serials = new SpanSet();
    serials.add(serial);
    serials.write(writer);
    connection.send(FrameType.PRODUCE_ACKNOWLEDGEMENT, writer);
  }

  private void answerBarrier(BarrierRequest request) {
    FakeTopic topic = cluster.findTopic(request.getTopicId());
    if (topic == null) {
      return;
    }
    for (IntervalMap.Entry<FakeTopic.Run> entry : topic.activeRuns.getEntries()) {
      if (entry.value().stream().leaderIndex() == brokerIndex
          && topic.stalledIntervals.getEntries(entry.interval()).isEmpty()) {
        connection.send(
            FrameType.BARRIER_RESPONSE,
            BarrierResponse.newBuilder()
                .setRequestId(request.getRequestId())
                .addIntervals(entry.interval().toProto())
                .setPosition(++topic.lastPosition)
                .build());
      }
    }
  }

  private void answerProbe(BarrierRequest request) {
    FakeTopic topic = cluster.findTopic(request.getTopicId());
    if (topic == null) {
      return;
    }
    IntervalSet intervals =
        topic
            .activeRuns
            .findIntervals(run -> run.stream().leaderIndex() == brokerIndex)
            .subtract(topic.stalledIntervals.findIntervals(stalled -> true));
    if (!intervals.isEmpty()) {
      connection.send(
          FrameType.BARRIER_RESPONSE,
          BarrierResponse.newBuilder().addAllIntervals(intervals.toProto()).build());
    }
  }

  private static void checkSpansAreStored(FakeTopic topic, ProducerSummary summary) {
    SpanSet spans = summary.sequences();
    for (int i = 0; topic != null && i < spans.getSpanCount(); i++) {
      assertThat(topic.storedSequences.get(summary.producerId()).findNextAbsent(spans.getFirst(i)))
          .as("first sequence that is not stored, in reported spans %s", spans)
          .isGreaterThan(spans.getLast(i));
    }
  }
}
