package io.rangelog.broker.delivery;

import io.rangelog.broker.data.DataPlaneConfig;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.Redirect;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves the subscriptions of one delivery loop to one stream. Within a flush, subscribers at the
 * same position share one read, and those with the same intervals too share one encoded frame.
 */
final class StreamSubscribers {
  /** Bounds the heap that one flush holds for subscribers at many different positions. */
  private static final int MAX_SHARED_READ_COUNT = 16;

  /** Keeps the view of a stream without subscriptions for {@link HandoffChains}. */
  private static final long UNUSED_TIMEOUT_NANOS = 1_000_000_000;

  private record ReadKey(long afterPosition, long maxPosition) {}

  /** Consecutive blocks that advance a subscriber through a position, and their frames. */
  private record Read(
      List<Block> blocks, long throughPosition, Map<IntervalSet, DeliveryFrame> frames) {}

  private record DiskRead(DeliveryFrame frame, long throughPosition) {}

  private record MergeKey(ConsumeConnection consumer, long position) {}

  private final long streamId;
  private final BlockReader blockReader;
  private final Consumer<StreamSubscribers> serviceQueue;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final Map<ReadKey, Read> sharedReads = new HashMap<>();
  private StreamView view = StreamView.UNKNOWN;
  private StreamView latestView = StreamView.UNKNOWN;
  private NewBlocks newBlocks = NewBlocks.NONE;
  private boolean serviceRequested;
  private boolean mergeRequested;
  private long unusedNanos;

  StreamSubscribers(
      long streamId, BlockReader blockReader, Consumer<StreamSubscribers> serviceQueue) {
    this.streamId = streamId;
    this.blockReader = blockReader;
    this.serviceQueue = serviceQueue;
  }

  long getStreamId() {
    return streamId;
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
    mergeRequested = true;
    requestService();
  }

  void remove(ConsumeConnection consumer) {
    for (Subscription subscription : subscriptions) {
      subscription.removed |= subscription.consumer.equals(consumer);
    }
  }

  void requestService() {
    if (!serviceRequested) {
      serviceRequested = true;
      serviceQueue.accept(this);
    }
  }

  /** The view takes effect in the next {@link #serve}. */
  void setView(StreamView newView, NewBlocks addedBlocks) {
    newBlocks = newBlocks.appendBlocks(addedBlocks, blockReader.getMaxReadBytes());
    latestView = newView;
    requestService();
  }

  /** Sends each subscription at most one frame of records. */
  void serve() {
    boolean becameComplete = latestView.complete() != view.complete();
    view = latestView;
    serviceRequested = false;
    boolean isAnyBlocked = false;
    // An ownership check may append subscriptions.
    for (int i = 0; i < subscriptions.size(); i++) {
      Subscription subscription = subscriptions.get(i);
      subscription.isBlocked = false;
      if (becameComplete) {
        subscription.checkedOwnership = null;
      }
      if (!subscription.removed && !subscription.reading) {
        serveSubscription(subscription);
      }
      isAnyBlocked |= subscription.isBlocked;
    }
    if (isAnyBlocked) {
      // The sort is stable, so the subscriptions of one consumer take turns at its credit.
      subscriptions.sort(Comparator.comparing(subscription -> !subscription.isBlocked));
    }
    sharedReads.clear();
    newBlocks = NewBlocks.NONE;
    if (mergeRequested) {
      mergeSubscriptions();
    }
  }

  /** Sends postponed advances, and redirects what this replica has been unable to serve. */
  void onTick(long holdTimeoutNanos) {
    unusedNanos = subscriptions.isEmpty() ? unusedNanos + DataPlaneConfig.TICK_NANOS : 0;
    for (Subscription subscription : subscriptions) {
      if (subscription.removed || subscription.reading) {
        continue;
      }
      if (subscription.hasUnsentAdvance && subscription.consumer.requestWindow(this)) {
        sendAdvance(subscription);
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
  }

  private void serveSubscription(Subscription subscription) {
    if (!view.ownership().equals(subscription.checkedOwnership)) {
      checkOwnership(subscription);
    }
    long afterPosition = subscription.position;
    long maxPosition = getMaxPosition(subscription);
    if (subscription.removed || subscription.reading || maxPosition <= afterPosition) {
      return;
    }
    if (!subscription.consumer.requestWindow(this)) {
      subscription.isBlocked = true;
      return;
    }
    Read read = findCachedRead(afterPosition, maxPosition);
    if (read != null) {
      deliverRead(subscription, read);
      return;
    }
    readFromDisk(
        subscription, afterPosition, Math.min(maxPosition, view.readablePosition()), maxPosition);
  }

  private void readFromDisk(
      Subscription subscription, long afterPosition, long readablePosition, long maxPosition) {
    subscription.reading = true;
    blockReader.readFromDisk(
        streamId,
        afterPosition,
        readablePosition,
        subscription.consumer.getCreditBytes(),
        createEncoder(subscription, afterPosition, readablePosition, maxPosition),
        result -> {
          subscription.reading = false;
          if (subscription.removed) {
            return;
          }
          if (result.isEmpty()) {
            redirectUnavailable(subscription);
            return;
          }
          DiskRead read = result.get();
          // The next read overlaps the socket write of this one. It keeps the bounds that were
          // checked for the first.
          if (read.throughPosition() < readablePosition
              && subscription.consumer.hasWindowAfter(read.frame().getPayload().getSize())) {
            readFromDisk(subscription, read.throughPosition(), readablePosition, maxPosition);
          }
          sendFrame(subscription, read.frame(), read.throughPosition());
          requestService();
        },
        () -> {
          subscription.reading = false;
          if (!subscription.removed) {
            redirectUnavailable(subscription);
          }
        });
  }

  /** The encoder runs on a disk thread, so that a replay delays no live subscriber of this loop. */
  private static Function<List<Block>, Optional<DiskRead>> createEncoder(
      Subscription subscription, long afterPosition, long readablePosition, long maxPosition) {
    IntervalSet intervals = subscription.intervals;
    boolean compresses = subscription.consumer.acceptsCompression();
    boolean positionsOnly = subscription.consumer.isPositionsOnly();
    return blocks -> {
      if (blocks.isEmpty()) {
        return Optional.empty();
      }
      long throughPosition = findThroughPosition(blocks, readablePosition, maxPosition);
      DeliveryFrame frame =
          positionsOnly
              ? encodeFirstPosition(intervals, afterPosition, throughPosition, blocks)
              : encodeFrame(intervals, afterPosition, throughPosition, blocks);
      if (compresses) {
        var _ = frame.getCompressedPayload();
      }
      return Optional.of(new DiskRead(frame, throughPosition));
    };
  }

  private long getMaxPosition(Subscription subscription) {
    return view.limitPosition(subscription.ownedThroughPosition);
  }

  private @Nullable List<Block> readCachedBlocks(long afterPosition, long throughPosition) {
    return newBlocks.matchesPositions(afterPosition, throughPosition)
        ? newBlocks.blocks()
        : blockReader.readCached(streamId, afterPosition, throughPosition);
  }

  private @Nullable Read findCachedRead(long afterPosition, long maxPosition) {
    ReadKey key = new ReadKey(afterPosition, maxPosition);
    Read read = sharedReads.get(key);
    if (read == null) {
      long readablePosition = Math.min(maxPosition, view.readablePosition());
      List<Block> blocks =
          afterPosition >= readablePosition
              ? List.of()
              : readCachedBlocks(afterPosition, readablePosition);
      if (blocks == null) {
        return null;
      }
      read =
          new Read(
              blocks, findThroughPosition(blocks, readablePosition, maxPosition), new HashMap<>());
      if (sharedReads.size() == MAX_SHARED_READ_COUNT) {
        sharedReads.clear();
      }
      sharedReads.put(key, read);
    }
    return read;
  }

  private static long findThroughPosition(
      List<Block> blocks, long readablePosition, long maxPosition) {
    boolean stoppedEarly =
        !blocks.isEmpty() && blocks.getLast().getLastPosition() < readablePosition;
    return stoppedEarly ? blocks.getLast().getLastPosition() : maxPosition;
  }

  private void deliverRead(Subscription subscription, Read read) {
    DeliveryFrame frame =
        subscription.consumer.isPositionsOnly()
            ? encodeFirstPosition(
                subscription.intervals,
                subscription.position,
                read.throughPosition(),
                read.blocks())
            : read.frames().get(subscription.intervals);
    if (frame == null) {
      frame =
          encodeFrame(
              subscription.intervals, subscription.position, read.throughPosition(), read.blocks());
      read.frames().put(subscription.intervals, frame);
    }
    sendFrame(subscription, frame, read.throughPosition());
  }

  private void sendFrame(Subscription subscription, DeliveryFrame frame, long throughPosition) {
    subscription.position = throughPosition;
    subscription.hasUnsentAdvance = frame.getRecordCount() == 0;
    if (frame.getRecordCount() > 0) {
      subscription.consumer.sendDelivery(frame);
    }
    if (!subscription.isOwned()) {
      checkOwnership(subscription);
    }
    if (getMaxPosition(subscription) > subscription.position) {
      requestService();
    }
  }

  private static DeliveryFrame encodeFrame(
      IntervalSet intervals, long afterPosition, long throughPosition, List<Block> blocks) {
    WireWriter payload = new WireWriter();
    int recordCount = Delivery.write(payload, intervals, afterPosition, throughPosition, blocks);
    return new DeliveryFrame(payload, recordCount);
  }

  private static DeliveryFrame encodeFirstPosition(
      IntervalSet intervals, long afterPosition, long throughPosition, List<Block> blocks) {
    WireWriter payload = new WireWriter();
    Delivery.Part part = new Delivery.Part(afterPosition, throughPosition, blocks);
    return new DeliveryFrame(payload, Delivery.writeFirstPosition(payload, intervals, part));
  }

  /** Narrows the subscription to its owned intervals, or to its awaited ones if none is owned. */
  private void checkOwnership(Subscription subscription) {
    OwnershipCheck check = new OwnershipCheck(subscription, view);
    // The frames of a chain of handoffs have whole records.
    if (!check.redirected.isEmpty()
        && !subscription.consumer.isPositionsOnly()
        && tryFollowHandoffs(subscription, check)) {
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
      add(new Subscription(subscription.consumer, awaited, subscription.position));
    }
  }

  /** Returns false unless an interval that would be redirected has been handed off again since. */
  private boolean tryFollowHandoffs(Subscription subscription, OwnershipCheck check) {
    Map<Long, StreamView> views = subscription.consumer.getRecentViews();
    if (check.redirected.values().stream()
        .noneMatch(
            intervals -> HandoffChains.hasHandoff(intervals, subscription.position, views))) {
      return false;
    }
    subscription.checkedOwnership = null;
    subscription.ownedThroughPosition = 0;
    if (!subscription.consumer.requestWindow(this)) {
      return true;
    }
    HandoffChains chains =
        HandoffChains.followIntervals(subscription.intervals, subscription.position, views);
    IntervalSet otherIntervals = subscription.intervals.subtract(chains.getIntervals());
    if (!otherIntervals.isEmpty()) {
      Subscription other =
          new Subscription(subscription.consumer, otherIntervals, subscription.position);
      other.hasUnsentAdvance = subscription.hasUnsentAdvance;
      other.followedHandoffs = subscription.followedHandoffs;
      add(other);
      subscription.intervals = chains.getIntervals();
    }
    subscription.reading = true;
    blockReader.readStreams(
        chains.listReads(),
        chains.getEndPosition(),
        blocks -> deliverChains(subscription, chains, blocks),
        () ->
            deliverChains(
                subscription,
                chains,
                new BlockReader.CombinedBlocks(Map.of(), subscription.position)));
    return true;
  }

  private void deliverChains(
      Subscription subscription, HandoffChains chains, BlockReader.CombinedBlocks blocks) {
    subscription.reading = false;
    requestService();
    if (subscription.removed || blocks.throughPosition() == subscription.position) {
      // A block is unreadable. After a redirect, the consumer can try that stream's other replicas.
      subscription.consumer.clearRecentStreams();
      return;
    }
    subscription.position = blocks.throughPosition();
    subscription.followedHandoffs = true;
    subscription.hasUnsentAdvance = false;
    chains
        .encodeFrames(subscription.position, blocks.blocksByStreamId())
        .forEach(subscription.consumer::sendDelivery);
  }

  private static void sendAdvance(Subscription subscription) {
    subscription.hasUnsentAdvance = false;
    subscription.consumer.sendDelivery(
        encodeFrame(
            subscription.intervals, subscription.position, subscription.position, List.of()));
  }

  private void redirectUnavailable(Subscription subscription) {
    subscription.removed = true;
    subscription.consumer.sendRedirect(
        subscription.intervals, Redirect.newBuilder().setStreamId(streamId));
  }

  /** Joins a consumer's subscriptions that have met, so that it gets one frame per flush. */
  private void mergeSubscriptions() {
    mergeRequested = false;
    Map<MergeKey, Subscription> targets = new HashMap<>();
    Map<Subscription, List<HashInterval>> mergedIntervals = new LinkedHashMap<>();
    for (Subscription subscription : subscriptions) {
      if (subscription.removed || subscription.reading || !subscription.isOwned()) {
        continue;
      }
      Subscription target =
          targets.putIfAbsent(
              new MergeKey(subscription.consumer, subscription.position), subscription);
      if (target != null) {
        mergedIntervals
            .computeIfAbsent(target, _ -> new ArrayList<>(target.intervals.getIntervals()))
            .addAll(subscription.intervals.getIntervals());
        target.hasUnsentAdvance |= subscription.hasUnsentAdvance;
        target.checkedOwnership = null;
        subscription.removed = true;
        requestService();
      }
    }
    // One union per target: a union per subscription takes quadratic time.
    mergedIntervals.forEach(
        (target, intervals) -> target.intervals = IntervalSet.copyOf(intervals));
    subscriptions.removeIf(subscription -> subscription.removed);
  }
}
