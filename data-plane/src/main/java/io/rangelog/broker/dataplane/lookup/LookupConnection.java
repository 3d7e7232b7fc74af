package io.rangelog.broker.dataplane.lookup;

import io.rangelog.broker.dataplane.delivery.Ownership;
import io.rangelog.broker.dataplane.lookup.LookupWorker.WatchedView;
import io.rangelog.broker.security.TopicAccess;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.KeyRun;
import io.rangelog.protocol.proto.LookupRequest;
import io.rangelog.protocol.proto.LookupResponse;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The broker's end of one client's lookup connection: its rights, its quota and its memory. */
final class LookupConnection implements ConnectionHandler {
  /** Each may return a record of the maximum size. */
  private static final int MAX_SEARCH_COUNT = 8;

  private static final long MAX_QUEUED_BYTES = 512 << 10;

  /** What a search counts toward the quota if its response is smaller. */
  private static final int MIN_CHARGED_BYTES = 1 << 10;

  /** A request with a key of the maximum size, its runs and its callbacks. */
  private static final int HEAP_BYTES_PER_REQUEST = Limits.MAX_KEY_BYTES + 3072;

  private static final long RESUME_DELAY_NANOS = 5_000_000;

  /** Searches wait in two queues, so that those of a slow archive delay no local one. */
  private static final class SearchQueue {
    private final Queue<Runnable> waitingSearches = new ArrayDeque<>(0);
    private int runningCount;
  }

  private final LookupWorker worker;
  private final EventLoop loop;
  private final Connection connection;
  private final TopicAccess access;
  private final SearchQueue localSearches = new SearchQueue();
  private final SearchQueue remoteSearches = new SearchQueue();
  private long quotaPauseEndNanos;
  private int unansweredCount;
  private boolean isResumeScheduled;
  private boolean isStarting;
  private boolean closed;

  LookupConnection(LookupWorker worker, Connection connection, TopicAccess access) {
    this.worker = worker;
    this.loop = worker.getLoop();
    this.connection = connection;
    this.access = access;
    // A new connection waits for the bytes that its token already owes.
    chargeQuota(/* topicId= */ 0, /* sizeBytes= */ 0);
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    switch (type) {
      case LOOKUP_REQUEST ->
          onRequest(
              Messages.parseRequest(
                  LookupRequest.parser(), LookupRequest.getDescriptor(), payload));
      case HEARTBEAT -> {
        if (connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
          connection.send(FrameType.HEARTBEAT, new byte[0]);
        }
      }
      default -> throw new MalformedDataException("unexpected " + type + " on a lookup connection");
    }
  }

  @Override
  public void onClose(Failure failure) {
    closed = true;
    startSearches();
  }

  private void onRequest(LookupRequest request) {
    checkRequest(request);
    if (unansweredCount == Limits.MAX_LOOKUPS_PER_CONNECTION) {
      throw new MalformedDataException(
          "a connection has more than " + unansweredCount + " unanswered lookups");
    }
    addUnanswered(1);
    long keyHash = Hashes.hashKey(request.getKey().toByteArray());
    if (!access.allowsFrame(FrameType.LOOKUP_REQUEST, request.getTopicId())) {
      // The client then asks for routes, and learns the cause.
      sendRefusal(request, "the broker has no stream of the topic that the token may read");
    } else if (!request.hasActiveRun()) {
      List<KeyRun> runs = request.getSealedRunsList();
      worker.acquireViews(runs, views -> queueSearch(request, keyHash, runs, views));
    } else {
      worker.requestBarrier(
          new LookupBarriers.Request(
              request.getTopicId(), keyHash, barrier -> onBarrier(request, keyHash, barrier)));
    }
  }

  private void onBarrier(
      LookupRequest request, long keyHash, LookupBarriers.@Nullable Barrier barrier) {
    if (barrier == null || !barrier.intervals().contains(keyHash)) {
      sendRefusal(request, "the broker does not lead the key, or has no quorum for it");
      return;
    }
    List<KeyRun> runs = new ArrayList<>(request.getSealedRunsList());
    runs.addFirst(KeyRun.newBuilder().setStreamId(barrier.streamId()).build());
    worker.acquireViews(
        runs,
        views -> {
          long position = barrier.position();
          Ownership.Span span =
              views.getFirst().getView().ownership().findSpan(keyHash, position - 1);
          // Without a span, no view covers the run.
          KeyRun.Builder active =
              runs.getFirst().toBuilder().setAfterPosition(span == null ? 0 : span.startPosition());
          int runCount = active.build().equals(request.getActiveRun()) ? runs.size() : 1;
          runs.set(0, active.setThroughPosition(position).build());
          queueSearch(request, keyHash, runs.subList(0, runCount), views);
        });
  }

  private void queueSearch(
      LookupRequest request, long keyHash, List<KeyRun> runs, List<WatchedView> views) {
    SearchQueue queue =
        views.getFirst().findRemoteSource() == null ? localSearches : remoteSearches;
    Consumer<LookupResponse.Builder> onResponse =
        response -> {
          worker.releaseViews(views);
          queue.runningCount--;
          int sizeBytes = Math.max(sendResponse(request, response), MIN_CHARGED_BYTES);
          chargeQuota(request.getTopicId(), sizeBytes);
          startSearches();
        };
    KeySearch search = new KeySearch(worker, request, keyHash, () -> closed, onResponse);
    queue.waitingSearches.add(() -> search.start(runs, views));
    startSearches();
  }

  private static void checkRequest(LookupRequest request) {
    int runCount = request.getSealedRunsCount();
    if (request.getKey().size() > Limits.MAX_KEY_BYTES
        || runCount > Limits.MAX_RUNS_PER_LOOKUP
        || (runCount == 0 && !request.hasActiveRun())) {
      throw new MalformedDataException(
          "invalid lookup of a %d-byte key in %d runs"
              .formatted(request.getKey().size(), runCount));
    }
    for (KeyRun run : request.getSealedRunsList()) {
      if (run.getAfterPosition() < 0 || run.getThroughPosition() <= run.getAfterPosition()) {
        throw new MalformedDataException(
            "invalid lookup in positions (%d, %d]"
                .formatted(run.getAfterPosition(), run.getThroughPosition()));
      }
    }
  }

  private void startSearches() {
    // A search that needs no read ends inline.
    if (isStarting) {
      return;
    }
    isStarting = true;
    startSearches(localSearches);
    startSearches(remoteSearches);
    isStarting = false;
  }

  private void startSearches(SearchQueue queue) {
    while (!queue.waitingSearches.isEmpty() && queue.runningCount < MAX_SEARCH_COUNT) {
      if (!closed && isPaused()) {
        scheduleResume();
        return;
      }
      queue.runningCount++;
      queue.waitingSearches.remove().run();
    }
  }

  /** Waiting until the token owes nothing would never end beside a consumer that lags. */
  private void chargeQuota(long topicId, int sizeBytes) {
    long nowNanos = loop.getMonotonicNanos();
    quotaPauseEndNanos = nowNanos + access.chargeConsumeQuota(topicId, sizeBytes, nowNanos);
  }

  private boolean isPaused() {
    return connection.getQueuedBytes() >= MAX_QUEUED_BYTES
        || quotaPauseEndNanos - loop.getMonotonicNanos() > 0;
  }

  private void scheduleResume() {
    if (!isResumeScheduled) {
      isResumeScheduled = true;
      loop.schedule(
          RESUME_DELAY_NANOS,
          () -> {
            isResumeScheduled = false;
            startSearches();
          });
    }
  }

  private void sendRefusal(LookupRequest request, String reason) {
    sendResponse(request, LookupResponse.newBuilder().setRefusal(reason));
  }

  /** Returns the size of the response. */
  private int sendResponse(LookupRequest request, LookupResponse.Builder response) {
    if (closed) {
      return 0;
    }
    addUnanswered(-1);
    byte[] payload = response.setRequestId(request.getRequestId()).build().toByteArray();
    connection.send(FrameType.LOOKUP_RESPONSE, payload);
    return payload.length;
  }

  private void addUnanswered(int deltaCount) {
    unansweredCount += deltaCount;
    connection.setStateBytes((long) unansweredCount * HEAP_BYTES_PER_REQUEST);
  }
}
