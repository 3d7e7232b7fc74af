package io.rangelog.simulator.checker;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.observation.Tile;
import io.rangelog.simulator.observation.TopicView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** I1: after every metadata change, ranges are buddy intervals and tiles fill the plane exactly. */
final class TilingChecker implements ClusterListener {
  private final ClusterModel model;

  TilingChecker(ClusterModel model) {
    this.model = model;
  }

  @Override
  public void onTopicChange(TopicView topic) {
    checkRanges(topic);
    List<Tile> tiles = new ArrayList<>();
    for (StreamModel stream : model.findStreams(topic.topicId())) {
      for (Tile tile : stream.getMetadata().tiles()) {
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
