package io.rangelog.client.produce;

import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.BarrierResponse;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.SequencePage;
import io.rangelog.protocol.proto.SequenceQuery;
import io.rangelog.runtime.Backoff;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One call of {@link SequenceAccess#lookUpSequences}. It starts with the cached routes, so it needs
 * no metadata while they are right. Each leader answers after a barrier, which proves that it still
 * leads its keys.
 */
final class SequenceLookup {
  private static final long MIN_RETRY_DELAY_NANOS = 50_000_000;
  private static final long MAX_RETRY_DELAY_NANOS = 400_000_000;

  private final EventLoop loop;
  private final BarrierRequester barriers;
  private final ControlClient control;
  private final TopicSender topic;
  private final SequenceQuery query;
  private final CompletableFuture<StoredSequences> result;
  private final Backoff backoff;
  private final SpanSet spans = new SpanSet();
  private final List<Runnable> cancellations = new ArrayList<>();
  private IntervalSet unanswered = IntervalSet.ALL;
  private long startSequence;
  private long staleFloor;
  private boolean isFetchingRoutes;

  SequenceLookup(
      BarrierRequester barriers,
      ControlClient control,
      TopicSender topic,
      SequenceQuery query,
      CompletableFuture<StoredSequences> result) {
    this.loop = barriers.getContext().loop();
    this.barriers = barriers;
    this.control = control;
    this.topic = topic;
    this.query = query;
    this.result = result;
    this.backoff = new Backoff(loop, MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
  }

  void startLookup(long timeoutNanos) {
    cancellations.add(loop.schedule(timeoutNanos, this::finishLookup)::cancel);
    sendQueries(topic.listLeaders(unanswered));
    scheduleRetry();
  }

  private void sendQueries(Collection<String> leaderAddresses) {
    if (!result.isDone()) {
      cancellations.add(
          barriers.requestSequences(topic.getTopicId(), query, leaderAddresses, this::addResponse));
    }
  }

  private void scheduleRetry() {
    cancellations.add(loop.schedule(backoff.computeNextDelayNanos(), this::retryQueries)::cancel);
  }

  /** A cached route changes only when a record fails, so it can be outdated for any time. */
  private void retryQueries() {
    scheduleRetry();
    if (isFetchingRoutes) {
      sendQueries(topic.listLeaders(unanswered));
      return;
    }
    isFetchingRoutes = true;
    control.sendRequest(
        ControlRequest.newBuilder()
            .setTopicId(topic.getTopicId())
            .setGetRoutes(GetRoutes.newBuilder().setPurpose(GetRoutes.Purpose.PRODUCE)),
        response -> {
          isFetchingRoutes = false;
          sendQueries(BarrierRequester.listLeaders(response.getRoutes(), unanswered));
        },
        error -> {
          if (result.completeExceptionally(error)) {
            cancellations.forEach(Runnable::run);
            // The topic may have been deleted, which its sender has to learn.
            topic.scheduleRefresh();
          }
        });
  }

  private void addResponse(BarrierResponse response) {
    if (!response.hasSequencePage()) {
      return;
    }
    topic.applyLeaderTime(response.getSendSeconds());
    SequencePage page = response.getSequencePage();
    spans.addAll(SpanSet.read(new WireReader(page.getSpans().toByteArray())));
    startSequence = Math.max(startSequence, page.getStartSequence());
    spans.removeSpansBelow(startSequence);
    staleFloor = Math.max(staleFloor, page.getStaleFloor());
    unanswered = unanswered.subtract(IntervalSet.fromProto(response.getIntervalsList()));
    if (unanswered.isEmpty()) {
      finishLookup();
    }
  }

  private void finishLookup() {
    cancellations.forEach(Runnable::run);
    result.complete(new StoredSequences(spans, startSequence, staleFloor, unanswered.isEmpty()));
  }
}
