package io.rangelog.client.group;

import io.rangelog.client.outbox.OutputBlock;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.OutboxProgress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The commits of one session whose outputs are not all published. The worker's lock guards it.
 * Outputs are counted from the session's start.
 */
final class PendingOutputs {
  /** Above this size, polls return nothing. */
  private static final long MAX_UNPUBLISHED_BYTES = 16 << 20;

  /** {@code previousCursors} are what the worker had committed before. */
  record Commit(
      long firstIndex,
      long endIndex,
      long sizeBytes,
      Set<String> topics,
      List<InputPositions> previousCursors) {}

  private final ArrayDeque<Commit> unstagedCommits = new ArrayDeque<>();
  private final ArrayDeque<Commit> stagedCommits = new ArrayDeque<>();
  private List<OutputBlock> newBlocks = new ArrayList<>();
  private long acceptedCount;
  private long publishedCount;
  private long unpublishedBytes;

  /** Keys are released or assigned only once the outputs below this index are published. */
  private long moveOutputCount;

  /** The generation whose revoked keys {@link #moveOutputCount} covers, or 0. */
  private long releaseGeneration;

  void addCommit(List<OutputBlock> blocks, List<InputPositions> previousCursors) {
    long firstIndex = acceptedCount;
    long sizeBytes = blocks.stream().mapToLong(block -> block.outputs().size()).sum();
    acceptedCount += blocks.stream().mapToLong(OutputBlock::getOutputCount).sum();
    unpublishedBytes += sizeBytes;
    Set<String> topics = new HashSet<>();
    blocks.forEach(block -> topics.addAll(block.countsByTopic().keySet()));
    unstagedCommits.add(new Commit(firstIndex, acceptedCount, sizeBytes, topics, previousCursors));
    newBlocks.addAll(blocks);
  }

  List<OutputBlock> takeNewBlocks() {
    List<OutputBlock> blocks = newBlocks;
    newBlocks = new ArrayList<>();
    return blocks;
  }

  void setCounts(long stagedCount, long newPublishedCount) {
    publishedCount = newPublishedCount;
    while (!unstagedCommits.isEmpty() && unstagedCommits.getFirst().endIndex() <= stagedCount) {
      stagedCommits.add(unstagedCommits.removeFirst());
    }
    while (!stagedCommits.isEmpty() && stagedCommits.getFirst().endIndex() <= publishedCount) {
      unpublishedBytes -= stagedCommits.removeFirst().sizeBytes();
    }
  }

  long getAcceptedCount() {
    return acceptedCount;
  }

  /** Describes the commits that are staged in full. */
  OutboxProgress describeProgress() {
    return OutboxProgress.newBuilder()
        .setCommittedCount(
            unstagedCommits.isEmpty() ? acceptedCount : unstagedCommits.getFirst().firstIndex())
        .setPublishedCount(publishedCount)
        .setInputPosition(findInputPosition())
        .addAllOutputTopics(
            stagedCommits.stream()
                .flatMap(commit -> commit.topics().stream())
                .distinct()
                .sorted()
                .toList())
        .build();
  }

  boolean hasUnpublishedOutputs() {
    return publishedCount < acceptedCount;
  }

  /** Makes the next move of keys wait for the outputs so far. */
  void prepareMove() {
    moveOutputCount = acceptedCount;
  }

  boolean delaysMove() {
    return publishedCount < moveOutputCount;
  }

  /** Returns whether the outputs before the first call for {@code generation} are published. */
  boolean prepareRelease(long generation) {
    if (releaseGeneration != generation) {
      releaseGeneration = generation;
      prepareMove();
    }
    return !delaysMove();
  }

  boolean isFull() {
    return unpublishedBytes > MAX_UNPUBLISHED_BYTES;
  }

  /**
   * Returns the cursors that belong to {@link #describeProgress}, or null if they are the latest.
   */
  @Nullable List<InputPositions> findStagedCursors() {
    return unstagedCommits.isEmpty() ? null : unstagedCommits.getFirst().previousCursors();
  }

  /** Returns a position below the input of each staged, unpublished output, or 0 without one. */
  private long findInputPosition() {
    return stagedCommits.stream()
        .flatMap(commit -> commit.previousCursors().stream())
        .flatMap(cursor -> cursor.positions().getEntries().stream())
        .mapToLong(IntervalMap.Entry::value)
        .min()
        .orElse(0);
  }
}
