package io.rangelog.client.group;

import io.rangelog.client.Checkpoint;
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
 * group's checkpoints stay disjoint, and no key changes its position, except after a reset.
 */
final class CheckpointClaim implements UnaryOperator<List<Checkpoint>> {
  private final GroupId group;
  private final Assignment assignment;
  private @Nullable Checkpoint result;

  CheckpointClaim(GroupId group, Assignment assignment) {
    this.group = group;
    this.assignment = assignment;
  }

  /** Returns the claimed checkpoint, or null if a later generation holds one of the keys. */
  @Nullable Checkpoint getResult() {
    return result;
  }

  @Override
  public List<Checkpoint> apply(List<Checkpoint> checkpoints) {
    result = null;
    IntervalSet keys = PositionLines.getKeys(assignment.line());
    // A key that the store has never held starts at the cluster's cursor.
    IntervalMap<Long> line = new IntervalMap<>(assignment.line());
    List<Checkpoint> updated = new ArrayList<>();
    for (Checkpoint checkpoint : checkpoints) {
      IntervalMap<Long> storedLine = decodeLine(checkpoint);
      IntervalMap<Long> claimedLine = PositionLines.restrictLine(storedLine, keys);
      if (claimedLine.isEmpty()) {
        updated.add(checkpoint);
        continue;
      }
      if (checkpoint.generation() > assignment.generation()) {
        return checkpoints;
      }
      if (checkpoint.generation() >= assignment.resetGeneration()) {
        claimedLine.getEntries().forEach(entry -> line.put(entry.interval(), entry.value()));
      }
      IntervalMap<Long> remainingLine =
          PositionLines.restrictLine(storedLine, keys.getComplement());
      if (!remainingLine.isEmpty()) {
        updated.add(new Checkpoint(checkpoint.generation(), group.toCursor(remainingLine)));
      }
    }
    result = new Checkpoint(assignment.generation(), group.toCursor(line));
    updated.add(result);
    return updated;
  }

  private IntervalMap<Long> decodeLine(Checkpoint checkpoint) {
    TopicCursor cursor = CursorCodec.decode(checkpoint.cursor().toBytes());
    if (cursor.topicId() != group.topicId()) {
      boolean hasSameName = cursor.topicNameHash() == TopicCursor.hashTopicName(group.topic());
      throw new RangelogException(
          hasSameName ? ErrorCode.CURSOR_TOPIC_DELETED : ErrorCode.CURSOR_WRONG_TOPIC,
          String.format(
              "the checkpoint store has a cursor of topic ID %016x for %s, expected %016x; delete the group's checkpoints",
              cursor.topicId(), group, group.topicId()));
    }
    return cursor.positions();
  }
}
