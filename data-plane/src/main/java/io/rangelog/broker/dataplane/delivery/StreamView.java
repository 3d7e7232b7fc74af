package io.rangelog.broker.dataplane.delivery;

import org.jspecify.annotations.Nullable;

/**
 * What a replica may serve of one stream.
 *
 * @param readablePosition the replica holds all blocks through it, and all of them count
 * @param complete no later block will ever count, so ownership alone limits a subscriber
 * @param advancing the replica expects to learn of later commits
 * @param remoteSource the source of the blocks, or null if the local storage holds them
 */
public record StreamView(
    long topicId,
    Ownership ownership,
    long readablePosition,
    boolean complete,
    boolean advancing,
    @Nullable BlockSource remoteSource) {
  static final StreamView UNKNOWN = new StreamView(0, Ownership.NONE, 0, false, false);

  public StreamView(
      long topicId,
      Ownership ownership,
      long readablePosition,
      boolean complete,
      boolean advancing) {
    this(topicId, ownership, readablePosition, complete, advancing, /* remoteSource= */ null);
  }

  public StreamView withRemoteSource(BlockSource source) {
    return new StreamView(topicId, ownership, readablePosition, complete, advancing, source);
  }

  /** Returns how far a subscriber may advance if the stream owns its keys through a position. */
  long limitPosition(long ownedThroughPosition) {
    return complete ? ownedThroughPosition : Math.min(ownedThroughPosition, readablePosition);
  }
}
