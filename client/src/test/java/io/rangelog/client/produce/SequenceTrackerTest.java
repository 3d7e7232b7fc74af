package io.rangelog.client.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.SpanSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SequenceTrackerTest {
  @Test
  void reportsOnlyAcknowledgedSequencesAndExactLowestUnresolved() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      SequenceTracker tracker = new SequenceTracker();
      List<PendingRecord> unresolved = new ArrayList<>();
      SpanSet acknowledged = new SpanSet();
      long sequence = 0;
      for (int step = 0; step < 400; step++) {
        if (unresolved.isEmpty() || random.nextBoolean()) {
          sequence =
              random.nextInt(8) == 0
                  ? Math.max(0, sequence + random.nextInt(-9, 10))
                  : sequence + 1;
          unresolved.add(addRecord(tracker, sequence));
        } else {
          PendingRecord record = unresolved.remove(random.nextInt(unresolved.size()));
          boolean succeeded = random.nextInt(8) > 0;
          tracker.removeRecord(record, succeeded);
          if (succeeded) {
            acknowledged.add(record.sequence);
          }
        }
        assertThat(acknowledged.addAll(tracker.collectSpans(true)))
            .as("seed %d reports an unacknowledged sequence", seed)
            .isFalse();
        if (!unresolved.isEmpty()) {
          assertThat(tracker.getLowestSequence())
              .isEqualTo(
                  unresolved.stream().mapToLong(record -> record.sequence).min().orElseThrow());
        }
      }
    }
  }

  @Test
  void joinsAcknowledgementsInAnyOrderIntoOneSpan() {
    SequenceTracker tracker = new SequenceTracker();
    List<PendingRecord> records = new ArrayList<>();
    for (int sequence = 0; sequence < 1000; sequence++) {
      records.add(addRecord(tracker, sequence));
    }
    Collections.shuffle(records, new Random(1));
    records.forEach(record -> tracker.removeRecord(record, true));
    addRecord(tracker, 1000);
    assertThat(tracker.collectSpans(false).toString()).isEqualTo("[0..999]");
  }

  private static PendingRecord addRecord(SequenceTracker tracker, long sequence) {
    PendingRecord record = new PendingRecord(null, sequence, 0, new byte[0], 0);
    tracker.addRecord(record);
    return record;
  }
}
