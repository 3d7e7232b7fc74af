package io.rangelog.simulator.checker;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.ShardIds;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Occurrence;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.observation.Tile;
import io.rangelog.simulator.observation.TopicView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** I1: after every metadata change, ranges are buddy intervals and tiles fill the plane exactly. */
final class TilingChecker implements ClusterListener {
  private final ClusterModel model;

  /** Whether its shard was reconciling when each stream first appeared, by stream ID. */
  private final Map<Long, Boolean> rebuildFlagsByStreamId = new HashMap<>();

  TilingChecker(ClusterModel model) {
    this.model = model;
  }

  @Override
  public void onTopicChange(TopicView topic) {
    checkRanges(topic);
    List<Tile> tiles = new ArrayList<>();
    List<StreamModel> streams = model.findStreams(topic.topicId());
    for (StreamModel stream : streams) {
      rebuildFlagsByStreamId.computeIfAbsent(
          stream.getStreamId(), id -> model.isReconciling(ShardIds.getShard(id)));
    }
    List<Tile> lostTiles =
        streams.stream()
            .filter(stream -> rebuildFlagsByStreamId.getOrDefault(stream.getStreamId(), false))
            .flatMap(stream -> stream.getMetadata().tiles().stream())
            .filter(Tile::lost)
            .toList();
    for (StreamModel stream : streams) {
      for (Tile tile : listRetainedTiles(stream, lostTiles)) {
        if (tile.endPosition() < tile.startPosition()
            || (!tile.isSealed() && (stream.isClosed() || stream.isRemoved()))) {
          throw new Violation(Property.I1, "%s has the invalid tile %s", stream, tile);
        }
        tiles.add(tile);
      }
    }
    tiles.sort(Comparator.comparingLong(Tile::startPosition).thenComparingLong(Tile::endPosition));
    IntervalMap<Long> tiledThrough = new IntervalMap<>();
    tiledThrough.put(HashInterval.ALL, 0L);
    for (Tile tile : tiles) {
      tiledThrough.update(
          tile.interval(),
          0L,
          position -> {
            if (position != tile.startPosition()) {
              throw new Violation(Property.I1, "%s follows a tile ending at %d", tile, position);
            }
            return tile.endPosition();
          });
    }
    IntervalSet unowned = tiledThrough.findIntervals(position -> position != Tile.OPEN_END);
    if (!unowned.isEmpty()) {
      throw new Violation(Property.I1, "%s of %s has no active segment", unowned, topic.name());
    }
  }

  /**
   * A rebuild replaces the last streams of a topic with lost tiles if they have no record. The
   * model keeps the tiles of a removed stream, so this omits their parts from such a lost tile on.
   */
  private static List<Tile> listRetainedTiles(StreamModel stream, List<Tile> lostTiles) {
    if (!stream.isRemoved() || lostTiles.isEmpty()) {
      return stream.getMetadata().tiles();
    }
    List<Tile> retained = new ArrayList<>();
    for (Tile tile : stream.getMetadata().tiles()) {
      IntervalMap<Long> lossStarts = new IntervalMap<>();
      lossStarts.put(tile.interval(), Tile.OPEN_END);
      for (Tile lost : lostTiles) {
        if (isReplacement(lost, tile, stream)) {
          lossStarts.update(
              lost.interval().intersect(tile.interval()),
              Tile.OPEN_END,
              start -> Math.min(start, lost.startPosition()));
        }
      }
      for (IntervalMap.Entry<Long> part : lossStarts.getEntries()) {
        if (part.value() > tile.startPosition()) {
          retained.add(
              new Tile(
                  tile.streamId(),
                  part.interval(),
                  tile.startPosition(),
                  Math.min(tile.endPosition(), part.value()),
                  tile.lost()));
        }
      }
    }
    return retained;
  }

  private static boolean isReplacement(Tile lost, Tile tile, StreamModel stream) {
    return lost.streamId() > tile.streamId()
        && lost.interval().overlaps(tile.interval())
        && lost.startPosition() < tile.endPosition()
        && tile.startPosition() < lost.endPosition()
        && stream
            .findOccurrences(
                lost.interval().intersect(tile.interval()),
                Math.max(lost.startPosition(), tile.startPosition()),
                tile.endPosition())
            .stream()
            .noneMatch(Occurrence::isValid);
  }

  private static void checkRanges(TopicView topic) {
    long nextHash = 0;
    for (HashInterval range : topic.ranges()) {
      long mask = range.last() - range.first();
      if (range.first() != nextHash || (mask & (mask + 1)) != 0 || (range.first() & mask) != 0) {
        throw new Violation(
            Property.I1, "range %s is not the buddy interval at %016x", range, nextHash);
      }
      nextHash = range.last() + 1;
    }
    if (nextHash != 0 || topic.ranges().isEmpty()) {
      throw new Violation(Property.I1, "ranges of %s end before %016x", topic.name(), nextHash);
    }
  }
}
