package io.rangelog.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.HashInterval;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class BoundaryLatencyTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private record Seal(int topicIndex, HashInterval interval, long timeNanos) {
    boolean covers(int recordTopicIndex, long keyHash, long scheduledNanos) {
      return topicIndex == recordTopicIndex
          && interval.contains(keyHash)
          && Math.abs(scheduledNanos - timeNanos) <= SECOND_NANOS / 2;
    }
  }

  @Test
  void matchesDefinitionWhenSealsBecomeKnownSecondsLater() {
    Random random = new Random(1);
    List<Seal> seals = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      long mask = -1L >>> random.nextInt(14);
      long first = random.nextLong() & ~mask;
      seals.add(new Seal(i % 2, new HashInterval(first, first | mask), i * 300_000_000L));
    }
    BoundaryLatency boundary = new BoundaryLatency(2, 2 * SECOND_NANOS, 1 << 30, null);
    BoundaryLatency.Log log = boundary.createLog();
    Histogram expected = LatencySummary.createHistogram();
    long[] scheduledNanos = new long[50];
    int[] prefixes = new int[50];
    for (long nowNanos = SECOND_NANOS; nowNanos < 40 * SECOND_NANOS; nowNanos += 10_000_000) {
      int topicIndex = random.nextInt(2);
      for (int i = 0; i < prefixes.length; i++) {
        long latencyMicros = random.nextInt(800_000);
        long keyHash = random.nextLong();
        long scheduled = nowNanos - latencyMicros * 1000;
        scheduledNanos[i] = scheduled;
        prefixes[i] = (int) (keyHash >>> 32);
        if (scheduled >= 2 * SECOND_NANOS
            && seals.stream().anyMatch(seal -> seal.covers(topicIndex, keyHash, scheduled))) {
          expected.recordValue(latencyMicros);
        }
      }
      log.appendBatch(topicIndex, nowNanos, scheduledNanos, prefixes, prefixes.length);
      for (Seal seal : seals) {
        if (seal.timeNanos() + 5 * SECOND_NANOS == nowNanos) {
          boundary.addSeal(seal.topicIndex(), seal.interval(), seal.timeNanos());
        }
      }
      boundary.evaluateOldDeliveries(nowNanos);
    }

    assertThat(expected.getTotalCount()).isGreaterThan(1000);
    assertThat(boundary.finishEvaluation()).isEqualTo(expected);
    assertThat(boundary.getLateSealCount()).isZero();
  }

  @Test
  void countsSealWhoseDeliveriesLeftFullLog() {
    BoundaryLatency boundary = new BoundaryLatency(1, 0, 0, null);
    BoundaryLatency.Log log = boundary.createLog();
    for (int i = 0; i < 100; i++) {
      log.appendBatch(0, SECOND_NANOS, new long[1000], new int[1000], 1000);
    }
    boundary.evaluateOldDeliveries(SECOND_NANOS);
    boundary.addSeal(0, HashInterval.ALL, 0);

    assertThat(boundary.getLateSealCount()).isEqualTo(1);
  }
}
