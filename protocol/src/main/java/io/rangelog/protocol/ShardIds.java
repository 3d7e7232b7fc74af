package io.rangelog.protocol;

import java.nio.charset.StandardCharsets;

/** Topic IDs and stream IDs carry their metadata shard in the top byte. */
public final class ShardIds {
  private static final int SHARD_SHIFT = 56;
  private static final long LOCAL_MASK = (1L << SHARD_SHIFT) - 1;

  private ShardIds() {}

  /** Combines a shard below 256 with the low 56 bits of {@code localId}. */
  public static long createId(int shard, long localId) {
    return (long) shard << SHARD_SHIFT | (localId & LOCAL_MASK);
  }

  public static int getShard(long id) {
    return (int) (id >>> SHARD_SHIFT);
  }

  public static long getLocalId(long id) {
    return id & LOCAL_MASK;
  }

  public static int getShardOfTopic(String topicName, int shardCount) {
    long hash = Hashes.hashKey(topicName.getBytes(StandardCharsets.UTF_8));
    return (int) Long.remainderUnsigned(hash, shardCount);
  }

  /** The groups of one topic spread over all shards. No name contains the separator. */
  public static int getShardOfGroup(String topicName, String groupName, int shardCount) {
    return getShardOfTopic(topicName + "/" + groupName, shardCount);
  }
}
