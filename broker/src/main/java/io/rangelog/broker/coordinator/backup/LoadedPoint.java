package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.metadata.proto.ArchiveDeletion;
import io.rangelog.broker.metadata.proto.BackupExtent;
import io.rangelog.broker.proto.RestorePoint;
import java.util.List;
import java.util.Map;

/**
 * A restore point with its base.
 *
 * @param streamsByExtent the encoded closed streams of the base, which take less memory than
 *     messages
 */
record LoadedPoint(
    String key,
    RestorePoint point,
    TailIndex tails,
    List<ArchiveDeletion> deletions,
    Map<BackupExtent, byte[]> streamsByExtent) {}
