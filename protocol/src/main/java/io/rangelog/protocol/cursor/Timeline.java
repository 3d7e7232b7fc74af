package io.rangelog.protocol.cursor;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the history to which positions belong, because a cluster that has lost records may
 * assign their positions again. The {@link TopicHistory} does that from a topic's first loss at
 * feature version 0.3. Until then, the timeline of its shard <i>forks</i> at each restore, in the
 * format of release 0.2.0.
 *
 * @param forkCount the count of all forks, which are numbered from 1
 * @param forks the latest of them, the oldest first
 */
public record Timeline(long forkCount, List<Fork> forks, TopicHistory history) {
  public static final Timeline INITIAL = fromHistoryId(0);

  /** Bounds the size of a cursor. */
  static final int MAX_LISTED_FORK_COUNT = 8;

  /**
   * The start of a timeline.
   *
   * @param id random
   * @param position at or above each position that survived the fork, and below each later record
   */
  public record Fork(int id, long position) {
    /** The position of a fork for an accepted loss of log entries, which lowers no cursor. */
    public static final long LOSS_POSITION = Long.MAX_VALUE;
  }

  public Timeline {
    if (forks.size() != Math.min(forkCount, MAX_LISTED_FORK_COUNT)) {
      throw new IllegalArgumentException(forks.size() + " forks for a forkCount of " + forkCount);
    }
    forks = List.copyOf(forks);
  }

  /** Returns the timeline of a cursor that holds only {@code historyId}. */
  static Timeline fromHistoryId(long historyId) {
    return new Timeline(0, List.of(), new TopicHistory(historyId, List.of()));
  }

  /** Decodes the result of {@link #toBytes}. */
  public static Timeline fromBytes(ByteString bytes) {
    if (bytes.isEmpty()) {
      return INITIAL;
    }
    WireReader reader = new WireReader(bytes.toByteArray());
    return readFrom(reader).withHistory(TopicHistory.readFrom(reader));
  }

  static Timeline readFrom(WireReader reader) {
    long forkCount = reader.readVarint();
    if (forkCount > Integer.MAX_VALUE) {
      throw new MalformedDataException("timeline has " + forkCount + " forks");
    }
    List<Fork> forks = new ArrayList<>();
    while (forks.size() < Math.min(forkCount, MAX_LISTED_FORK_COUNT)) {
      forks.add(new Fork(reader.readInt(), reader.readVarint()));
    }
    return new Timeline(forkCount, forks, TopicHistory.INITIAL);
  }

  /** Returns no bytes for {@link #INITIAL}. */
  public ByteString toBytes() {
    if (equals(INITIAL)) {
      return ByteString.EMPTY;
    }
    WireWriter writer = new WireWriter();
    writeTo(writer);
    return ByteString.copyFrom(writer.toByteArray()).concat(history.toBytes());
  }

  void writeTo(WireWriter writer) {
    writer.writeVarint(forkCount);
    forks.forEach(fork -> writer.writeInt(fork.id()).writeVarint(fork.position()));
  }

  public Timeline addFork(Fork fork) {
    List<Fork> extended = new ArrayList<>(forks);
    extended.add(fork);
    if (extended.size() > MAX_LISTED_FORK_COUNT) {
      extended.remove(0);
    }
    return new Timeline(forkCount + 1, extended, history);
  }

  public Timeline withHistory(TopicHistory newHistory) {
    return new Timeline(forkCount, forks, newHistory);
  }

  public boolean hasHistoryId() {
    return history.id() != 0;
  }

  /** Returns as much of this timeline as an encoded cursor holds. */
  public Timeline removeCuts() {
    return hasHistoryId() ? fromHistoryId(history.id()) : this;
  }

  /** Returns whether this timeline is no part of {@code current}, which a coordinator has sent. */
  public boolean divergesFrom(Timeline current) {
    return !current.history.containsId(history.id())
        || (!hasHistoryId() && hasForkErasedByRestore(current));
  }

  /**
   * Returns whether {@code current} certainly lacks a fork of this timeline, and a declared restore
   * may be the cause. Such a restore may have brought back records that this timeline never had.
   */
  private boolean hasForkErasedByRestore(Timeline current) {
    if (forkCount <= current.forkCount - current.forks.size()
        || getLastFork().equals(current.findFork(forkCount))
        || current.isPrefixOf(this)) {
      return false;
    }
    // A restore after the finalization adds no fork.
    return current.hasRestoreUnknownTo(this)
        || (current.hasHistoryId() && hasRestoreUnknownTo(current));
  }

  /**
   * Returns whether this timeline lists a declared restore that {@code other} does not list. Each
   * one adds two forks with one ID: the first has its position, and the second is for its loss.
   */
  public boolean hasRestoreUnknownTo(Timeline other) {
    return IntStream.range(1, forks.size())
        .filter(index -> forks.get(index).id() == forks.get(index - 1).id())
        .anyMatch(index -> !other.forks.contains(forks.get(index)));
  }

  /** A history ID identifies a timeline, however much is known of the earlier ones. */
  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Timeline other
        && history.id() == other.history.id()
        && (hasHistoryId() || (forkCount == other.forkCount && forks.equals(other.forks)));
  }

  @Override
  public int hashCode() {
    return hasHistoryId() ? Long.hashCode(history.id()) : forks.hashCode();
  }

  /** Returns whether {@code other} is known to equal or continue this timeline. */
  public boolean isPrefixOf(Timeline other) {
    if (hasHistoryId() || other.hasHistoryId()) {
      return !divergesFrom(other);
    }
    return forkCount == 0 || getLastFork().equals(other.findFork(forkCount));
  }

  /** Returns whether this timeline lists an accepted loss that {@code other} does not list. */
  public boolean hasLossUnknownTo(Timeline other) {
    return forks.stream()
        .anyMatch(fork -> fork.position() == Fork.LOSS_POSITION && !other.forks.contains(fork));
  }

  /** Returns {@code reported}, unless it is only an earlier state of this timeline. */
  public Timeline advanceTo(Timeline reported) {
    return reported.isPrefixOf(this) && reported.history.cuts().size() <= history.cuts().size()
        ? this
        : reported;
  }

  /**
   * Returns a position map of timeline {@code source} as one of this timeline. Positions that the
   * two do not share fall to the fork or the cut between them. The history ID of {@code source}
   * must be known. Group commits apply this, so its result for forks must stay that of release
   * 0.2.0.
   */
  public IntervalMap<Long> rebasePositions(IntervalMap<Long> positionMap, Timeline source) {

    if (isPrefixOf(source) || positionMap.isEmpty()) {
      return positionMap;
    }
    if (source.hasHistoryId()) {
      return history.applyCuts(positionMap, source.history.id());
    }
    if (hasHistoryId()) {
      return history.applyCuts(
          withHistory(TopicHistory.INITIAL).rebasePositions(positionMap, source), 0);
    }
    long forkPosition = findForkFrom(source).position();
    IntervalMap<Long> rebased = new IntervalMap<>(positionMap);
    rebased.put(positionMap.findIntervals(position -> position > forkPosition), forkPosition);
    return rebased;
  }

  /**
   * As {@link #isPrefixOf}, but also true if {@code other} no longer lists the last fork. A loss
   * can lower {@code forkCount}, so a timeline that lists one is not ordered by its count.
   */
  boolean mayPrecede(Timeline other) {
    return isPrefixOf(other)
        || (forkCount <= other.forkCount - other.forks.size() && !hasLossUnknownTo(other));
  }

  /**
   * Returns the first fork that {@code source} certainly lacks. If the actual one is no longer
   * listed, that is a later one, so no position falls too far. For the same reason it is the last
   * one if {@code source} may only have forgotten the others at a loss.
   */
  private Fork findForkFrom(Timeline source) {
    long forkNumber = forkCount - forks.size();
    for (Fork fork : forks) {
      Fork sourceFork = source.findFork(++forkNumber);
      if (forkNumber > source.forkCount) {
        return fork;
      }
      if (sourceFork != null && !sourceFork.equals(fork)) {
        boolean mayBeForgotten =
            fork.position() != Fork.LOSS_POSITION && source.hasLossUnknownTo(this);
        return mayBeForgotten ? getLastFork() : fork;
      }
    }
    return getLastFork();
  }

  private Fork getLastFork() {
    return forks.get(forks.size() - 1);
  }

  private @Nullable Fork findFork(long forkNumber) {
    long index = forkNumber - 1 - (forkCount - forks.size());
    return index >= 0 && index < forks.size() ? forks.get((int) index) : null;
  }
}
