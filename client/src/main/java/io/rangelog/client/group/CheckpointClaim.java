package io.rangelog.client.group;

import io.rangelog.client.Checkpoint;
import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.consume.StartResolver;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.StoreRewind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The update that moves an assignment's keys into the checkpoint of its generation. The keys of a
 * group's checkpoints stay disjoint, and no key changes its position, except by a reset.
 *
 * <p>The first claim after a reset applies it to all keys, and adds a <em>reset marker</em>: a row
 * whose generation is the negated reset ID. The store thus applies each reset once, even if a
 * restored cluster presents it again or has generations that are below the stored ones. The marker
 * keeps the cursor that the reset replaced, if the reset moved any key back.
 *
 * <p>A claim fails if the store was restored to a state from which its output cannot be told.
 */
final class CheckpointClaim implements UnaryOperator<List<Checkpoint>> {
  private final GroupId group;
  private final long storeId;
  private final Set<Timeline> supersededTimelines;
  private Set<Timeline> unknownTimelines = Set.of();
  private Assignment assignment;
  private @Nullable Checkpoint result;
  private long replacedCursorHash;
  private long maxStoredGeneration;
  private boolean holdsAllKeys;

  /** The timeline of {@code assignment} is at least as recent as {@code supersededTimelines}. */
  CheckpointClaim(
      GroupId group, Assignment assignment, long storeId, Set<Timeline> supersededTimelines) {
    this.supersededTimelines = supersededTimelines;
    this.storeId = storeId;
    this.group = group;
    this.assignment = assignment;
  }

  /** Returns the claimed checkpoint, or null if the claim needs a lookup or a higher generation. */
  @Nullable Checkpoint getResult() {
    return result;
  }

  /**
   * Returns the rows' timelines that may have replaced the assignment's. If there are any, the
   * claim has changed nothing, and must be repeated after a lookup of the topic's timeline.
   */
  Set<Timeline> getUnknownTimelines() {
    return unknownTimelines;
  }

  /**
   * Returns 0 until the store has rows for all keys. A broker takes a new ID for a completed move,
   * after which the keys without a row would seem to have no progress.
   */
  long getStoreId() {
    return holdsAllKeys ? storeId : 0;
  }

  /** Returns the hash of the cursor that the assignment's reset has moved back, or 0. */
  long getReplacedCursorHash() {
    return replacedCursorHash;
  }

  long getMaxStoredGeneration() {
    return maxStoredGeneration;
  }

  @Override
  public List<Checkpoint> apply(List<Checkpoint> checkpoints) {
    result = null;
    holdsAllKeys = false;
    maxStoredGeneration = checkpoints.stream().mapToLong(Checkpoint::generation).max().orElse(0);
    for (Checkpoint row : checkpoints) {
      // Another worker may have learned of a fork earlier.
      TopicCursor cursor = GroupId.decodeCursor(row.cursor());
      if (cursor.topicId() == group.topicId()
          && assignment.timeline().isPrefixOf(cursor.timeline())) {
        assignment = assignment.rebaseOnto(cursor.timeline());
      }
    }
    unknownTimelines = findUnknownTimelines(checkpoints);
    if (!unknownTimelines.isEmpty()) {
      return checkpoints;
    }
    Assignment.Reset reset = assignment.reset();
    if (reset == null) {
      checkRewinds(checkpoints);
      return claimKeys(checkpoints);
    }
    for (Checkpoint row : checkpoints) {
      if (row.generation() == -reset.id()) {
        replacedCursorHash =
            hashRewoundPositions(rebasePositions(GroupId.decodeCursor(row.cursor())));
        return claimKeys(checkpoints);
      }
    }
    if (reset.id() == 0) {
      return claimKeys(applyResetWithoutId(checkpoints, reset));
    }
    // A later reset may have been applied since this assignment was made.
    if (maxStoredGeneration > assignment.generation()) {
      return checkpoints;
    }
    Cursor cursor = toCursor(assignment.startPositions());
    List<Checkpoint> updated =
        new ArrayList<>(checkpoints.stream().filter(CheckpointClaim::isResetMarker).toList());
    IntervalMap<Long> replacedPositions = mergeStoredPositions(checkpoints);
    replacedCursorHash = hashRewoundPositions(replacedPositions);
    updated.add(
        new Checkpoint(
            -reset.id(), replacedCursorHash == 0 ? cursor : toCursor(replacedPositions)));
    for (long replacedId : reset.replacedIds()) {
      if (updated.stream().noneMatch(row -> row.generation() == -replacedId)) {
        updated.add(new Checkpoint(-replacedId, cursor));
      }
    }
    updated.add(new Checkpoint(reset.generation(), cursor));
    return claimKeys(updated);
  }

  private Set<Timeline> findUnknownTimelines(List<Checkpoint> checkpoints) {
    return checkpoints.stream()
        .map(row -> GroupId.decodeCursor(row.cursor()))
        .filter(cursor -> cursor.topicId() == group.topicId())
        .map(TopicCursor::timeline)
        .filter(timeline -> !timeline.isPrefixOf(assignment.timeline()))
        .filter(timeline -> !supersededTimelines.contains(timeline))
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * A reset reaches the store only with the next claim, so backups from just before and just after
   * it have equal rows. Only the second may have had its output deleted for the replay.
   */
  private void checkRewinds(List<Checkpoint> checkpoints) {
    for (StoreRewind rewind : assignment.rewinds()) {
      if (maxStoredGeneration < rewind.getResetGeneration()) {
        IntervalMap<Long> positionMap = mergeStoredPositions(checkpoints);
        if (hashPositions(positionMap) == rewind.getReplacedCursorHash()) {
          throw new RangelogException(
              ErrorCode.INVALID_ARGUMENT,
              String.format(
                  "the checkpoint store of %s was restored to the cursor that a reset has since"
                      + " moved back. If the backup was taken after that reset, repeat the reset."
                      + " Otherwise reset the group to the restored cursor, %s",
                  group, toCursor(positionMap).encode()));
        }
      }
    }
  }

  /**
   * A new store cannot be told from one that was restored from before its creation, whose output is
   * missing. Neither may therefore start at the cluster's copy of the progress.
   */
  private void checkMissingKeys(List<Checkpoint> checkpoints, IntervalSet missingKeys) {
    boolean lacksProgress =
        !PositionMaps.restrictPositions(assignment.positionMap(), missingKeys)
            .equals(PositionMaps.restrictPositions(assignment.startPositions(), missingKeys));
    boolean lacksEarlierClaim = assignment.storeId() != 0 && checkpoints.isEmpty();
    if (lacksProgress || lacksEarlierClaim) {
      throw new RangelogException(
          ErrorCode.INVALID_ARGUMENT,
          String.format(
              "the checkpoint store is new, or has lost the rows of %s. If output is missing too,"
                  + " as after a restore, reset the group to the first record without output. To"
                  + " continue in a new store, reset it to the cursor that 'group describe' prints",
              group));
    }
  }

  /** Returns the stored positions, without those of other topics. */
  private IntervalMap<Long> mergeStoredPositions(List<Checkpoint> checkpoints) {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    for (Checkpoint row : checkpoints) {
      TopicCursor cursor = CursorCodec.decode(row.cursor().toBytes());
      if (!isResetMarker(row) && cursor.topicId() == group.topicId()) {
        rebasePositions(cursor)
            .getEntries()
            .forEach(entry -> positionMap.put(entry.interval(), entry.value()));
      }
    }
    return positionMap;
  }

  /** Returns 0 unless the assignment's reset moves a key of {@code positionMap} back. */
  private long hashRewoundPositions(IntervalMap<Long> positionMap) {
    IntervalMap<Long> resetPositions = assignment.startPositions();
    return PositionMaps.mergePositions(resetPositions, positionMap).equals(resetPositions)
        ? 0
        : hashPositions(positionMap);
  }

  private long hashPositions(IntervalMap<Long> positionMap) {
    return Hashes.hashKey(group.encodePositions(positionMap, Timeline.INITIAL).toByteArray());
  }

  /** Earlier releases applied a reset key by key, so only the generations tell what is left. */
  private static List<Checkpoint> applyResetWithoutId(
      List<Checkpoint> checkpoints, Assignment.Reset reset) {
    return checkpoints.stream()
        .filter(row -> isResetMarker(row) || row.generation() >= reset.generation())
        .toList();
  }

  private List<Checkpoint> claimKeys(List<Checkpoint> checkpoints) {
    IntervalSet keys = PositionMaps.getKeys(assignment.positionMap());
    IntervalMap<Long> positionMap =
        PositionMaps.restrictPositions(
            assignment.reset() == null ? assignment.positionMap() : assignment.startPositions(),
            keys);
    IntervalSet missingKeys = keys;
    List<Checkpoint> updated = new ArrayList<>();
    for (Checkpoint checkpoint : checkpoints) {
      if (isResetMarker(checkpoint)) {
        updated.add(checkpoint);
        continue;
      }
      IntervalMap<Long> storedPositions = decodePositions(checkpoint);
      IntervalMap<Long> claimedPositions = PositionMaps.restrictPositions(storedPositions, keys);
      IntervalMap<Long> remainingPositions =
          PositionMaps.restrictPositions(storedPositions, keys.getComplement());
      // After a restore of the cluster, this generation may already be that of other keys.
      if ((checkpoint.generation() > assignment.generation() && !claimedPositions.isEmpty())
          || (checkpoint.generation() == assignment.generation()
              && !remainingPositions.isEmpty())) {
        return checkpoints;
      }
      claimedPositions
          .getEntries()
          .forEach(entry -> positionMap.put(entry.interval(), entry.value()));
      missingKeys = missingKeys.subtract(PositionMaps.getKeys(claimedPositions));
      if (claimedPositions.isEmpty()) {
        updated.add(checkpoint);
      } else if (!remainingPositions.isEmpty()) {
        updated.add(new Checkpoint(checkpoint.generation(), toCursor(remainingPositions)));
      }
    }
    if (assignment.reset() == null) {
      checkMissingKeys(checkpoints, missingKeys);
    }
    result = new Checkpoint(assignment.generation(), toCursor(positionMap));
    updated.add(result);
    holdsAllKeys = PositionMaps.getKeys(mergeStoredPositions(updated)).containsAll(IntervalSet.ALL);
    return updated;
  }

  private static boolean isResetMarker(Checkpoint checkpoint) {
    return checkpoint.generation() < 0;
  }

  private IntervalMap<Long> decodePositions(Checkpoint checkpoint) {
    TopicCursor cursor = CursorCodec.decode(checkpoint.cursor().toBytes());
    if (cursor.topicId() != group.topicId()) {
      throw new RangelogException(
          group.origins().selectErrorCode(cursor, group.topic()),
          "the checkpoint store of %s has a cursor of %s; reset the group, or delete its checkpoints"
              .formatted(group, group.origins().describeTopic(cursor, group.topic())));
    }
    if (cursor.timeline().divergesFrom(assignment.timeline())) {
      throw StartResolver.createDivergedError(group.topic());
    }
    return rebasePositions(cursor);
  }

  private IntervalMap<Long> rebasePositions(TopicCursor cursor) {
    return cursor.rebaseOnto(assignment.timeline()).positions();
  }

  private Cursor toCursor(IntervalMap<Long> positionMap) {
    return group.toCursor(positionMap, assignment.timeline());
  }
}
