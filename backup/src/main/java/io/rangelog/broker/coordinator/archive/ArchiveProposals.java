package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.coordinator.BrokerTracker;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.proto.ArchiveChange;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.proto.ArchiveStatus;
import java.util.List;

/** Builds the metadata changes that concern an archive. */
final class ArchiveProposals {
  private ArchiveProposals() {}

  static Change.Builder createChange(ArchiveRef archive, ArchiveChange.Builder change) {
    return Change.newBuilder()
        .setArchive(change.setStreamId(archive.streamId()).setArchiveId(archive.archiveId()));
  }

  /** Gives up the records of a stream without copies that its archive has in {@code span}. */
  static Change.Builder createPartialLoss(ClosedStream stream, ArchiveStatus.Span span) {
    return Change.newBuilder()
        .setTruncateStream(
            Change.TruncateStream.newBuilder()
                .setStreamId(stream.streamId())
                .setExpectedReplicaListVersion(stream.replicaListVersion())
                .setEndPosition(span.getAfterPosition())
                .setResumePosition(span.getThroughPosition())
                .setKeepsArchive(true));
  }

  /** Gives up all records of a stream without copies. Its lost runs get new, empty copies. */
  static Change.Builder createLoss(
      CoordinatorContext services, ClosedStream stream, int brokerId, boolean keepsObjects) {
    BrokerTracker brokers = services.brokers();
    NewStream members =
        brokers.createMembers(
            brokers.createSelector().selectReplicas(List.of(brokerId), List.of(), List.of()));
    return Change.newBuilder()
        .setTruncateStream(
            Change.TruncateStream.newBuilder()
                .setStreamId(stream.streamId())
                .setKeepsObjects(keepsObjects)
                .setExpectedReplicaListVersion(stream.replicaListVersion())
                .addAllReplicas(members.getReplicasList()));
  }
}
