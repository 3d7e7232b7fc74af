package io.rangelog.client.group;

import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.protocol.proto.OutputLoss;
import io.rangelog.protocol.proto.WorkerAssignment;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Passes a group's {@link OutputLoss} to the application once. The worker's lock guards it. */
final class OutputLossReport {
  private record Loss(long epochId, OutputLoss loss) {}

  /** As of the latest assignment. */
  private @Nullable Loss current;

  private @Nullable Loss thrown;
  private @Nullable Loss acknowledged;

  void update(WorkerAssignment assignment) {
    current =
        assignment.hasOutputLoss()
            ? new Loss(assignment.getEpochId(), assignment.getOutputLoss())
            : null;
  }

  boolean isDue() {
    return current != null && !current.equals(thrown);
  }

  /** Requires {@link #isDue}. */
  DataLostException createException(GroupId group, Cursor cursor, long nowNanos) {
    thrown = Objects.requireNonNull(current);
    return new DataLostException(
        "after a restore or an accepted data loss, %s may have lost or repeated the outputs of records that were appended between %s and %s"
            .formatted(
                group,
                Instant.ofEpochSecond(0, thrown.loss().getStartPosition()),
                Instant.ofEpochSecond(0, nowNanos)),
        cursor);
  }

  /** Only a later commit shows that the application has handled the exception. */
  void markCommitted() {
    acknowledged = thrown;
  }

  /** Returns 0 unless a heartbeat has to acknowledge a loss. */
  long findAcknowledgedNumber() {
    return current != null && current.equals(acknowledged) ? current.loss().getLossNumber() : 0;
  }
}
