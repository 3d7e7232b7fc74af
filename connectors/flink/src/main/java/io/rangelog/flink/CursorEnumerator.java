package io.rangelog.flink;

import static org.apache.flink.util.Preconditions.checkState;

import io.rangelog.client.Cursor;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.flink.api.connector.source.SourceEvent;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.api.connector.source.SplitsAssignment;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.runtime.metrics.scope.ScopeFormat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides the start cursor once, and gives each reader adjacent slices. Its state is the unassigned
 * splits.
 */
final class CursorEnumerator implements SplitEnumerator<CursorSplit, List<CursorSplit>> {
  private static final Logger LOG = LoggerFactory.getLogger(CursorEnumerator.class);
  private static final long PROGRESS_INTERVAL_MILLIS = 1000;
  private static final String HYBRID_SOURCE_PACKAGE =
      "org.apache.flink.connector.base.source.hybrid.";

  private final SplitEnumeratorContext<CursorSplit> context;
  private final SourceSettings settings;
  private final @Nullable List<CursorSplit> restoredSplits;
  private final Map<Integer, List<CursorSplit>> unassignedBySubtask = new TreeMap<>();
  private RangelogClient client;
  private CompletableFuture<?> progressRequest = CompletableFuture.completedFuture(null);

  /** Is set from the start of a job without state until the first reader's event. */
  private @Nullable InitialCursors undividedCursors;

  CursorEnumerator(
      SplitEnumeratorContext<CursorSplit> context,
      SourceSettings settings,
      @Nullable List<CursorSplit> restoredSplits) {
    if (context.getClass().getName().startsWith(HYBRID_SOURCE_PACKAGE)) {
      throw new SuppressRestartsException(
          new UnsupportedOperationException(
              "the source of topic "
                  + settings.topic()
                  + " cannot be part of a HybridSource, which skips records after task failures"));
    }
    this.context = context;
    this.settings = settings;
    this.restoredSplits = restoredSplits;
    client = settings.connectClient();
  }

  @Override
  public void start() {
    if (restoredSplits == null) {
      undividedCursors = InitialCursors.getOrResolve(getSourceId(), this::resolveCursors);
    } else {
      distributeSplits(restoredSplits);
    }
    if (settings.watermarkDelay() != null && !settings.isBounded()) {
      context.callAsync(
          () -> true, (result, failure) -> requestProgress(), 0, PROGRESS_INTERVAL_MILLIS);
    }
  }

  /** A reader gets its splits after its {@link ReaderStartEvent}. */
  @Override
  public void addReader(int subtaskId) {}

  @Override
  public void handleSourceEvent(int subtaskId, SourceEvent event) {
    if (undividedCursors != null) {
      distributeSplits(createSplits(undividedCursors, (ReaderStartEvent) event));
      undividedCursors = null;
    }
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
    checkState(undividedCursors == null, "checkpoint %s precedes the first reader", checkpointId);
    return unassignedBySubtask.values().stream().flatMap(List::stream).toList();
  }

  @Override
  public void close() {
    client.close();
  }

  private void distributeSplits(List<CursorSplit> splits) {
    for (int i = 0; i < splits.size(); i++) {
      addSplitsBack(
          List.of(splits.get(i)), (int) ((long) i * context.currentParallelism() / splits.size()));
    }
  }

  private InitialCursors.SourceId getSourceId() {
    Map<String, String> variables = context.metricGroup().getAllVariables();
    return new InitialCursors.SourceId(
        Objects.requireNonNull(variables.get(ScopeFormat.SCOPE_JOB_ID)),
        Objects.requireNonNull(variables.get(ScopeFormat.SCOPE_OPERATOR_ID)),
        settings.instanceId());
  }

  private List<CursorSplit> createSplits(InitialCursors resolved, ReaderStartEvent event) {
    InitialCursors initial;
    try {
      initial =
          event.storageDirectory() == null
              ? resolved
              : resolved.readOrWriteFile(getSourceId(), event.storageDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot keep the source's start in " + event.storageDirectory(), e);
    }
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
   * stream, which advances them. A failed lookup replaces the client, because its token or its
   * cluster may have been replaced.
   */
  private void requestProgress() {
    if (progressRequest.isCompletedExceptionally()) {
      LOG.warn(
          "The watermarks of topic {} wait for a new connection: {}",
          settings.topic(),
          progressRequest.handle((result, failure) -> failure.toString()).join());
      replaceClient();
    }
    if (progressRequest.isDone()) {
      progressRequest = client.resolveCursorAsync(settings.topic(), StartPosition.latest());
    }
  }

  /** A token file that is missing for a moment must not fail a job whose readers work. */
  private void replaceClient() {
    try {
      RangelogClient previous = client;
      client = settings.connectClient();
      previous.close();
    } catch (RuntimeException e) {
      LOG.warn("Cannot connect again to the cluster of topic {}", settings.topic(), e);
    }
  }
}
