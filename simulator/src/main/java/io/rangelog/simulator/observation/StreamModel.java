package io.rangelog.simulator.observation;

import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.simulator.history.History;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** All that is known about one stream. It keeps its blocks and tiles after metadata removes it. */
public final class StreamModel {
  /** The progress of one broker's copy. */
  static final class Copy {
    long appendedPosition;
    long durablePosition;
    long maxDurablePosition;

    /** The appended position when the broker deleted the copy. */
    long deletedPosition;

    /** The durable position at the time of an injected disk loss. */
    long lostPosition;

    /** Whether a restart has found the copy damaged. */
    boolean damaged;

    /** The position before the block that a verification last found damaged, or -1. */
    long damagedAfterPosition = -1;
  }

  private final long topicId;
  private final List<Integer> initialBrokerIds;
  private final NavigableMap<Long, BlockModel> blocksByLastPosition = new TreeMap<>();
  private final Map<Integer, Copy> copies = new TreeMap<>();
  private final Set<Integer> unlistedBrokerIds = new HashSet<>();
  private final Map<Integer, Long> incarnationsByBrokerId = new HashMap<>();
  private TopicView.Stream metadata;
  private long firstFenceNanos = History.NEVER;
  private long minRecordPosition = Long.MAX_VALUE;
  private long maxRecordPosition = Long.MIN_VALUE;
  private boolean removed;

  StreamModel(long topicId, TopicView.Stream metadata) {
    this.topicId = topicId;
    this.initialBrokerIds = metadata.brokerIds();
    this.metadata = metadata;
  }

  public long getStreamId() {
    return metadata.streamId();
  }

  public long getTopicId() {
    return topicId;
  }

  /** Returns the replicas at creation, the leader first. */
  public List<Integer> getInitialBrokerIds() {
    return initialBrokerIds;
  }

  public TopicView.Stream getMetadata() {
    return metadata;
  }

  void setMetadata(TopicView.Stream metadata) {
    this.metadata.brokerIds().stream()
        .filter(brokerId -> !metadata.brokerIds().contains(brokerId))
        .forEach(unlistedBrokerIds::add);
    this.metadata = metadata;
  }

  /** Returns the process of the broker that the commands for the stream name, or 0. */
  public long getIncarnation(int brokerId) {
    return incarnationsByBrokerId.getOrDefault(brokerId, 0L);
  }

  void addIncarnations(StreamDescriptor descriptor) {
    descriptor
        .getReplicasList()
        .forEach(
            replica ->
                incarnationsByBrokerId.putIfAbsent(
                    replica.getEndpoint().getBrokerId(), replica.getIncarnation()));
  }

  /** Returns whether repair has ever removed the broker from the replica list. */
  public boolean wasUnlisted(int brokerId) {
    return unlistedBrokerIds.contains(brokerId);
  }

  /** Returns whether the broker holds the closed end durably, or lost it only with a disk. */
  public boolean isCompleteOrLost(int brokerId) {
    Copy copy = getCopy(brokerId);
    return Math.max(copy.durablePosition, copy.lostPosition) >= getEndPosition();
  }

  /** Returns whether the stream is open and the broker's copy can no longer answer a fence. */
  public boolean isOpenWithDamagedCopy(int brokerId) {
    return !isClosed() && getCopy(brokerId).damaged;
  }

  public long getEndPosition() {
    return metadata.endPosition();
  }

  public boolean isClosed() {
    return getEndPosition() != Tile.OPEN_END;
  }

  public boolean isRemoved() {
    return removed;
  }

  void markRemoved() {
    removed = true;
  }

  /** Returns when a coordinator first sent a fence, or {@link History#NEVER}. */
  public long getFirstFenceNanos() {
    return firstFenceNanos;
  }

  void markFenced(long nowNanos) {
    firstFenceNanos = Math.min(firstFenceNanos, nowNanos);
  }

  NavigableMap<Long, BlockModel> getBlocksByLastPosition() {
    return blocksByLastPosition;
  }

  void addBlock(BlockModel block) {
    blocksByLastPosition.put(block.lastPosition(), block);
    for (Occurrence occurrence : block.occurrences()) {
      minRecordPosition = Math.min(minRecordPosition, occurrence.position());
      maxRecordPosition = Math.max(maxRecordPosition, occurrence.position());
    }
  }

  Copy getCopy(int brokerId) {
    return copies.computeIfAbsent(brokerId, _ -> new Copy());
  }

  /** Returns the highest position that the broker holds, or held before it deleted its copy. */
  public long getMaxAppendedPosition(int brokerId) {
    Copy copy = getCopy(brokerId);
    return Math.max(copy.appendedPosition, Math.max(copy.deletedPosition, copy.maxDurablePosition));
  }

  public long getDurablePosition(int brokerId) {
    return getCopy(brokerId).durablePosition;
  }

  /** Returns how many listed replicas of a closed stream hold its end durably. */
  public long countCompleteReplicas() {
    return metadata.brokerIds().stream()
        .filter(brokerId -> getDurablePosition(brokerId) >= getEndPosition())
        .count();
  }

  /** Like {@link #countCompleteReplicas}, and counts those that lost the end only with a disk. */
  public long countCompleteOrLostReplicas() {
    return metadata.brokerIds().stream().filter(this::isCompleteOrLost).count();
  }

  /**
   * Returns whether no majority can copy the closed end: it holds every block before one that no
   * majority ever held, and which the storage of each holder of that end has found damaged.
   */
  public boolean isCopyingBlockedByDamage() {
    long position = computeMajorityPosition();
    List<Copy> listed = metadata.brokerIds().stream().map(this::getCopy).toList();
    return position < getEndPosition()
        && listed.stream()
                .filter(copy -> Math.max(copy.durablePosition, copy.lostPosition) >= position)
                .count()
            >= getMajoritySize()
        && listed.stream()
            .filter(copy -> Math.max(copy.durablePosition, copy.lostPosition) > position)
            .allMatch(copy -> copy.damagedAfterPosition == position);
  }

  /**
   * Returns whether a filler may replace the blocks in (afterPosition, throughPosition]. Some tile
   * must overlap them, and each such tile must be lost.
   */
  boolean isGivenUp(long afterPosition, long throughPosition) {
    List<Tile> tiles =
        metadata.tiles().stream()
            .filter(
                tile ->
                    tile.startPosition() < throughPosition && tile.endPosition() > afterPosition)
            .toList();
    return throughPosition <= getEndPosition()
        && !tiles.isEmpty()
        && tiles.stream().allMatch(Tile::lost);
  }

  public int getMajoritySize() {
    return initialBrokerIds.size() / 2 + 1;
  }

  /** Returns the highest position that a majority has ever held durably. */
  public long computeMajorityPosition() {
    long result = 0;
    for (Copy candidate : copies.values()) {
      int holderCount = 0;
      for (Copy copy : copies.values()) {
        holderCount += copy.maxDurablePosition >= candidate.maxDurablePosition ? 1 : 0;
      }
      if (holderCount >= getMajoritySize()) {
        result = Math.max(result, candidate.maxDurablePosition);
      }
    }
    return result;
  }

  /**
   * A closed end may be on a minority after declarations of loss, which the disk checker judges.
   */
  public long computeCommittedPosition() {
    return Math.max(computeMajorityPosition(), isClosed() ? getEndPosition() : 0);
  }

  /** Returns whether a listed replica outside {@code brokerIds} holds every committed block. */
  boolean hasCopyOutside(Set<Integer> brokerIds) {
    long position = Math.min(computeCommittedPosition(), getEndPosition());
    return (metadata.isArchived() && metadata.replicas().isEmpty())
        || metadata.brokerIds().stream()
            .anyMatch(id -> !brokerIds.contains(id) && getDurablePosition(id) >= position);
  }

  boolean hasBlockAt(long lastPosition) {
    return blocksByLastPosition.containsKey(lastPosition);
  }

  public boolean ownsAt(IntervalSet intervals, long position) {
    return intervals.getIntervals().stream()
        .allMatch(interval -> owns(interval, position - 1, position));
  }

  /** Returns whether a majority holds {@code position}, and the stream owns the intervals there. */
  public boolean hasCommitted(IntervalSet intervals, long position) {
    return position <= computeCommittedPosition() && ownsAt(intervals, position);
  }

  public Collection<BlockModel> getBlocksAfter(long position) {
    return blocksByLastPosition.tailMap(position, false).values();
  }

  /** Returns the occurrences in {@code interval} and (afterPosition, throughPosition], in order. */
  public List<Occurrence> findOccurrences(
      HashInterval interval, long afterPosition, long throughPosition) {
    if (afterPosition >= Math.min(throughPosition, maxRecordPosition)
        || throughPosition < minRecordPosition) {
      return List.of();
    }
    List<Occurrence> result = new ArrayList<>();
    for (BlockModel block : getBlocksAfter(afterPosition)) {
      if (block.previousPosition() >= throughPosition) {
        break;
      }
      for (Occurrence occurrence : block.occurrences()) {
        if (occurrence.position() > afterPosition
            && occurrence.position() <= throughPosition
            && interval.contains(occurrence.record().getKeyHash())) {
          result.add(occurrence);
        }
      }
    }
    return result;
  }

  public boolean owns(long hash, long position) {
    List<Tile> tiles = metadata.tiles();
    for (int i = tiles.size() - 1; i >= 0; i--) {
      if (tiles.get(i).contains(hash, position)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the tiles cover all of {@code interval} in (afterPosition, throughPosition].
   */
  public boolean owns(HashInterval interval, long afterPosition, long throughPosition) {
    List<Tile> tiles = new ArrayList<>();
    for (Tile tile : metadata.tiles()) {
      if (tile.endPosition() > afterPosition && tile.interval().overlaps(interval)) {
        tiles.add(tile);
      }
    }
    tiles.sort(Comparator.comparingLong(Tile::startPosition));
    IntervalMap<Long> coveredThrough = new IntervalMap<>();
    coveredThrough.put(interval, afterPosition);
    for (Tile tile : tiles) {
      coveredThrough.update(
          tile.interval().intersect(interval),
          afterPosition,
          position ->
              position >= tile.startPosition() ? Math.max(position, tile.endPosition()) : position);
    }
    return coveredThrough.findIntervals(position -> position < throughPosition).isEmpty();
  }

  @Override
  public String toString() {
    return "stream %d on brokers %s".formatted(getStreamId(), metadata.brokerIds());
  }
}
