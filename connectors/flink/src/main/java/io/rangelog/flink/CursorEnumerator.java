package io.rangelog.flink;

import io.rangelog.client.Cursor;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.connector.source.SplitsAssignment;
import org.apache.flink.runtime.metrics.scope.ScopeFormat;
import org.jspecify.annotations.Nullable;

/**
 * Divides the start cursor once, and gives each reader adjacent slices. Its state is the unassigned
 * splits.
 */
final class CursorEnumerator implements SplitEnumerator<CursorSplit, List<CursorSplit>> {
  private static final long PROGRESS_INTERVAL_MILLIS = 1000;

  private final SplitEnumeratorContext<CursorSplit> context;
  private final SourceSettings settings;
  private final RangelogClient client;
  private final @Nullable List<CursorSplit> restoredSplits;
  private final Map<Integer, List<CursorSplit>> unassignedBySubtask = new TreeMap<>();
  private CompletableFuture<?> progressRequest = CompletableFuture.completedFuture(null);

  CursorEnumerator(
      SplitEnumeratorContext<CursorSplit> context,
      SourceSettings settings,
      @Nullable List<CursorSplit> restoredSplits) {
    this.context = context;
    this.settings = settings;
    this.restoredSplits = restoredSplits;
    client = RangelogClient.connect(settings.clientConfig().get());
  }

  /** Blocks the coordinator's thread, so that no checkpoint precedes the start cursor. */
  @Override
  public void start() {
    List<CursorSplit> splits = restoredSplits == null ? createSplits() : restoredSplits;
    for (int i = 0; i < splits.size(); i++) {
      addSplitsBack(
          List.of(splits.get(i)), (int) ((long) i * context.currentParallelism() / splits.size()));
    }
    if (settings.watermarkDelay() != null && !settings.isBounded()) {
      context.callAsync(
          () -> true, (result, failure) -> requestProgress(), 0, PROGRESS_INTERVAL_MILLIS);
    }
  }

  @Override
  public void addReader(int subtaskId) {
    List<CursorSplit> splits = unassignedBySubtask.remove(subtaskId);
    if (splits != null) {
      context.assignSplits(new SplitsAssignment<>(Map.of(subtaskId, splits)));
    }
    context.signalNoMoreSplits(subtaskId);
  }

  @Override
  public void handleSplitRequest(int subtaskId, @Nullable String requesterHostname) {
    throw new IllegalStateException("reader " + subtaskId + " must not request splits");
  }

  @Override
  public void addSplitsBack(List<CursorSplit> splits, int subtaskId) {
    if (!splits.isEmpty()) {
      unassignedBySubtask.computeIfAbsent(subtaskId, id -> new ArrayList<>()).addAll(splits);
    }
  }

  @Override
  public List<CursorSplit> snapshotState(long checkpointId) {
    return unassignedBySubtask.values().stream().flatMap(List::stream).toList();
  }

  @Override
  public void close() {
    client.close();
  }

  private List<CursorSplit> createSplits() {
    Map<String, String> variables = context.metricGroup().getAllVariables();
    InitialCursors initial =
        InitialCursors.getOrResolve(
            new InitialCursors.SourceId(
                Objects.requireNonNull(variables.get(ScopeFormat.SCOPE_JOB_ID)),
                Objects.requireNonNull(variables.get(ScopeFormat.SCOPE_OPERATOR_ID)),
                settings.instanceId()),
            this::resolveCursors);
    List<Cursor> cursors = initial.start().split(settings.splitCount());
    return IntStream.range(0, cursors.size())
        .mapToObj(i -> new CursorSplit(Integer.toString(i), cursors.get(i), initial.end()))
        .toList();
  }

  private InitialCursors resolveCursors() {
    return new InitialCursors(
        client.resolveCursor(settings.topic(), settings.start().get()),
        settings.isBounded()
            ? client.resolveCursor(settings.topic(), StartPosition.latest())
            : null);
  }

  /**
   * Cursors do not advance on idle keys. A lookup of the topic's end appends a barrier to every
   * stream, which advances them. A failed lookup only delays the watermarks.
   */
  private void requestProgress() {
    if (progressRequest.isDone()) {
      progressRequest = client.resolveCursorAsync(settings.topic(), StartPosition.latest());
    }
  }
}
