package io.rangelog.bench.load;

import io.rangelog.client.RangelogException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts failed sends by error code, or by the exception's class if it has none. Thread-safe. */
final class FailedSendCounter {
  private final Map<String, Long> countsByCode = new TreeMap<>();

  synchronized void addFailure(@Nullable Throwable failure) {
    String code =
        switch (failure) {
          case null -> "UNKNOWN";
          case RangelogException exception -> exception.getCode().name();
          default -> failure.getClass().getSimpleName();
        };
    countsByCode.merge(code, 1L, Long::sum);
  }

  synchronized Map<String, Long> getCounts() {
    return new TreeMap<>(countsByCode);
  }
}
