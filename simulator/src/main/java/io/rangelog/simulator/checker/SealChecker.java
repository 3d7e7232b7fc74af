package io.rangelog.simulator.checker;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.ClusterListener.DeliveredRecord;
import io.rangelog.simulator.observation.ClusterListener.Subscription;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Occurrence;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.observation.Tile;
import io.rangelog.simulator.observation.TopicView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * I4: no seal cuts off an acknowledged record or a position that a consumer reached, and no sealed
 * end changes. A barrier is at or above all records that were acknowledged before it.
 */
final class SealChecker implements ClusterListener {
  private record Acknowledgement(Occurrence occurrence, long nanos) {}

  private final ClusterModel model;
  private final Map<Long, IntervalMap<Long>> reachedByStream = new HashMap<>();
  private final Map<Long, List<Acknowledgement>> acknowledgementsByStream = new HashMap<>();

  SealChecker(ClusterModel model) {
    this.model = model;
  }

  @Override
  public void onOutcome(int brokerId, SentRecord record, ProduceOutcome outcome) {
    Occurrence occurrence = model.findValidOccurrence(record);
    if (occurrence != null
        && (outcome == ProduceOutcome.APPENDED || outcome == ProduceOutcome.DUPLICATE)) {
      getAcknowledgements(occurrence.stream())
          .add(new Acknowledgement(occurrence, model.getNowNanos()));
    }
  }

  @Override
  public void onDelivery(
      int brokerId,
      List<Subscription> subscriptions,
      long throughPosition,
      List<DeliveredRecord> records) {
    for (Subscription subscription : subscriptions) {
      markReached(subscription.streamId(), subscription.interval(), throughPosition);
    }
  }

  @Override
  public void onBarrier(
      StreamModel source, IntervalSet intervals, long position, long requestedNanos) {
    if (!source.hasCommitted(intervals, position)) {
      throw new Violation(
          Property.I4,
          "barrier at %d for %s is not committed in a segment of %s",
          position,
          intervals,
          source);
    }
    intervals.forEach(interval -> markReached(source.getStreamId(), interval, position));
    for (StreamModel stream : model.findStreams(source.getTopicId())) {
      if (stream.getEndPosition() <= position) {
        continue;
      }
      for (Acknowledgement acknowledgement : getAcknowledgements(stream)) {
        Occurrence occurrence = acknowledgement.occurrence();
        if (occurrence.position() > position
            && acknowledgement.nanos() < requestedNanos
            && intervals.contains(occurrence.record().getKeyHash())) {
          throw new Violation(Property.I4, "barrier at %d is below %s", position, occurrence);
        }
      }
    }
  }

  @Override
  public void onStreamChange(StreamModel stream, TopicView.Stream previous) {
    checkSealedEnds(stream, previous);
    checkLostParts(stream, previous);
    checkNewLostTiles(stream, previous);
    for (Acknowledgement acknowledgement : getAcknowledgements(stream)) {
      if (!acknowledgement.occurrence().isValid()) {
        throw new Violation(
            Property.I4,
            "a seal cut off the acknowledged %s: %s",
            acknowledgement.occurrence(),
            stream.getMetadata());
      }
    }
    for (IntervalMap.Entry<Long> reached :
        reachedByStream.getOrDefault(stream.getStreamId(), new IntervalMap<>()).getEntries()) {
      if (!stream.ownsAt(IntervalSet.of(reached.interval()), reached.value())) {
        throw new Violation(
            Property.I4, "a consumer reached %s, above a seal: %s", reached, stream.getMetadata());
      }
    }
  }

  /**
   * An accepted loss may divide {@code tile} into one lost part and the intact parts around it. The
   * lost part is all above the stream's end, or starts where damage blocks the copying.
   */
  private boolean isUnchanged(Tile tile, Set<Tile> currentTiles, StreamModel stream) {
    return currentTiles.contains(tile)
        || (model.getHistory().isLossAccepted()
            && !tile.lost()
            && currentTiles.stream()
                .filter(part -> part.lost() && part.interval().equals(tile.interval()))
                .anyMatch(
                    part ->
                        mayBeLost(tile, part, stream)
                            && containsPart(
                                currentTiles, tile, tile.startPosition(), part.startPosition())
                            && containsPart(
                                currentTiles, tile, part.endPosition(), tile.endPosition())));
  }

  private static boolean mayBeLost(Tile whole, Tile part, StreamModel stream) {
    return (part.startPosition() == Math.max(whole.startPosition(), stream.getEndPosition())
            && part.endPosition() == whole.endPosition())
        || (stream.isCopyingBlockedByDamage()
            && part.startPosition()
                == Math.max(whole.startPosition(), stream.computeMajorityPosition()));
  }

  private static boolean containsPart(
      Set<Tile> tiles, Tile whole, long startPosition, long endPosition) {
    return startPosition == endPosition
        || tiles.contains(new Tile(whole.streamId(), whole.interval(), startPosition, endPosition));
  }

  private void checkSealedEnds(StreamModel stream, TopicView.Stream previous) {
    TopicView.Stream current = stream.getMetadata();
    List<Tile> sealedTiles = previous.tiles().stream().filter(Tile::isSealed).toList();
    Set<Tile> currentTiles = new HashSet<>(current.tiles());
    boolean changed =
        !sealedTiles.stream().allMatch(tile -> isUnchanged(tile, currentTiles, stream))
            || (previous.endPosition() != Tile.OPEN_END
                && previous.endPosition() != current.endPosition());
    if (changed) {
      throw new Violation(Property.I4, "a sealed end changed from %s to %s", previous, current);
    }
  }

  /** A copy of each committed block survives, so no consumer was in a tile's divided-off part. */
  private void checkLostParts(StreamModel stream, TopicView.Stream previous) {
    IntervalMap<Long> reached =
        reachedByStream.getOrDefault(stream.getStreamId(), new IntervalMap<>());
    for (Tile tile : previous.tiles()) {
      if (tile.isSealed()
          && tile.endPosition() > stream.getEndPosition()
          && !stream.getMetadata().tiles().contains(tile)
          && reached.getEntries(tile.interval()).stream()
              .anyMatch(entry -> entry.value() > stream.getEndPosition())) {
        throw new Violation(
            Property.I4,
            "%s was divided at %d, below a position that a consumer reached: %s",
            tile,
            stream.getEndPosition(),
            reached.getEntries(tile.interval()));
      }
    }
  }

  private static void checkNewLostTiles(StreamModel stream, TopicView.Stream previous) {
    for (Tile tile : stream.getMetadata().tiles()) {
      if (tile.lost()
          && !previous.tiles().contains(tile)
          && tile.startPosition()
              < Math.min(stream.computeMajorityPosition(), stream.getEndPosition())) {
        throw new Violation(Property.I4, "%s gives up a block that a majority held", tile);
      }
    }
  }

  private void markReached(long streamId, HashInterval interval, long position) {
    reachedByStream
        .computeIfAbsent(streamId, _ -> new IntervalMap<>())
        .update(interval, 0L, previous -> Math.max(previous, position));
  }

  private List<Acknowledgement> getAcknowledgements(StreamModel stream) {
    return acknowledgementsByStream.computeIfAbsent(stream.getStreamId(), _ -> new ArrayList<>());
  }
}
