package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.proto.CopyList;
import java.util.List;
import java.util.Map;

/**
 * What the remaining disks have listed for the rebuild of a shard.
 *
 * @param maxDeletedNumbersByDisk for each of those disks, a local stream ID above which it has
 *     deleted no copy
 */
public record ListedCopies(
    List<CopyList.Copy> copies, Map<ReplicaId, Long> maxDeletedNumbersByDisk) {}
