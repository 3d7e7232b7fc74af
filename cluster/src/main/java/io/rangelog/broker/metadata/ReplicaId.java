package io.rangelog.broker.metadata;

import io.rangelog.broker.metadata.proto.ReplicaRecord;
import io.rangelog.protocol.proto.BrokerIdentity;
import java.util.List;

/** Identifies a replica. A broker with another disk is another replica. */
public record ReplicaId(int brokerId, long diskId) {
  public static ReplicaId fromIdentity(BrokerIdentity identity) {
    return new ReplicaId(identity.getBrokerId(), identity.getDiskId());
  }

  static ReplicaId fromProto(ReplicaRecord record) {
    return new ReplicaId(record.getBrokerId(), record.getDiskId());
  }

  public static List<ReplicaId> fromProtos(List<ReplicaRecord> records) {
    return records.stream().map(ReplicaId::fromProto).toList();
  }

  public static List<ReplicaRecord> toProtos(List<ReplicaId> replicas) {
    return replicas.stream().map(ReplicaId::toProto).toList();
  }

  public static List<Integer> getBrokerIds(List<ReplicaId> replicas) {
    return replicas.stream().map(ReplicaId::brokerId).toList();
  }

  public ReplicaRecord toProto() {
    return ReplicaRecord.newBuilder().setBrokerId(brokerId).setDiskId(diskId).build();
  }
}
