package io.rangelog.broker.coordinator.sealing;

import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.PendingOperation;
import java.util.ArrayList;
import java.util.List;

/** Builds the metadata changes that several parts of the coordinator propose. */
public final class ChangeFactory {
  private ChangeFactory() {}

  public static Change.Builder createReplaceReplicas(
      ClosedStream stream, List<ReplicaId> replicas) {
    return Change.newBuilder()
        .setReplaceReplicas(
            Change.ReplaceReplicas.newBuilder()
                .setStreamId(stream.streamId())
                .setExpectedArchiveId(stream.archiveId())
                .addAllExpectedReplicas(ReplicaId.toProtos(stream.replicas()))
                .addAllReplicas(ReplicaId.toProtos(replicas)));
  }

  /** Lists {@code added}, in place of any other disk of its broker. */
  public static Change.Builder createAddReplica(ClosedStream stream, ReplicaId added) {
    List<ReplicaId> replicas = new ArrayList<>(stream.replicas());
    replicas.removeIf(replica -> replica.brokerId() == added.brokerId());
    replicas.add(added);
    return createReplaceReplicas(stream, replicas);
  }

  public static Change.Builder createDropHandoff(OpenStream target, PendingOperation prepare) {
    return Change.newBuilder()
        .setDropHandoff(
            Change.DropHandoff.newBuilder()
                .setTargetStreamId(target.getStreamId())
                .setOperationId(prepare.getOperationId()));
  }
}
