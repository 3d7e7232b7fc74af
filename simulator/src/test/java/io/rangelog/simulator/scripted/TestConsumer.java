package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.ReadFilter;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.ClientSession;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A consumer that polls without delay, unless it is suspended, and records its {@link Read}. */
final class TestConsumer {
  private final ScriptedRun run;
  private final ClientHost host;
  private final Read read;
  private final ConsumerOptions options;
  private final Map<String, SentRecord> lastByKey = new HashMap<>();
  private final Map<SentRecord, Long> receiveNanosByRecord = new LinkedHashMap<>();
  private io.rangelog.client.Consumer consumer;
  private int lossNoticeCount;
  private int maxRecordCount = Integer.MAX_VALUE;

  /** {@code start} must be the earliest position, or a cursor for it. */
  TestConsumer(ScriptedRun run, ClientHost host, StartPosition start, ConsumerOptions options) {
    this.run = run;
    this.host = host;
    this.options = run.restrictOptions(options);
    HistoryTopic topic = run.getTopic();
    this.read =
        run.getModel()
            .getHistory()
            .createRead(topic, host.getHost(), new Read.Earliest(), run.getNowNanos());
    read.setFilter(ReadFilter.fromConditions(options.filter().formatConditions()));
    this.consumer =
        run.await(
            host.getSession().client().createConsumerAsync(topic.name(), start, this.options));
    read.markResolved(run.getNowNanos());
    requestPoll();
  }

  static void assertMaxDelay(List<TestConsumer> consumers, TestProducer producer, Duration limit) {
    for (TestConsumer consumer : consumers) {
      assertThat(consumer.getMaxDelay(producer.getRecords())).isLessThanOrEqualTo(limit);
    }
  }

  String getHostName() {
    return host.getHost();
  }

  /** Polls only until {@code recordCount} records in total have been received. */
  void setMaxRecordCount(int recordCount) {
    maxRecordCount = recordCount;
    requestPoll();
  }

  /** Returns the received records in the order of their arrival. */
  List<SentRecord> getRecords() {
    return read.getSteps().stream().map(Read.Step::record).toList();
  }

  List<SentRecord> getRecords(String key) {
    return getRecords().stream().filter(record -> record.getKey().equals(key)).toList();
  }

  boolean hasReceived(SentRecord record) {
    return receiveNanosByRecord.containsKey(record);
  }

  boolean isExpired() {
    return read.getExpiredNanos() != History.NEVER;
  }

  int getLossNoticeCount() {
    return lossNoticeCount;
  }

  boolean isAtEnd() {
    return !read.getEnds().isEmpty();
  }

  /** Returns the longest time from the first send of one of {@code records} to its arrival. */
  Duration getMaxDelay(List<SentRecord> records) {
    return getDelayQuantile(records, 1);
  }

  Duration getDelayQuantile(List<SentRecord> records, double quantile) {
    assertThat(records).isNotEmpty().allMatch(this::hasReceived, "was received");
    long[] delayNanos =
        records.stream()
            .mapToLong(
                record ->
                    Objects.requireNonNull(receiveNanosByRecord.get(record))
                        - record.getFirstSendNanos())
            .sorted()
            .toArray();
    return Duration.ofNanos(delayNanos[(int) Math.ceil(quantile * delayNanos.length) - 1]);
  }

  private void requestPoll() {
    consumer.notifyWhenReady(() -> host.getSession().loop().execute(this::pollRecords));
  }

  private void pollRecords() {
    if (read.getSteps().size() >= maxRecordCount) {
      return;
    }
    try {
      consumer.pollNow(maxRecordCount - read.getSteps().size()).forEach(this::addRecord);
    } catch (DataLostException e) {
      resumeAfterLoss(e);
      return;
    } catch (RangelogException e) {
      if (e.getCode() != ErrorCode.CURSOR_EXPIRED) {
        throw e;
      }
      read.markExpired(run.getNowNanos());
      return;
    }
    if (consumer.isAtEnd()) {
      read.addEnd(new Read.End(read.getStartedNanos(), run.getNowNanos(), lastByKey));
      consumer.close();
    } else {
      requestPoll();
    }
  }

  private void resumeAfterLoss(DataLostException notice) {
    run.getModel().getHistory().requireAcceptedLoss(notice);
    lossNoticeCount++;
    consumer.close();
    ClientSession session = host.getSession();
    session.callUntilSuccess(
        () ->
            session
                .client()
                .createConsumerAsync(
                    run.getTopic().name(), StartPosition.after(notice.getResumeCursor()), options),
        resumed -> {
          consumer = resumed;
          requestPoll();
        });
  }

  private void addRecord(ConsumerRecord received) {
    byte[] value = received.getValue();
    SentRecord record = run.getModel().getHistory().getRecordByValue(value, 0, value.length);
    if (!Arrays.equals(value, record.encodeValue())) {
      throw new Violation(Property.P5, "%s received a damaged %s", read, record);
    }
    SentRecord previous = lastByKey.put(record.getKey(), record);
    read.addStep(new Read.Step(record, received.getAppendTimeNanos(), previous, run.getNowNanos()));
    receiveNanosByRecord.put(record, run.getNowNanos());
  }
}
