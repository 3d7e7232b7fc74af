package io.rangelog.broker.coordinator.sealing;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.PendingOperation;

/** Builds the metadata changes that several parts of the coordinator propose. */
final class Changes {
  private Changes() {}

  static Change.Builder createDropHandoff(OpenStream target, PendingOperation prepare) {
    return Change.newBuilder()
        .setDropHandoff(
            Change.DropHandoff.newBuilder()
                .setTargetStreamId(target.getStreamId())
                .setOperationId(prepare.getOperationId()));
  }
}
