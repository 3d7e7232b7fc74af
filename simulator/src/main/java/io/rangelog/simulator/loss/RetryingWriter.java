package io.rangelog.simulator.loss;

import static java.util.Objects.requireNonNull;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.SendException;
import io.rangelog.client.SendResult;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.scenario.TopicPlan;
import io.rangelog.simulator.workload.ClientSession;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/** Sends records through all incidents. With a named producer, it also resends earlier ones. */
final class RetryingWriter {
  private static final int MAX_PENDING_COUNT = 40;
  private static final int RESENT_RECORD_COUNT = 200;

  private ClientSession session;
  private final RandomGenerator random;
  private final History history;
  private final TopicPlan plan;
  private final String name;
  private final boolean named;
  private final long maxGapNanos;
  private final List<SentRecord> records = new ArrayList<>();
  private final Map<SentRecord, Set<Integer>> pendingSendsByRecord = new LinkedHashMap<>();
  private int pendingCount;
  private int resendIndex = Integer.MAX_VALUE;
  private boolean stopped;

  RetryingWriter(
      ClientSession session,
      RandomGenerator random,
      History history,
      TopicPlan plan,
      String name,
      int rateFactor) {
    this.session = session;
    this.random = random;
    this.history = history;
    this.plan = plan;
    this.name = name;
    this.named = Draws.drawChance(random, 0.7);
    this.maxGapNanos = Draws.drawNanos(random, 100, 1_500) / rateFactor;
  }

  void start() {
    String topicName = plan.topic().name();
    if (named) {
      session.handleResult(
          session.client().createProducerAsync(topicName, name),
          producer ->
              sendNext(
                  index ->
                      producer.trySend(
                          index, records.get(index).encodeKey(), records.get(index).encodeValue())),
          this::handleCreationFailure);
    } else {
      session.handleResult(
          session.client().createProducerAsync(topicName),
          producer ->
              sendNext(
                  index ->
                      producer.trySend(
                          records.get(index).encodeKey(), records.get(index).encodeValue())),
          this::handleCreationFailure);
    }
  }

  /** Continues in a new process, after the end of the previous one. */
  void restart(ClientSession newSession) {
    pendingSendsByRecord.forEach(
        (record, sendIndexes) ->
            List.copyOf(sendIndexes)
                .forEach(index -> finishSend(record, index, SentRecord.Outcome.UNKNOWN)));
    session = newSession;
    // The records around the cut are the likeliest to be misjudged.
    resendIndex = named ? Math.max(0, records.size() - RESENT_RECORD_COUNT) : Integer.MAX_VALUE;
    session.loop().execute(this::start);
  }

  void stop() {
    stopped = true;
  }

  boolean hasPendingSends() {
    return pendingCount > 0;
  }

  private void handleCreationFailure(Throwable failure) {
    if (!ClientSession.hasCode(failure, ErrorCode.TOPIC_NOT_FOUND)) {
      ClientSession.requireCode(failure, ErrorCode.TIMEOUT);
      start();
    }
  }

  private void sendNext(IntFunction<CompletableFuture<SendResult>> sendByIndex) {
    if (stopped) {
      return;
    }
    if (pendingCount < MAX_PENDING_COUNT) {
      int index = drawIndex();
      SentRecord record = records.get(index);
      int sendIndex = record.startSend(session.scheduler().getNowNanos());
      pendingCount++;
      pendingSendsByRecord.computeIfAbsent(record, _ -> new TreeSet<>()).add(sendIndex);
      session.handleResult(
          sendByIndex.apply(index),
          result ->
              finishSend(
                  record,
                  sendIndex,
                  result == SendResult.APPENDED
                      ? SentRecord.Outcome.APPENDED
                      : SentRecord.Outcome.DUPLICATE),
          failure -> handleSendFailure(record, sendIndex, failure));
    }
    session
        .loop()
        .schedule(
            random.nextLong(resendIndex < records.size() ? maxGapNanos / 10 : maxGapNanos),
            () -> sendNext(sendByIndex));
  }

  /** Returns the index of an earlier record, or of a new one. The index is the sequence. */
  private int drawIndex() {
    if (resendIndex < records.size()) {
      return resendIndex++;
    }
    resendIndex = Integer.MAX_VALUE;
    if (named && !records.isEmpty() && Draws.drawChance(random, 0.3)) {
      return random.nextInt(records.size());
    }
    String key = "key-" + Draws.drawCount(random, 1, plan.keyCount());
    records.add(history.createRecord(plan.topic(), name, key, Draws.drawCount(random, 4, 512)));
    return records.size() - 1;
  }

  /** No limit is reached, so {@code STALE_SEQUENCE} fails the run unless records expire. */
  private void handleSendFailure(SentRecord record, int sendIndex, Throwable failure) {
    if (!LossWorkload.hasShortRetention(plan.topic())
        || !ClientSession.hasCode(failure, ErrorCode.STALE_SEQUENCE)) {
      ClientSession.requireCode(
          failure, ErrorCode.TIMEOUT, ErrorCode.KEY_UNAVAILABLE, ErrorCode.TOPIC_NOT_FOUND);
    }
    if (ClientSession.hasCode(failure, ErrorCode.STALE_SEQUENCE)) {
      finishSend(record, sendIndex, SentRecord.Outcome.STALE_SEQUENCE);
      return;
    }
    stopped |= ClientSession.hasCode(failure, ErrorCode.TOPIC_NOT_FOUND);
    boolean notStored = ((SendException) failure).getOutcome() == SendException.Outcome.NOT_STORED;
    finishSend(
        record, sendIndex, notStored ? SentRecord.Outcome.NOT_STORED : SentRecord.Outcome.UNKNOWN);
  }

  private void finishSend(SentRecord record, int sendIndex, SentRecord.Outcome outcome) {
    pendingCount--;
    requireNonNull(pendingSendsByRecord.get(record)).remove(sendIndex);
    record.finishSend(sendIndex, session.scheduler().getNowNanos(), outcome);
  }
}
