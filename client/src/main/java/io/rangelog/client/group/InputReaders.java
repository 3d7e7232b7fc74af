package io.rangelog.client.group;

import io.rangelog.client.GroupBatch;
import io.rangelog.client.consume.MovableConsumer;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.WorkerAssignment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the same keys from each topic of a group. The readers get their assignments, commits and
 * rewinds together. Not thread-safe.
 */
final class InputReaders {
  private final List<SliceReader> readers = new ArrayList<>();
  private final AnnouncedKeys announcedKeys = new AnnouncedKeys();

  /** The append time of each topic's last polled record. */
  private final long[] lastAppendNanos;

  /** {@code consumerFactory} takes the index of an input. */
  InputReaders(
      List<GroupId> inputs,
      boolean usesStore,
      BiFunction<Integer, TopicCursor, MovableConsumer> consumerFactory) {
    this.lastAppendNanos = new long[inputs.size()];
    for (GroupId input : inputs) {
      int index = readers.size();
      readers.add(
          new SliceReader(
              (positionMap, timeline) ->
                  consumerFactory.apply(index, input.toTopicCursor(positionMap, timeline)),
              usesStore,
              announcedKeys));
    }
  }

  /** Only this topic has a checkpoint store and reports of failing records. */
  SliceReader getFirst() {
    return readers.get(0);
  }

  List<SliceReader> getAll() {
    return readers;
  }

  AnnouncedKeys getAnnouncedKeys() {
    return announcedKeys;
  }

  void setAssignment(WorkerAssignment assignment) {
    for (int index = 0; index < readers.size(); index++) {
      readers
          .get(index)
          .setAssignment(Assignment.fromProto(Assignment.selectInput(assignment, index)));
    }
    rewindAfterFork();
  }

  void rebaseOnto(int index, Timeline timeline) {
    readers.get(index).rebaseOnto(timeline);
    rewindAfterFork();
  }

  /**
   * Returns records of one topic. The topic that is furthest behind goes first, so that a join sees
   * a backlog roughly in the order of its append times.
   *
   * @param limits apply to the first topic
   */
  GroupBatch readBatch(int maxRecordCount, IntervalMap<Integer> limits) {
    Map<Integer, WorkerBatch> parts = new HashMap<>();
    int recordsIndex = 0;
    for (int index : listIndexesByAge()) {
      WorkerBatch part =
          readers.get(index).readBatch(maxRecordCount, index == 0 ? limits : new IntervalMap<>());
      if (rewindAfterFork()) {
        return createEmptyBatch();
      }
      parts.put(index, part);
      if (!part.isEmpty()) {
        recordsIndex = index;
        lastAppendNanos[index] = part.iterator().next().getAppendTimeNanos();
        break;
      }
    }
    return createBatch(parts, recordsIndex);
  }

  GroupBatch createEmptyBatch() {
    return createBatch(Map.of(), 0);
  }

  /**
   * Returns whether the commits so far cover the records of {@code parts}, which must be current.
   */
  boolean isCommitted(List<WorkerBatch> parts) {
    return IntStream.range(0, parts.size())
        .anyMatch(
            index ->
                !parts.get(index).isEmpty() && readers.get(index).coversBatch(parts.get(index)));
  }

  void markCommitted(List<WorkerBatch> parts) {
    for (int index = 0; index < parts.size(); index++) {
      readers.get(index).markCommitted(readers.get(index).computePositions(parts.get(index)));
    }
  }

  List<InputPositions> getCommittedCursors() {
    return readers.stream()
        .map(reader -> new InputPositions(reader.getCommittedPositions(), reader.getTimeline()))
        .toList();
  }

  /** Returns earlier {@code cursors} in the present timelines. */
  List<InputPositions> rebaseCursors(List<InputPositions> cursors) {
    List<InputPositions> rebased = new ArrayList<>();
    for (int index = 0; index < readers.size(); index++) {
      Timeline timeline = readers.get(index).getTimeline();
      InputPositions cursor = cursors.get(index);
      rebased.add(
          new InputPositions(
              timeline.rebasePositions(cursor.positions(), cursor.timeline()), timeline));
    }
    return rebased;
  }

  boolean canRelease() {
    return readers.stream().allMatch(SliceReader::canRelease);
  }

  boolean isAtEnd() {
    return readers.stream().allMatch(SliceReader::isAtEnd);
  }

  /** Returns the call of a listener that must precede the next read, if any. */
  AnnouncedKeys.@Nullable ListenerCall findListenerCall() {
    return announcedKeys.findCall(
        canRelease() ? getFirst().getAssignment().revokedKeys() : IntervalSet.EMPTY,
        readers.stream()
            .map(SliceReader::computeReadableKeys)
            .reduce(IntervalSet::union)
            .orElseThrow());
  }

  /** The listener's state may include records that a topic has lost. Returns whether it rewound. */
  boolean rewindAfterFork() {
    boolean hasForked = readers.stream().map(SliceReader::takeFork).toList().contains(true);
    if (!hasForked || announcedKeys.getKeys().isEmpty()) {
      return false;
    }
    readers.forEach(SliceReader::rewind);
    return true;
  }

  private List<Integer> listIndexesByAge() {
    return IntStream.range(0, readers.size())
        .boxed()
        .sorted(Comparator.comparingLong(index -> lastAppendNanos[index]))
        .toList();
  }

  /** The commit of a part that was not read covers the earlier batches of its topic. */
  private GroupBatch createBatch(Map<Integer, WorkerBatch> readParts, int recordsIndex) {
    List<WorkerBatch> parts = new ArrayList<>();
    for (int index = 0; index < readers.size(); index++) {
      WorkerBatch part = readParts.get(index);
      parts.add(part != null ? part : readers.get(index).createEmptyBatch());
    }
    return parts.size() == 1 ? parts.get(0) : new JoinedBatch(parts, recordsIndex);
  }
}
