package io.rangelog.broker.dataplane.replica;

import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.storage.StateLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The highest deleted stream ID of each shard. It keeps a fence in force after its stream is
 * deleted: a stream at or below the floor never becomes active, so a leader that wakes after any
 * pause cannot start it again. Refusing a live stream by mistake costs only a seal.
 */
final class DeletionFloors {
  static final String LOG_NAME = "deletion-floors-v1";
  private static final long MAX_LOG_BYTES = 64 << 10;

  private final StateLog log;
  private final Map<Integer, Long> floorsByShard = new TreeMap<>();

  /** Like {@link #floorsByShard}, without the fences of this process. */
  private final Map<Integer, Long> maxDeletedIdsByShard = new TreeMap<>();

  /** Each entry of {@code log} is a stream ID. */
  DeletionFloors(StateLog log) {
    this.log = log;
    for (byte[] entry : log.takeRecoveredEntries()) {
      long streamId = new WireReader(entry).readLong();
      floorsByShard.put(ShardIds.getShard(streamId), streamId);
    }
    maxDeletedIdsByShard.putAll(floorsByShard);
  }

  /** Returns a local stream ID above which no stream of {@code shard} has been deleted. */
  long getMaxDeletedNumber(int shard) {
    return ShardIds.getLocalId(maxDeletedIdsByShard.getOrDefault(shard, 0L));
  }

  boolean isAboveFloor(long streamId) {
    Long floor = floorsByShard.get(ShardIds.getShard(streamId));
    return floor == null || streamId > floor;
  }

  /** Must be called before the stream is deleted, since writes become durable in call order. */
  void addDeletion(long streamId) {
    maxDeletedIdsByShard.merge(ShardIds.getShard(streamId), streamId, Math::max);
    raiseFloor(streamId);
  }

  void raiseFloor(long streamId) {
    if (!isAboveFloor(streamId)) {
      return;
    }
    floorsByShard.put(ShardIds.getShard(streamId), streamId);
    log.append(encode(streamId), () -> {});
    if (log.getSizeBytes() > MAX_LOG_BYTES) {
      List<byte[]> entries = floorsByShard.values().stream().map(DeletionFloors::encode).toList();
      log.replace(entries, () -> {});
    }
  }

  private static byte[] encode(long streamId) {
    return new WireWriter().writeLong(streamId).toByteArray();
  }
}
