package io.rangelog.bench.consume;

import io.rangelog.bench.check.DeliveryChecker;
import io.rangelog.bench.check.Stamp;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Identifies the records that a group's worker has processed, in case their commit is refused.
 * Keeping the records until then would make the collector copy them.
 */
final class ProcessedStamps {
  private final Supplier<DeliveryChecker> checker;

  /** The lane ID and the sequence of each record. */
  private long[] fields = new long[2];

  private int fieldCount;

  ProcessedStamps(Supplier<DeliveryChecker> checker) {
    this.checker = checker;
  }

  void addStamp(Stamp stamp) {
    if (fieldCount == fields.length) {
      fields = Arrays.copyOf(fields, 2 * fieldCount);
    }
    fields[fieldCount++] = stamp.getLaneId();
    fields[fieldCount++] = stamp.getSequence();
  }

  /** Removes the stamps, and returns a task that permits one repeat of each. */
  Runnable takeRefusalHandler() {
    long[] taken = Arrays.copyOf(fields, fieldCount);
    fieldCount = 0;
    return () -> {
      for (int index = 0; index < taken.length; index += 2) {
        checker.get().permitRedelivery((int) taken[index], taken[index + 1]);
      }
    };
  }
}
