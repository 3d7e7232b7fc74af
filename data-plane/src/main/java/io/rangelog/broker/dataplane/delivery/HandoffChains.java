package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows a subscription's intervals through the handoffs between some streams of this broker. An
 * interval's <i>chain</i> is the gapless series of its owners from the subscription's position, as
 * far as their views prove ownership and hold the blocks (I7). A consumer that is several handoffs
 * behind is served along the chains, with one read per stream instead of a redirect per handoff.
 */
final class HandoffChains {
  /** Bounds the work of one task. */
  private static final int MAX_LINK_COUNT = 4096;

  private static final int MIN_CHAIN_LENGTH_LIMIT = 4;

  /** The stream serves an interval in (afterPosition, throughPosition]. */
  record Link(long streamId, long afterPosition, long throughPosition) {}

  private final Map<Long, StreamView> viewsByStreamId;
  private final Map<HashInterval, List<Link>> chainsByInterval = new LinkedHashMap<>();
  private long endPosition = Ownership.OPEN_END;

  private HandoffChains(Map<Long, StreamView> viewsByStreamId) {
    this.viewsByStreamId = viewsByStreamId;
  }

  static HandoffChains followIntervals(
      IntervalSet intervals, long position, Map<Long, StreamView> views) {
    HandoffChains chains = new HandoffChains(views);
    List<HashInterval> parts = chains.splitByOwnership(intervals.getIntervals());
    int maxLength = Math.max(MIN_CHAIN_LENGTH_LIMIT, MAX_LINK_COUNT / parts.size());
    for (HashInterval part : parts) {
      List<Link> chain = chains.buildChain(part.first(), position, maxLength);
      if (!chain.isEmpty()) {
        chains.chainsByInterval.put(part, chain);
        chains.endPosition = Math.min(chains.endPosition, chain.getLast().throughPosition());
      }
    }
    return chains;
  }

  /** Returns whether the chain of any of {@code intervals} has a second link. */
  static boolean hasHandoff(
      List<HashInterval> intervals, long position, Map<Long, StreamView> views) {
    HandoffChains chains = new HandoffChains(views);
    return chains.splitByOwnership(intervals).stream()
        .anyMatch(part -> chains.buildChain(part.first(), position, 2).size() == 2);
  }

  /** Returns the intervals whose chains are not empty. */
  IntervalSet getIntervals() {
    return IntervalSet.copyOf(List.copyOf(chainsByInterval.keySet()));
  }

  /** Returns the position that all those chains reach. */
  long getEndPosition() {
    return endPosition;
  }

  /** Returns, per stream, the first chunk that the chains need, by ascending position. */
  List<ChunkReader.Request> listRequests() {
    Map<Long, Long> positionsByStreamId = new LinkedHashMap<>();
    for (List<Link> chain : chainsByInterval.values()) {
      for (Link link : truncateChain(chain, endPosition)) {
        positionsByStreamId.merge(link.streamId(), link.afterPosition(), Math::min);
      }
    }
    IntervalSet intervals = getIntervals();
    List<ChunkReader.Request> requests = new ArrayList<>();
    viewsByStreamId.forEach(
        (streamId, view) -> {
          Long position = positionsByStreamId.get(streamId);
          if (position != null && position < view.readablePosition()) {
            requests.add(new ChunkReader.Request(streamId, view, intervals, position));
          }
        });
    requests.sort(Comparator.comparingLong(ChunkReader.Request::afterPosition));
    return requests;
  }

  /**
   * Encodes the records of {@code chunks}. Different streams may use the same positions, so only
   * intervals with the same chain share a frame.
   */
  void sendFrames(DeliveryEncoder encoder, Subscription subscription, ChunkReader.Chunks chunks) {
    Map<List<Link>, List<HashInterval>> intervalsByChain = new LinkedHashMap<>();
    chainsByInterval.forEach(
        (interval, chain) ->
            intervalsByChain
                .computeIfAbsent(
                    truncateChain(chain, chunks.throughPosition()), _ -> new ArrayList<>())
                .add(interval));
    intervalsByChain.forEach(
        (chain, intervals) -> {
          List<DeliveryEncoder.Part> parts = new ArrayList<>();
          for (Link link : chain) {
            Chunk chunk = chunks.chunksByStreamId().get(link.streamId());
            StreamView view = viewsByStreamId.get(link.streamId());
            if (chunk != null && view != null) {
              long throughPosition = Math.min(link.throughPosition(), view.readablePosition());
              parts.add(new DeliveryEncoder.Part(chunk, link.afterPosition(), throughPosition));
            }
          }
          subscription.sendDelivery(
              encoder.encodeFrame(
                  subscription.getSelection().withIntervals(IntervalSet.copyOf(intervals)),
                  parts,
                  chain.getLast().throughPosition()));
        });
  }

  /** Cuts the intervals so that all hashes of each have the same spans in every view. */
  private List<HashInterval> splitByOwnership(List<HashInterval> intervals) {
    List<HashInterval> parts = intervals;
    for (StreamView view : viewsByStreamId.values()) {
      parts =
          parts.stream()
              .flatMap(part -> view.ownership().getSpans(part).stream())
              .map(IntervalMap.Entry::interval)
              .toList();
    }
    return parts;
  }

  private List<Link> buildChain(long hash, long startPosition, int maxLength) {
    List<Link> chain = new ArrayList<>();
    for (long position = startPosition; position < endPosition && chain.size() < maxLength; ) {
      Link link = findLink(hash, position);
      if (link == null) {
        break;
      }
      chain.add(link);
      position = link.throughPosition();
    }
    return chain;
  }

  private @Nullable Link findLink(long hash, long position) {
    for (Map.Entry<Long, StreamView> entry : viewsByStreamId.entrySet()) {
      Ownership.Span span = entry.getValue().ownership().findSpan(hash, position);
      if (span != null) {
        long throughPosition = entry.getValue().limitPosition(span.endPosition());
        return throughPosition > position
            ? new Link(entry.getKey(), position, throughPosition)
            : null;
      }
    }
    return null;
  }

  private static List<Link> truncateChain(List<Link> chain, long throughPosition) {
    List<Link> truncated = new ArrayList<>();
    for (Link link : chain) {
      if (link.afterPosition() < throughPosition) {
        truncated.add(
            new Link(
                link.streamId(),
                link.afterPosition(),
                Math.min(link.throughPosition(), throughPosition)));
      }
    }
    return truncated;
  }
}
