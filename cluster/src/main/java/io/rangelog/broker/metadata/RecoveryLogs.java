package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.RecoveryLog;

/**
 * Updates and reads a topic's {@link RecoveryLog}. Only a recovery leaves uncommitted blocks on a
 * copy, so the log tells a rebuild which blocks count in a copy that has missed its closure.
 */
public final class RecoveryLogs {
  /** Every stream command repeats the entries. */
  private static final int MAX_ENTRY_COUNT = 16;

  private RecoveryLogs() {}

  /** Returns an empty log that is complete for the streams above {@code streamId}. */
  static RecoveryLog createLog(long streamId) {
    return RecoveryLog.newBuilder().setCompleteAfterStreamId(streamId).build();
  }

  static RecoveryLog addRecovery(
      RecoveryLog log, long streamId, long endPosition, long elapsedNanos) {
    // A member with a snapshot of an earlier release has not counted the earlier recoveries.
    RecoveryLog.Builder updated =
        log.toBuilder().setVersion(Math.max(log.getVersion() + 1, elapsedNanos));
    updated.addEntriesBuilder().setStreamId(streamId).setEndPosition(endPosition);
    if (updated.getEntriesCount() > MAX_ENTRY_COUNT) {
      updated
          .setCompleteAfterStreamId(
              Math.max(log.getCompleteAfterStreamId(), log.getEntries(0).getStreamId()))
          .removeEntries(0);
    }
    return updated.build();
  }

  /** Returns whether no recovery had closed the stream when {@code log} was written. */
  public static boolean excludesRecovery(RecoveryLog log, long streamId) {
    return log.hasCompleteAfterStreamId()
        && streamId > log.getCompleteAfterStreamId()
        && log.getEntriesList().stream().noneMatch(entry -> entry.getStreamId() == streamId);
  }
}
