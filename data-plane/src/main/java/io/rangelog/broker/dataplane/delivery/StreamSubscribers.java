package io.rangelog.broker.dataplane.delivery;

import static io.rangelog.protocol.Invariants.checkInvariant;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.Redirect;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the subscriptions of one delivery loop to one stream. A flush sends the new records to the
 * <i>tailing</i> subscriptions, which have all earlier ones. Every other subscription queues at its
 * socket, and gets one chunk per turn until it is tailing. Subscriptions with filters share their
 * turns.
 */
final class StreamSubscribers {
  /** A flush that takes longer continues in the next pass of the loop. */
  private static final long MAX_FLUSH_TASK_NANOS = 25_000_000;

  /** Keeps the view of a stream without subscriptions for {@link HandoffChains}. */
  private static final long UNUSED_TIMEOUT_NANOS = 1_000_000_000;

  /** A flush reads the clock once per this many subscriptions. */
  private static final int CLOCK_READ_INTERVAL = 16;

  /** A busy stream commits several chunks during a long pause. Further ones are sent in turns. */
  private static final int MAX_FLUSH_CHUNK_COUNT = 16;

  /** A filter passes few records of a chunk, so its write must cover more chunks than a flush. */
  private static final int MAX_SHARED_TURN_CHUNK_COUNT = 8;

  private static final long MAX_SHARED_TURN_NANOS = 10_000_000;

  /** For this many readers, the bytes that a second compression saves cost more than it does. */
  private static final int MANY_READERS_COUNT = 16;

  private record MergeKey(ConsumeConnection consumer, long position) {}

  private final long streamId;
  private final ChunkReader reader;
  private final DeliveryEncoder encoder;
  private final DeliveryBatcher batcher;
  private final TaskMeter meter;
  private final Consumer<StreamSubscribers> serviceQueue;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final Map<ConsumeConnection, Integer> subscriptionCountsByConsumer = new HashMap<>();
  private StreamView view = StreamView.UNKNOWN;
  private StreamView latestView = StreamView.UNKNOWN;
  private NewBlocks newBlocks = NewBlocks.NONE;
  private TopicCompression compression;

  /** The subscriptions that the current flush has not reached yet. */
  private final Queue<Subscription> unflushedSubscriptions = new ArrayDeque<>();

  /** Null between flushes. */
  private @Nullable ChunkSequence tailChunks;

  private boolean serviceRequested;
  private boolean mergeRequested;
  private long unusedNanos;

  StreamSubscribers(
      long streamId,
      ChunkReader reader,
      DeliveryEncoder encoder,
      DeliveryBatcher batcher,
      TaskMeter meter,
      Consumer<StreamSubscribers> serviceQueue) {
    this.streamId = streamId;
    this.reader = reader;
    this.encoder = encoder;
    this.batcher = batcher;
    this.compression = batcher.getOrCreateTopic(view.topicId());
    this.meter = meter;
    this.serviceQueue = serviceQueue;
  }

  long getStreamId() {
    return streamId;
  }

  long getTopicId() {
    return view.topicId();
  }

  TopicCompression getCompression() {
    return compression;
  }

  long getReadablePosition() {
    return view.readablePosition();
  }

  boolean isUnused() {
    return unusedNanos >= UNUSED_TIMEOUT_NANOS;
  }

  StreamView useLatestView() {
    unusedNanos = 0;
    return latestView;
  }

  void add(Subscription subscription) {
    subscriptions.add(subscription);
    subscriptionCountsByConsumer.merge(subscription.consumer, 1, Integer::sum);
    subscription.consumer.addSubscription(subscription);
    mergeRequested = true;
    requestService();
  }

  void requestService() {
    if (!serviceRequested) {
      serviceRequested = true;
      serviceQueue.accept(this);
    }
  }

  /** The view takes effect in the next {@link #startFlush}. */
  void setView(StreamView newView, NewBlocks addedBlocks) {
    newBlocks =
        newBlocks.appendBlocks(addedBlocks, (long) MAX_FLUSH_CHUNK_COUNT * reader.getChunkBytes());
    latestView = newView;
    requestService();
  }

  /** Applies the latest view. {@link #continueFlush} must follow until it returns true. */
  void startFlush() {
    if (latestView.complete() != view.complete()) {
      subscriptions.forEach(subscription -> subscription.checkedOwnership = null);
    }
    NewBlocks blocks = newBlocks;
    tailChunks =
        new ChunkSequence(
            view.readablePosition(),
            MAX_FLUSH_CHUNK_COUNT,
            position ->
                reader.createTailChunk(streamId, blocks, position, view.readablePosition()));
    newBlocks = NewBlocks.NONE;
    view = latestView;
    compression = batcher.getOrCreateTopic(view.topicId());
    serviceRequested = false;
    unflushedSubscriptions.addAll(subscriptions);
  }

  /** Serves the tailing subscriptions. Returns false if the task's time has ended first. */
  boolean continueFlush() {
    ChunkSequence chunks = Objects.requireNonNull(tailChunks);
    Map<Selection, Selection> selections = new HashMap<>();
    for (int count = 0; !unflushedSubscriptions.isEmpty(); count++) {
      if (count % CLOCK_READ_INTERVAL == 0
          && meter.estimateDurationNanos() >= MAX_FLUSH_TASK_NANOS) {
        break;
      }
      Subscription subscription = unflushedSubscriptions.remove();
      if (subscription.isIdle()) {
        subscription.internSelection(selections);
        sendChunks(subscription, chunks, /* isTail= */ true);
      }
    }
    if (!unflushedSubscriptions.isEmpty()) {
      return false;
    }
    chunks.releaseChunks(Chunk::release);
    tailChunks = null;
    if (mergeRequested) {
      mergeSubscriptions();
    }
    return true;
  }

  /** Sends a queued subscription its next chunk, or starts to read that. */
  void serveTurn(Subscription subscription) {
    if (!subscription.consumer.requestCredit(subscription)) {
      return;
    }
    subscription.isQueued = false;
    if (!prepareRead(subscription, /* hasTurn= */ true)) {
      return;
    }
    if (sharesTurns(subscription)) {
      serveSharedTurn(subscription);
      return;
    }
    Chunk chunk = reader.acquireChunk(createRequest(subscription));
    if (chunk == null) {
      readChunk(subscription);
    } else {
      reader.addHit(subscription.position);
      sendChunk(subscription, chunk, /* isTail= */ false);
      requestTurnIfBehind(subscription);
      reader.releaseChunk(chunk);
    }
  }

  /** A remote source has other chunks for each set of intervals. */
  private boolean sharesTurns(Subscription subscription) {
    return subscription.consumer.hasFilter()
        && !subscription.consumer.isPositionsOnly()
        && view.remoteSource() == null;
  }

  /** Also serves the other queued subscriptions that need the chunks of {@code first}. */
  private void serveSharedTurn(Subscription first) {
    ChunkSequence chunks =
        new ChunkSequence(
            first.position,
            MAX_SHARED_TURN_CHUNK_COUNT,
            position ->
                reader.acquireChunk(
                    new ChunkReader.Request(streamId, view, IntervalSet.ALL, position)));
    if (chunks.findChunk(first.position) == null) {
      readChunk(first);
      return;
    }
    reader.addHit(first.position);
    List<Subscription> others = subscriptions.stream().filter(each -> each.isQueued).toList();
    sendChunks(first, chunks, /* isTail= */ false);
    for (Subscription other : others) {
      if (!other.removed
          && chunks.hasChunk(other.position)
          && sharesTurns(other)
          && other.consumer.hasCatchUpWindow()) {
        if (meter.estimateDurationNanos() >= MAX_SHARED_TURN_NANOS) {
          break;
        }
        other.consumer.cancelTurn(other);
        other.isQueued = false;
        sendChunks(other, chunks, /* isTail= */ false);
      }
    }
    chunks.releaseChunks(reader::releaseChunk);
  }

  /** Queues the subscription if its window or {@code chunks} end before its records. */
  private void sendChunks(Subscription subscription, ChunkSequence chunks, boolean isTail) {
    ConsumeConnection consumer = subscription.consumer;
    while (subscription.isIdle() && prepareRead(subscription, /* hasTurn= */ false)) {
      boolean hasWindow = isTail ? consumer.hasWindow() : consumer.hasCatchUpWindow();
      Chunk chunk = hasWindow ? chunks.findChunk(subscription.position) : null;
      if (chunk == null) {
        subscription.requestTurn();
      } else {
        sendChunk(subscription, chunk, isTail);
      }
    }
  }

  Stream<Subscription> streamLaggingSubscriptions() {
    return subscriptions.stream()
        .filter(subscription -> !subscription.removed && subscription.isBehind());
  }

  void redirectSaturated(Subscription subscription) {
    if (subscription.hasUnsentAdvance) {
      sendAdvance(subscription);
    }
    subscription.markRemoved();
    subscription.consumer.sendRedirect(
        subscription.intervals, Redirect.newBuilder().setStreamId(streamId).setSaturated(true));
  }

  /** Sends postponed advances, and redirects what this replica has been unable to serve. */
  void onTick(long holdTimeoutNanos) {
    unusedNanos = subscriptions.isEmpty() ? unusedNanos + DataPlaneConfig.TICK_NANOS : 0;
    for (Subscription subscription : subscriptions) {
      if (subscription.removed) {
        continue;
      }
      if (subscription.hasFrameSinceTick) {
        subscription.hasFrameSinceTick = false;
      } else if (subscription.hasUnsentAdvance && subscription.consumer.hasWindow()) {
        sendAdvance(subscription);
        subscription.consumer.skipHeartbeatTick();
      }
      if (subscription.reading) {
        continue;
      }
      boolean held =
          subscription.checkedOwnership != null
              && (!subscription.isOwned()
                  || (!view.advancing() && getMaxPosition(subscription) <= subscription.position));
      subscription.heldNanos = held ? subscription.heldNanos + DataPlaneConfig.TICK_NANOS : 0;
      if (subscription.heldNanos >= holdTimeoutNanos) {
        redirectUnavailable(subscription);
      }
    }
    mergeSubscriptions();
    linkSiblings();
  }

  /** Advances the subscription as far as needs no records. Returns whether it then needs some. */
  private boolean prepareRead(Subscription subscription, boolean hasTurn) {
    if (!view.ownership().equals(subscription.checkedOwnership)) {
      checkOwnership(subscription, hasTurn);
    }
    if (!subscription.isIdle()) {
      return false;
    }
    long maxPosition = getMaxPosition(subscription);
    if (maxPosition <= subscription.position) {
      subscription.isLagging = false;
      if (subscription.awaitsConfirmation
          && view.advancing()
          && subscription.isOwned()
          && maxPosition == subscription.position) {
        sendAdvance(subscription);
      }
      return false;
    }
    if (subscription.position < view.readablePosition()) {
      return true;
    }
    subscription.hasUnsentAdvance = true;
    advanceSubscription(subscription, maxPosition);
    requestTurnIfBehind(subscription);
    return false;
  }

  private void readChunk(Subscription subscription) {
    // Waiting for a turn again would never end if the cache keeps evicting the chunk meanwhile.
    boolean sendsAtOnce = subscription.lastReadPosition == subscription.position;
    ChunkReader.Demand demand = subscription.startRead();
    Consumer<@Nullable Chunk> callback =
        chunk -> {
          subscription.reading = false;
          if (subscription.removed) {
            return;
          }
          if (chunk == null) {
            redirectUnavailable(subscription);
          } else if (!sendsAtOnce
              && (sharesTurns(subscription) || !subscription.consumer.hasCatchUpWindow())) {
            subscription.requestTurn();
          } else if (prepareRead(subscription, /* hasTurn= */ false)) {
            sendChunk(subscription, chunk, /* isTail= */ false);
            requestTurnIfBehind(subscription);
          }
        };
    reader.readChunks(
        List.of(createRequest(subscription)),
        getMaxPosition(subscription),
        demand,
        chunks -> callback.accept(chunks.chunksByStreamId().get(streamId)),
        () -> callback.accept(null));
  }

  private ChunkReader.Request createRequest(Subscription subscription) {
    // A source that selects records would otherwise reveal which hashes of a prefix have any.
    IntervalSet intervals =
        subscription.consumer.isPositionsOnly()
            ? IntervalSet.copyOf(
                subscription.intervals.getIntervals().stream()
                    .map(Delivery::widenToPrefix)
                    .toList())
            : subscription.intervals;
    return new ChunkReader.Request(streamId, view, intervals, subscription.position);
  }

  private long getMaxPosition(Subscription subscription) {
    return view.limitPosition(subscription.ownedThroughPosition);
  }

  private void sendChunk(Subscription subscription, Chunk chunk, boolean isTail) {
    long maxPosition = getMaxPosition(subscription);
    long readablePosition = Math.min(maxPosition, view.readablePosition());
    DeliveryEncoder.Part part =
        new DeliveryEncoder.Part(
            chunk, subscription.position, Math.min(readablePosition, chunk.getThroughPosition()));
    boolean hasMoreRecords = part.throughPosition() < readablePosition;
    subscription.isLagging = hasMoreRecords && !isTail;
    subscription.hasCaughtUp |= part.throughPosition() == view.readablePosition();
    long throughPosition = hasMoreRecords ? part.throughPosition() : maxPosition;
    Selection selection = subscription.getSelection();
    // At a low rate, most filters match nothing in most flushes.
    if (isTail && !encoder.mayHaveMatches(chunk, selection.filter())) {
      subscription.hasUnsentAdvance = true;
      advanceSubscription(subscription, throughPosition);
      return;
    }
    OutgoingDelivery frame =
        throughPosition == part.throughPosition()
            ? encoder.prepareDelivery(
                selection,
                part,
                /* sharesCopies= */ isTail,
                /* hasManyReaders= */ isTail && subscriptions.size() >= MANY_READERS_COUNT)
            : encoder.encodeFrame(selection, List.of(part), throughPosition);
    // The end of a backlog may be the end of the consumer's read.
    subscription.hasUnsentAdvance = frame.recordCount() == 0 && (isTail || subscription.isLagging);
    if (!subscription.hasUnsentAdvance) {
      subscription.hasFrameSinceTick = true;
      if (frame instanceof SelectedRecords) {
        batcher.holdChunk(chunk);
      }
      subscription.sendDelivery(frame);
    } else {
      frame.release();
    }
    if (subscription.isLagging
        && !selection.positionsOnly()
        && subscription.consumer.getCreditBytes() > 0) {
      reader.readAhead(
          chunk,
          new ChunkReader.Request(streamId, view, subscription.intervals, throughPosition),
          maxPosition);
    }
    advanceSubscription(subscription, throughPosition);
  }

  private void advanceSubscription(Subscription subscription, long position) {
    checkInvariant(
        position <= subscription.ownedThroughPosition
            && (view.complete() || position <= view.readablePosition()),
        "I7",
        () ->
            "a subscriber advances to %d, but readablePosition is %d and ownedThroughPosition %d"
                .formatted(position, view.readablePosition(), subscription.ownedThroughPosition));
    subscription.position = position;
    if (!subscription.isOwned()) {
      checkOwnership(subscription, /* hasTurn= */ false);
    }
  }

  private void requestTurnIfBehind(Subscription subscription) {
    if (subscription.isIdle() && getMaxPosition(subscription) > subscription.position) {
      subscription.requestTurn();
    }
  }

  /** Narrows the subscription to its owned intervals, or to its awaited ones if none is owned. */
  private void checkOwnership(Subscription subscription, boolean hasTurn) {
    OwnershipCheck check = new OwnershipCheck(subscription, view);
    // A reader of positions needs only the first frame.
    if (!check.redirected.isEmpty()
        && !subscription.consumer.isPositionsOnly()
        && tryFollowHandoffs(subscription, check, hasTurn)) {
      return;
    }
    subscription.followedHandoffs = false;
    if (subscription.hasUnsentAdvance && !(check.redirected.isEmpty() && check.awaited.isEmpty())) {
      sendAdvance(subscription);
    }
    check.redirected.forEach(
        (redirect, intervals) ->
            subscription.consumer.sendRedirect(
                IntervalSet.copyOf(intervals), redirect.toBuilder().setStreamId(streamId)));
    subscription.checkedOwnership = view.ownership();
    if (check.owned.isEmpty()) {
      subscription.intervals = IntervalSet.copyOf(check.awaited);
      subscription.ownedThroughPosition = 0;
      subscription.removed = check.awaited.isEmpty();
      return;
    }
    subscription.intervals = IntervalSet.copyOf(check.owned);
    subscription.ownedThroughPosition = check.ownedThroughPosition;
    mergeRequested = true;
    if (!check.awaited.isEmpty()) {
      IntervalSet awaited = IntervalSet.copyOf(check.awaited);
      add(new Subscription(this, subscription.consumer, awaited, subscription.position));
    }
  }

  /** Returns false unless an interval that would be redirected has been handed off again since. */
  private boolean tryFollowHandoffs(
      Subscription subscription, OwnershipCheck check, boolean hasTurn) {
    Map<Long, StreamView> views = subscription.consumer.getRecentViews();
    // A chain's records share a frame, which must not compress two topics together.
    views.values().removeIf(other -> other.topicId() != view.topicId());
    if (check.redirected.values().stream()
        .noneMatch(
            intervals -> HandoffChains.hasHandoff(intervals, subscription.position, views))) {
      return false;
    }
    subscription.checkedOwnership = null;
    subscription.ownedThroughPosition = 0;
    if (!hasTurn) {
      subscription.requestTurn();
      return true;
    }
    HandoffChains chains =
        HandoffChains.followIntervals(subscription.intervals, subscription.position, views);
    IntervalSet otherIntervals = subscription.intervals.subtract(chains.getIntervals());
    if (!otherIntervals.isEmpty()) {
      Subscription other =
          new Subscription(this, subscription.consumer, otherIntervals, subscription.position);
      other.hasUnsentAdvance = subscription.hasUnsentAdvance;
      other.followedHandoffs = subscription.followedHandoffs;
      add(other);
      subscription.intervals = chains.getIntervals();
    }
    reader.readChunks(
        chains.listRequests(),
        chains.getEndPosition(),
        subscription.startRead(),
        chunks -> deliverChains(subscription, chains, chunks),
        () ->
            deliverChains(
                subscription, chains, new ChunkReader.Chunks(Map.of(), subscription.position)));
    return true;
  }

  private void deliverChains(
      Subscription subscription, HandoffChains chains, ChunkReader.Chunks chunks) {
    subscription.reading = false;
    if (subscription.removed) {
      return;
    }
    if (chunks.throughPosition() == subscription.position) {
      // A block is unreadable. After a redirect, the consumer can try that stream's other replicas.
      subscription.consumer.clearRecentStreams();
    } else {
      subscription.position = chunks.throughPosition();
      subscription.followedHandoffs = true;
      subscription.hasUnsentAdvance = false;
      subscription.isLagging = true;
      chains.sendFrames(encoder, subscription, chunks);
    }
    subscription.requestTurn();
  }

  private void sendAdvance(Subscription subscription) {
    subscription.hasFrameSinceTick = true;
    subscription.hasUnsentAdvance = false;
    subscription.sendDelivery(
        encoder.encodeFrame(subscription.getSelection(), List.of(), subscription.position));
  }

  private void redirectUnavailable(Subscription subscription) {
    subscription.markRemoved();
    subscription.consumer.sendRedirect(
        subscription.intervals, Redirect.newBuilder().setStreamId(streamId));
  }

  /** Joins a consumer's subscriptions that have met, so that it gets one frame per flush. */
  private void mergeSubscriptions() {
    mergeRequested = false;
    dropRemovedSubscriptions();
    if (subscriptionCountsByConsumer.size() == subscriptions.size()) {
      return;
    }
    Map<MergeKey, Subscription> targets = new HashMap<>();
    Map<Subscription, List<HashInterval>> mergedIntervals = new LinkedHashMap<>();
    for (Subscription subscription : subscriptions) {
      if (!subscription.canMerge()) {
        continue;
      }
      Subscription target =
          targets.putIfAbsent(
              new MergeKey(subscription.consumer, subscription.position), subscription);
      if (target != null) {
        mergedIntervals
            .computeIfAbsent(target, _ -> new ArrayList<>(target.intervals.getIntervals()))
            .addAll(subscription.intervals.getIntervals());
        target.absorbSubscription(subscription);
        requestService();
      }
    }
    // One union per target: a union per subscription takes quadratic time.
    mergedIntervals.forEach(
        (target, intervals) -> target.intervals = IntervalSet.copyOf(intervals));
    dropRemovedSubscriptions();
  }

  /** Each handoff to this stream gives a lagging consumer a subscription at another position. */
  private void linkSiblings() {
    List<Subscription> siblings = new ArrayList<>();
    for (Subscription subscription : subscriptions) {
      subscription.laterSibling = null;
      subscription.hasEarlierSibling = false;
      if (subscription.isLagging
          && subscriptionCountsByConsumer.getOrDefault(subscription.consumer, 0) > 1) {
        siblings.add(subscription);
      }
    }
    siblings.sort(Comparator.comparingLong(subscription -> subscription.position));
    Map<ConsumeConnection, Subscription> previousByConsumer = new HashMap<>();
    for (Subscription subscription : siblings) {
      Subscription previous = previousByConsumer.put(subscription.consumer, subscription);
      if (previous != null) {
        previous.laterSibling = subscription;
        subscription.hasEarlierSibling = true;
      }
    }
  }

  private void dropRemovedSubscriptions() {
    for (Subscription subscription : subscriptions) {
      if (subscription.removed) {
        subscriptionCountsByConsumer.computeIfPresent(
            subscription.consumer, (_, count) -> count == 1 ? null : count - 1);
      }
    }
    subscriptions.removeIf(subscription -> subscription.removed);
  }
}
