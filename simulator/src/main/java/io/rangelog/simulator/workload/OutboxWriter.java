package io.rangelog.simulator.workload;

import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.scenario.Draws;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Sends the rows of an outbox table under a fixed producer ID, with row IDs as sequences. After a
 * restart, and now and then without one, it resends in order from before the first unacknowledged
 * row.
 */
final class OutboxWriter extends Writer {
  private static final int MAX_RESEND_BURST_SIZE = 50;

  /** Rows that failed and are further back than this are given up, which bounds the resends. */
  private static final int MAX_FAILED_ROW_DISTANCE = 100;

  private final RandomGenerator random;
  private final String name;
  private final String producerId;
  private final Traffic traffic;
  private final int maxSequenceGap;
  private final int meanBurstsPerRewind;
  private final List<SentRecord> rows = new ArrayList<>();
  private final Map<SentRecord, Long> sequences = new HashMap<>();
  private long lastSequence;
  private int nextRowIndex;

  OutboxWriter(RandomGenerator random, String name, String producerId, Traffic traffic) {
    this.name = name;
    this.random = random;
    this.producerId = producerId;
    this.traffic = traffic;
    this.maxSequenceGap = Draws.drawElement(random, List.of(1, 2, 1000));
    this.meanBurstsPerRewind = Draws.drawCount(random, 10, 1000);
    this.lastSequence = random.nextBoolean() ? -1 : random.nextLong(1L << 50);
  }

  @Override
  void startSending(ClientSession session) {
    rewindOutbox();
    session.callUntilSuccess(
        () -> session.client().createProducerAsync(traffic.getTopic().name(), producerId),
        producer ->
            sendBurst(
                session,
                registerSender(new WorkloadSender(session, row -> sendRow(producer, row)))));
  }

  private CompletableFuture<SendResult> sendRow(SequencedProducer producer, SentRecord row) {
    long sequence = Objects.requireNonNull(sequences.get(row));
    return producer.trySend(sequence, row.encodeKey(), row.encodeValue(), row.attachHeaders());
  }

  private void sendBurst(ClientSession session, WorkloadSender sender) {
    if (isStopped()) {
      return;
    }
    if (nextRowIndex == rows.size()) {
      for (SentRecord row : traffic.createBurst(name)) {
        lastSequence += 1 + random.nextInt(maxSequenceGap);
        sequences.put(row, lastSequence);
        rows.add(row);
      }
    }
    int endIndex = Math.min(rows.size(), nextRowIndex + MAX_RESEND_BURST_SIZE);
    rows.subList(nextRowIndex, endIndex).forEach(sender::sendRecord);
    nextRowIndex = endIndex;
    if (nextRowIndex == rows.size() && random.nextInt(meanBurstsPerRewind) == 0) {
      rewindOutbox();
    }
    long gapNanos =
        nextRowIndex < rows.size()
            ? Draws.drawLogUniform(random, 10_000, 50_000_000)
            : traffic.drawGapNanos(session.getNowNanos());
    session.loop().schedule(gapNanos, () -> sendBurst(session, sender));
  }

  private void rewindOutbox() {
    int index = 0;
    while (index < rows.size()
        && (rows.get(index).isAcknowledged()
            || (rows.get(index).hasFailedSend()
                && rows.size() - index > MAX_FAILED_ROW_DISTANCE))) {
      index++;
    }
    nextRowIndex = Math.max(0, index - Draws.drawCount(random, 1, 100) + 1);
  }
}
