package io.rangelog.flink;

import io.rangelog.client.Cursor;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The start and end of a source at its job's first start. Until the first checkpoint, Flink creates
 * a new enumerator without any state at each global restart, so the JobManager's process keeps
 * them.
 *
 * @param end is null unless the source is bounded
 */
record InitialCursors(Cursor start, @Nullable Cursor end) {
  /** Flink does not tell an enumerator whether its job has ended, so the oldest entries go. */
  private static final int MAX_SOURCE_COUNT = 4096;

  private static final Map<SourceId, InitialCursors> CURSORS_BY_SOURCE = new LinkedHashMap<>();

  record SourceId(String jobId, String operatorId, UUID instanceId) {}

  /** Returns the result of the first successful {@code resolveCursors} for {@code source}. */
  static InitialCursors getOrResolve(SourceId source, Supplier<InitialCursors> resolveCursors) {
    synchronized (CURSORS_BY_SOURCE) {
      InitialCursors cursors = CURSORS_BY_SOURCE.get(source);
      if (cursors != null) {
        return cursors;
      }
    }
    InitialCursors resolved = resolveCursors.get();
    synchronized (CURSORS_BY_SOURCE) {
      if (CURSORS_BY_SOURCE.size() >= MAX_SOURCE_COUNT) {
        CURSORS_BY_SOURCE.remove(CURSORS_BY_SOURCE.keySet().iterator().next());
      }
      return CURSORS_BY_SOURCE.computeIfAbsent(source, unused -> resolved);
    }
  }
}
