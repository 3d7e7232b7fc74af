package io.rangelog.audit.history;

/**
 * One line of a history file. A record is identified by (producer, sequence), which its value
 * holds. A reader has one consumer at a time, and its events refer to the last one opened.
 */
public sealed interface HistoryEvent {
  /** Keys are the decimal integers below this count. */
  int KEY_COUNT = 2048;

  /** The producer of every record that is sent without the right to produce. */
  int FORBIDDEN_PRODUCER = 99;

  enum Outcome {
    APPENDED,
    DUPLICATE,
    NOT_STORED,
    UNKNOWN
  }

  enum Start {
    EARLIEST,
    LATEST,
    AT_TIME,
    AFTER_CURSOR
  }

  /** The first event of a sender. A short timeout makes failed sends expected. */
  record SenderStarted(boolean sequenced, boolean shortTimeout) implements HistoryEvent {}

  record SendInvoked(
      long timeNanos, long scheduledNanos, int producer, int sequence, int key, int checksum)
      implements HistoryEvent {}

  record SendCompleted(
      long timeNanos, long invokedNanos, int producer, int sequence, Outcome outcome, String error)
      implements HistoryEvent {}

  /** {@code argument} is the append time for AT_TIME, and the cursor ID for AFTER_CURSOR. */
  record ConsumerOpened(
      long timeNanos, long invokedNanos, Start start, long argument, boolean stopAtEnd)
      implements HistoryEvent {}

  record RecordPolled(
      long timeNanos, int producer, int sequence, int key, int checksum, long appendTimeNanos)
      implements HistoryEvent {}

  /** A cursor after the preceding polled record, which may be in the middle of its batch. */
  record CursorSaved(int cursorId, String text) implements HistoryEvent {}

  /**
   * Slice i has the ID {@code firstSliceId + i}. Digit k of {@code sliceMasks} has bit i set if
   * slice i contains key k.
   */
  record CursorSplit(int parentId, int firstSliceId, int sliceCount, String sliceMasks)
      implements HistoryEvent {}

  record CursorsMerged(int cursorId, int leftId, int rightId) implements HistoryEvent {}

  record EndReached(long timeNanos) implements HistoryEvent {}

  /** A group worker's poll, followed by its records. Over HTTP, {@code generation} is 0. */
  record BatchPolled(long timeNanos, long invokedNanos, long generation) implements HistoryEvent {}

  /** A commit of the worker's latest batch. Its completion is absent if the outcome is unknown. */
  record CommitInvoked(long timeNanos) implements HistoryEvent {}

  record CommitCompleted(boolean accepted) implements HistoryEvent {}

  /** The worker rewinds or leaves, so its next poll must start at the group's last commit. */
  record BatchesDiscarded() implements HistoryEvent {}

  /** A call without the required right. {@code error} is empty if the call succeeded. */
  record ForbiddenCallCompleted(
      long timeNanos, long invokedNanos, boolean authenticated, String call, String error)
      implements HistoryEvent {}

  /** The settings, groups and broker modes that only a forbidden call would change. */
  record ProtectedStateSampled(String state) implements HistoryEvent {}

  /** {@code error} starts with its code. The code of an HTTP request has the prefix HTTP_. */
  record CallFailed(long timeNanos, long invokedNanos, String error) implements HistoryEvent {}

  /** Relates the monotonic clock to the wall-clock times of the fault file. */
  record ClockSampled(long timeNanos, long epochMillis) implements HistoryEvent {}

  record TopicSampled(
      long timeNanos, long splitCount, long mergeCount, long handoffCount, long recoveryCount)
      implements HistoryEvent {}
}
