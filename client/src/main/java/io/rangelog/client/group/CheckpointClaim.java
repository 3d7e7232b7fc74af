package io.rangelog.client.group;

import io.rangelog.client.Checkpoint;
import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionLines;
import io.rangelog.protocol.cursor.TopicCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The update that moves an assignment's keys into the checkpoint of its generation. The keys of a
 * group's checkpoints stay disjoint, and no key changes its position, except by a reset.
 *
 * <p>The first claim after a reset applies it to all keys, and adds a <em>reset marker</em>: a row
 * whose generation is the negated reset ID. The store thus applies each reset once, even if a
 * restored cluster presents it again or has generations that are below the stored ones.
 */
final class CheckpointClaim implements UnaryOperator<List<Checkpoint>> {
  private final GroupId group;
  private final Assignment assignment;
  private @Nullable Checkpoint result;
  private long maxStoredGeneration;
  private boolean usesCopiedProgress;

  CheckpointClaim(GroupId group, Assignment assignment) {
    this.group = group;
    this.assignment = assignment;
  }

  /** Returns the claimed checkpoint, or null if the claim needs a higher generation. */
  @Nullable Checkpoint getResult() {
    return result;
  }

  long getMaxStoredGeneration() {
    return maxStoredGeneration;
  }

  /** Returns whether keys without a row start at the cluster's copy of a store's progress. */
  boolean usesCopiedProgress() {
    return usesCopiedProgress;
  }

  @Override
  public List<Checkpoint> apply(List<Checkpoint> checkpoints) {
    result = null;
    usesCopiedProgress = false;
    maxStoredGeneration = checkpoints.stream().mapToLong(Checkpoint::generation).max().orElse(0);
    Assignment.Reset reset = assignment.reset();
    if (reset == null || checkpoints.stream().anyMatch(row -> row.generation() == -reset.id())) {
      return claimKeys(checkpoints);
    }
    if (reset.id() == 0) {
      return claimKeys(applyResetWithoutId(checkpoints, reset));
    }
    // A later reset may have been applied since this assignment was made.
    if (maxStoredGeneration > assignment.generation()) {
      return checkpoints;
    }
    Cursor cursor = group.toCursor(assignment.startLine());
    List<Checkpoint> updated =
        new ArrayList<>(checkpoints.stream().filter(CheckpointClaim::isResetMarker).toList());
    updated.add(new Checkpoint(-reset.id(), cursor));
    updated.add(new Checkpoint(reset.generation(), cursor));
    return claimKeys(updated);
  }

  /** Earlier releases applied a reset key by key, so only the generations tell what is left. */
  private static List<Checkpoint> applyResetWithoutId(
      List<Checkpoint> checkpoints, Assignment.Reset reset) {
    return checkpoints.stream()
        .filter(row -> isResetMarker(row) || row.generation() >= reset.generation())
        .toList();
  }

  private List<Checkpoint> claimKeys(List<Checkpoint> checkpoints) {
    IntervalSet keys = PositionLines.getKeys(assignment.line());
    IntervalMap<Long> line =
        PositionLines.restrictLine(
            assignment.reset() == null ? assignment.line() : assignment.startLine(), keys);
    IntervalSet missingKeys = keys;
    List<Checkpoint> updated = new ArrayList<>();
    for (Checkpoint checkpoint : checkpoints) {
      if (isResetMarker(checkpoint)) {
        updated.add(checkpoint);
        continue;
      }
      IntervalMap<Long> storedLine = decodeLine(checkpoint);
      IntervalMap<Long> claimedLine = PositionLines.restrictLine(storedLine, keys);
      IntervalMap<Long> remainingLine =
          PositionLines.restrictLine(storedLine, keys.getComplement());
      // After a restore of the cluster, this generation may already be that of other keys.
      if ((checkpoint.generation() > assignment.generation() && !claimedLine.isEmpty())
          || (checkpoint.generation() == assignment.generation() && !remainingLine.isEmpty())) {
        return checkpoints;
      }
      claimedLine.getEntries().forEach(entry -> line.put(entry.interval(), entry.value()));
      missingKeys = missingKeys.subtract(PositionLines.getKeys(claimedLine));
      if (claimedLine.isEmpty()) {
        updated.add(checkpoint);
      } else if (!remainingLine.isEmpty()) {
        updated.add(new Checkpoint(checkpoint.generation(), group.toCursor(remainingLine)));
      }
    }
    usesCopiedProgress =
        !PositionLines.restrictLine(line, missingKeys)
            .equals(PositionLines.restrictLine(assignment.startLine(), missingKeys));
    result = new Checkpoint(assignment.generation(), group.toCursor(line));
    updated.add(result);
    return updated;
  }

  private static boolean isResetMarker(Checkpoint checkpoint) {
    return checkpoint.generation() < 0;
  }

  private IntervalMap<Long> decodeLine(Checkpoint checkpoint) {
    TopicCursor cursor = CursorCodec.decode(checkpoint.cursor().toBytes());
    if (cursor.topicId() != group.topicId()) {
      boolean hasSameName = cursor.topicNameHash() == TopicCursor.hashTopicName(group.topic());
      throw new RangelogException(
          hasSameName ? ErrorCode.CURSOR_TOPIC_DELETED : ErrorCode.CURSOR_WRONG_TOPIC,
          String.format(
              "the checkpoint store has a cursor of topic ID %016x for %s, expected %016x; reset the group, or delete its checkpoints",
              cursor.topicId(), group, group.topicId()));
    }
    return cursor.positions();
  }
}
