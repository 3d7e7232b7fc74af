package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.proto.CopyList;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.storage.StateLog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * The latest streams and topics whose deletion this broker was told. A shard that has lost log
 * entries does not rebuild them from the copy of a broker that missed the deletion.
 */
final class Tombstones {
  static final String LOG_NAME = "tombstones-v1";

  /** Of each kind. */
  private static final int MAX_ID_COUNT = 8192;

  private static final long MAX_LOG_BYTES = 512 << 10;
  private static final int STREAM_KIND = 0;
  private static final int TOPIC_KIND = 1;

  private final StateLog log;
  private final SequencedSet<Long> streamIds = new LinkedHashSet<>();
  private final SequencedSet<Long> topicIds = new LinkedHashSet<>();

  /** Each entry of {@code log} is an ID and its kind. */
  Tombstones(StateLog log) {
    this.log = log;
    for (byte[] entry : log.takeRecoveredEntries()) {
      WireReader reader = new WireReader(entry);
      long id = reader.readLong();
      addId(reader.readInt() == TOPIC_KIND ? topicIds : streamIds, id);
    }
  }

  void addStream(long streamId) {
    if (addId(streamIds, streamId)) {
      appendEntry(encodeEntry(streamId, STREAM_KIND));
    }
  }

  void addTopic(long topicId) {
    if (addId(topicIds, topicId)) {
      appendEntry(encodeEntry(topicId, TOPIC_KIND));
    }
  }

  /** Adds the IDs of {@code shard} to {@code list}. */
  void describeShard(int shard, CopyList.Builder list) {
    list.addAllDeletedStreamIds(selectIds(streamIds, shard))
        .addAllDeletedTopicIds(selectIds(topicIds, shard));
  }

  private static List<Long> selectIds(SequencedSet<Long> ids, int shard) {
    return ids.stream().filter(id -> ShardIds.getShard(id) == shard).toList();
  }

  private static boolean addId(SequencedSet<Long> ids, long id) {
    boolean isAdded = ids.add(id);
    if (ids.size() > MAX_ID_COUNT) {
      ids.removeFirst();
    }
    return isAdded;
  }

  private void appendEntry(byte[] entry) {
    log.append(entry, () -> {});
    if (log.getSizeBytes() > MAX_LOG_BYTES) {
      log.replace(
          Stream.concat(
                  streamIds.stream().map(id -> encodeEntry(id, STREAM_KIND)),
                  topicIds.stream().map(id -> encodeEntry(id, TOPIC_KIND)))
              .toList(),
          () -> {});
    }
  }

  private static byte[] encodeEntry(long id, int kind) {
    return new WireWriter().writeLong(id).writeInt(kind).toByteArray();
  }
}
