package io.rangelog.simulator.loss;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.workload.ClientSession;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The records and the reports of loss that one application received, starting from earliest. */
final class ReadLog {
  /** A record with the append time that the client reported. */
  record Delivery(SentRecord record, long position) {}

  /** The cursor with which a plain consumer ended in an error, or the oldest of a store. */
  record Refusal(TopicCursor cursor, long nanos) {}

  /**
   * One {@code DATA_LOST}, which skips each key's positions in (start, end], and names (reported
   * start, end] as possibly lost.
   */
  private record LossReport(
      IntervalMap<Long> reportedStarts,
      IntervalMap<Long> startPositions,
      IntervalMap<Long> endPositions,
      long reportNanos) {
    boolean covers(StoredRecord stored, boolean mayReusePositions) {
      long keyHash = stored.record().getKeyHash();
      long position = stored.position();
      boolean ignoresEnd = mayReusePositions && stored.appendNanos() < reportNanos;
      Long start = reportedStarts.get(keyHash);
      Long end = endPositions.get(keyHash);
      return end != null && (ignoresEnd || position <= end) && (start == null || start < position);
    }

    boolean liesAbove(long keyHash, long position) {
      Long start = startPositions.get(keyHash);
      Long end = endPositions.get(keyHash);
      return end != null && (start == null ? position < end : position <= start && start < end);
    }
  }

  private final HistoryTopic topic;
  private final String name;
  private final boolean atLeastOnce;
  private final Set<Delivery> deliveries = new LinkedHashSet<>();
  private final Set<SentRecord> records = new HashSet<>();
  private final Map<Long, Long> lastPositionsByKeyHash = new HashMap<>();
  private final List<LossReport> reports = new ArrayList<>();
  private LongSupplier clock = () -> 0;
  private @Nullable Refusal refusal;
  private boolean topicMissing;
  private boolean diverged;
  private boolean expired;
  private boolean mayReusePositions;
  private boolean startedAtZero;

  /** An {@code atLeastOnce} application may receive a record again. */
  ReadLog(HistoryTopic topic, String name, boolean atLeastOnce) {
    this.topic = topic;
    this.name = name;
    this.atLeastOnce = atLeastOnce;
  }

  void addRecord(History history, ConsumerRecord received) {
    byte[] value = received.getValue();
    SentRecord record = history.getRecordByValue(value, 0, value.length);
    if (!Arrays.equals(received.getKey(), record.encodeKey())
        || !Arrays.equals(value, record.encodeValue())) {
      throw new Violation(Property.P5, "%s received a damaged %s", this, record);
    }
    addDelivery(new Delivery(record, received.getAppendTimeNanos()));
  }

  void addDelivery(Delivery delivery) {
    if (!delivery.record().getTopic().equals(topic)) {
      throw new Violation(Property.P5, "%s received %s of another topic", this, delivery);
    }
    if (!deliveries.add(delivery) && !atLeastOnce) {
      throw new Violation(Property.P3, "%s received %s again", this, delivery);
    }
    boolean isNew = records.add(delivery.record());
    if (isNew || !atLeastOnce) {
      Long lastPosition =
          lastPositionsByKeyHash.put(delivery.record().getKeyHash(), delivery.position());
      if (lastPosition != null && delivery.position() <= lastPosition) {
        throw new Violation(
            Property.P3, "%s received %s after position %d", this, delivery, lastPosition);
      }
    }
  }

  /** A key that is missing from {@code startPositions} has an unknown start. */
  void addLossReport(IntervalMap<Long> startPositions, IntervalMap<Long> endPositions) {
    addReport(new LossReport(startPositions, startPositions, endPositions, clock.getAsLong()));
  }

  /** Logs the {@code error} of a consumer at {@code cursor}. */
  void addLossReport(DataLostException error, Cursor cursor) {
    addReport(
        new LossReport(
            ReportedLosses.computeStartPositions(error, cursor),
            decodePositions(cursor),
            decodePositions(error.getResumeCursor()),
            clock.getAsLong()));
  }

  /** Logs the {@code error} of a worker, whose cursor is unknown. */
  void addLossReport(DataLostException error) {
    IntervalMap<Long> reportedStarts = new IntervalMap<>();
    reportedStarts.put(HashInterval.ALL, ReportedLosses.parseStartPosition(error));
    addReport(
        new LossReport(
            reportedStarts,
            new IntervalMap<>(),
            decodePositions(error.getResumeCursor()),
            clock.getAsLong()));
  }

  private void addReport(LossReport report) {
    reports.add(report);
    if (mayReusePositions) {
      lastPositionsByKeyHash.replaceAll(
          (keyHash, position) ->
              Math.min(
                  position,
                  Objects.requireNonNullElse(report.endPositions().get(keyHash), position)));
    }
  }

  static IntervalMap<Long> decodePositions(Cursor cursor) {
    return CursorCodec.decode(cursor.toBytes()).positions();
  }

  /** Logs the error that has ended the application: its topic or its cursor's records are gone. */
  void addFinalError(Throwable failure) {
    if (ClientSession.hasCode(failure, ErrorCode.CURSOR_DIVERGED)) {
      diverged = true;
    } else if (ClientSession.hasCode(failure, ErrorCode.CURSOR_EXPIRED)
        && LossWorkload.hasShortRetention(topic)) {
      expired = true;
    } else {
      ClientSession.requireCode(
          failure,
          ErrorCode.TOPIC_NOT_FOUND,
          ErrorCode.CURSOR_TOPIC_DELETED,
          ErrorCode.CURSOR_WRONG_TOPIC);
      topicMissing = true;
    }
  }

  void setRefusedCursor(Cursor cursor, long nowNanos) {
    refusal = new Refusal(CursorCodec.decode(cursor.toBytes()), nowNanos);
  }

  /** Returns nothing for a group without a store, whose cursor an incident may have moved back. */
  Optional<Refusal> findRefusal() {
    return Optional.ofNullable(refusal);
  }

  boolean hasExpired() {
    return expired;
  }

  /**
   * If most clocks step back, a loss may end below its records, and new ones get their positions. A
   * report then also covers the records above its end that precede it by {@code simulatedClock}.
   */
  void allowReusedPositions(LongSupplier simulatedClock) {
    clock = simulatedClock;
    mayReusePositions = true;
  }

  /** Logs the cursor to which a plain consumer's start from earliest was resolved. */
  void setStartCursor(Cursor cursor) {
    startedAtZero = decodePositions(cursor).findIntervals(position -> position > 0).isEmpty();
  }

  /** Returns whether it started before any record had expired. That is unknown for a group. */
  boolean hasStartedAtZero() {
    return startedAtZero;
  }

  boolean hasEnded() {
    return topicMissing || diverged || expired;
  }

  boolean hasDiverged() {
    return diverged;
  }

  /** Returns whether an error for its cursor ended the application before it passed the record. */
  boolean hasEndedBefore(StoredRecord stored) {
    return (diverged || expired)
        && (mayReusePositions
            || lastPositionsByKeyHash.getOrDefault(stored.record().getKeyHash(), 0L)
                < stored.position());
  }

  boolean isTopicMissing() {
    return topicMissing;
  }

  /** Returns whether the application was told that it may have missed {@code stored}. */
  boolean isReportedLost(StoredRecord stored) {
    return topicMissing || diverged || expired || isInReportedSpan(stored);
  }

  boolean isInReportedSpan(StoredRecord stored) {
    return reports.stream().anyMatch(report -> report.covers(stored, mayReusePositions));
  }

  /** Returns whether a report for the key of {@code stored} starts at or above its position. */
  boolean hasLossReportAbove(StoredRecord stored) {
    long keyHash = stored.record().getKeyHash();
    return reports.stream().anyMatch(report -> report.liesAbove(keyHash, stored.position()));
  }

  /**
   * Returns whether a report has named the position of {@code stored} after the cursor passed it.
   */
  boolean isReportedBehindCursor(StoredRecord stored) {
    long keyHash = stored.record().getKeyHash();
    return reports.stream()
        .anyMatch(
            report ->
                report.liesAbove(keyHash, stored.position())
                    && report.covers(stored, mayReusePositions));
  }

  boolean hasReceived(StoredRecord stored) {
    return deliveries.contains(new Delivery(stored.record(), stored.position()));
  }

  Set<Delivery> getDeliveries() {
    return deliveries;
  }

  int getReportCount() {
    return reports.size();
  }

  HistoryTopic getTopic() {
    return topic;
  }

  @Override
  public String toString() {
    return "%s of %s%s".formatted(name, topic.name(), topicMissing ? " (topic not found)" : "");
  }
}
