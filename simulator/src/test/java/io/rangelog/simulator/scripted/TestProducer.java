package io.rangelog.simulator.scripted;

import io.rangelog.client.SequencedProducer;
import io.rangelog.protocol.ProducerId;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.ClientSession;
import io.rangelog.simulator.workload.WorkloadSender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A sequenced producer on its own client host. Its sends are recorded in the run's history. */
final class TestProducer {
  private static final int DEFAULT_VALUE_BYTES = 32;

  private final ScriptedRun run;
  private final ClientHost host;
  private final String producerId;
  private final SequencedProducer producer;
  private final WorkloadSender sender;
  private final List<SentRecord> records = new ArrayList<>();
  private int valueBytes = DEFAULT_VALUE_BYTES;
  private boolean sendsCompressibleValues;
  private boolean sendsHeaders;
  private EventLoop.@Nullable Timer trafficTimer;

  TestProducer(ScriptedRun run, ClientHost host, String producerId) {
    this.run = run;
    this.host = host;
    this.producerId = producerId;
    ClientSession session = host.getSession();
    this.producer =
        run.await(session.client().createProducerAsync(run.getTopic().name(), producerId));
    // The record ID is the sequence, so any process with this producer ID can repeat a send.
    this.sender =
        new WorkloadSender(
            session,
            record ->
                producer.trySend(
                    record.getId(),
                    record.encodeKey(),
                    record.encodeValue(),
                    sendsHeaders ? record.attachHeaders() : List.of()));
  }

  /** Returns a producer ID that states the present time as that of its first use. */
  static String appendFirstUse(ScriptedRun run, String name) {
    long nowNanos = run.createClient(config -> config).getSession().loop().getWallClockNanos();
    return name + ProducerId.FIRST_USE_SEPARATOR + TimeUnit.NANOSECONDS.toSeconds(nowNanos);
  }

  ClientHost getHost() {
    return host;
  }

  /** Returns the records that this producer created, in send order. */
  List<SentRecord> getRecords() {
    return records;
  }

  Duration getMaxAcknowledgementDelay() {
    return Duration.ofNanos(
        records.stream()
            .mapToLong(record -> record.getAcknowledgedNanos() - record.getFirstSendNanos())
            .max()
            .orElseThrow());
  }

  void setValueBytes(int valueBytes) {
    this.valueBytes = valueBytes;
  }

  void enableCompressibleValues() {
    sendsCompressibleValues = true;
  }

  void enableHeaders() {
    sendsHeaders = true;
  }

  SentRecord send(String key) {
    records.add(
        run.getModel().getHistory().createRecord(run.getTopic(), producerId, key, valueBytes));
    if (sendsCompressibleValues) {
      records.getLast().markCompressible();
    }
    sender.sendRecord(records.getLast());
    return records.getLast();
  }

  SentRecord sendAndWait(String key) {
    SentRecord record = send(key);
    run.waitUntil("the acknowledgement of " + record, record::isAcknowledged);
    return record;
  }

  /**
   * Sends {@code countPerKey} records to each of {@link Keys#ALL}, each round in its own blocks.
   */
  void sendBacklog(int countPerKey) {
    for (int round = 0; round < countPerKey; round++) {
      Keys.ALL.forEach(this::send);
      waitForSends();
    }
  }

  void resend(SentRecord record) {
    sender.sendRecord(record);
  }

  /** Repeats the send of {@code record}, and returns the outcome. */
  SentRecord.Outcome resendAndWait(SentRecord record) {
    resend(record);
    waitForSends();
    return record.getSends().getLast().outcome();
  }

  CompletableFuture<Void> flush() {
    return producer.flushAsync();
  }

  /** Sends one record per {@code interval}, open loop, to each of {@code keys} in turn. */
  void startTraffic(List<String> keys, Duration interval) {
    stopTraffic();
    send(keys.get(records.size() % keys.size()));
    trafficTimer =
        host.getSession().loop().schedule(interval.toNanos(), () -> startTraffic(keys, interval));
  }

  void stopTraffic() {
    if (trafficTimer != null) {
      trafficTimer.cancel();
    }
  }

  /** Waits until each send has an outcome, unless the client process has ended. */
  void waitForSends() {
    run.waitUntil(
        "the sends of " + producerId,
        () -> sender.getPendingCount() == 0 || !host.getProcess().isAlive());
  }
}
