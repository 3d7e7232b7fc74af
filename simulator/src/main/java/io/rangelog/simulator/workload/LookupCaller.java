package io.rangelog.simulator.workload;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Lookup;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.scenario.Draws;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Looks up the keys of recent and of old records, and logs each answer in the history. */
public final class LookupCaller implements Application {
  private static final int RECENT_RECORD_COUNT = 16;
  private static final int FINAL_LOOKUP_COUNT = 8;

  private final RandomGenerator random;
  private final History history;
  private final Predicate<HistoryTopic> includesTopic;
  private final Predicate<RangelogException> isExpectedFailure;
  private final long maxIntervalNanos;
  private int pendingFinalCount;
  private boolean stopped;

  /** A timeout is always expected, and so is {@code DATA_LOST} after an accepted loss. */
  public LookupCaller(
      RandomGenerator random,
      History history,
      Predicate<HistoryTopic> includesTopic,
      Predicate<RangelogException> isExpectedFailure) {
    this.random = random;
    this.history = history;
    this.includesTopic = includesTopic;
    this.isExpectedFailure = isExpectedFailure;
    this.maxIntervalNanos = Draws.drawNanos(random, 100, 5_000);
  }

  /** Open loop, so that lookups also start while earlier ones wait for a failover. */
  @Override
  public void start(ClientSession session) {
    if (stopped) {
      return;
    }
    List<SentRecord> records = history.getRecords();
    if (!records.isEmpty()) {
      int count =
          random.nextBoolean() ? records.size() : Math.min(records.size(), RECENT_RECORD_COUNT);
      SentRecord sample = records.get(records.size() - 1 - random.nextInt(count));
      if (includesTopic.test(sample.getTopic())) {
        lookUpKey(session, sample, _ -> {});
      }
    }
    session.loop().schedule(random.nextLong(maxIntervalNanos), () -> start(session));
  }

  public void stop() {
    stopped = true;
  }

  /** Repeats some lookups of {@code topic} until they no longer time out. */
  void startFinalLookups(ClientSession session, HistoryTopic topic) {
    List<SentRecord> records =
        history.getRecords().stream().filter(record -> record.getTopic().equals(topic)).toList();
    for (int count = 0; count < Math.min(FINAL_LOOKUP_COUNT, records.size()); count++) {
      pendingFinalCount++;
      repeatLookup(session, Draws.drawElement(random, records));
    }
  }

  boolean hasPendingFinalLookups() {
    return pendingFinalCount > 0;
  }

  private void repeatLookup(ClientSession session, SentRecord sample) {
    lookUpKey(
        session,
        sample,
        hasTimedOut -> {
          if (hasTimedOut) {
            repeatLookup(session, sample);
          } else {
            pendingFinalCount--;
          }
        });
  }

  /** {@code onEnd} learns whether the lookup has timed out. */
  private void lookUpKey(ClientSession session, SentRecord sample, Consumer<Boolean> onEnd) {
    long startNanos = session.getNowNanos();
    session.handleResult(
        session.client().getLatestAsync(sample.getTopic().name(), sample.encodeKey()),
        answer -> {
          history.addLookup(
              new Lookup(
                  sample.getTopic(),
                  sample.getKey(),
                  startNanos,
                  session.getNowNanos(),
                  answer.map(this::resolveRecord).orElse(null),
                  answer.map(ConsumerRecord::getAppendTimeNanos).orElse(0L)));
          onEnd.accept(false);
        },
        failure -> {
          if (!(failure instanceof RangelogException error && isExpected(error))) {
            ClientSession.requireCode(failure, ErrorCode.TIMEOUT);
          }
          onEnd.accept(ClientSession.hasCode(failure, ErrorCode.TIMEOUT));
        });
  }

  private boolean isExpected(RangelogException error) {
    return (error.getCode() == ErrorCode.DATA_LOST && history.isLossAccepted())
        || isExpectedFailure.test(error);
  }

  private SentRecord resolveRecord(ConsumerRecord found) {
    SentRecord record =
        history.getRecordByValue(found.getArray(), found.getValueOffset(), found.getValueLength());
    if (!Arrays.equals(found.getValue(), record.encodeValue())) {
      throw new Violation(Property.P5, "a lookup has returned a changed value of %s", record);
    }
    return record;
  }
}
