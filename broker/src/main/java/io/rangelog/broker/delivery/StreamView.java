package io.rangelog.broker.delivery;

/**
 * What a replica may serve of one stream.
 *
 * @param readablePosition the replica holds all blocks through it, and all of them count
 * @param complete no later block will ever count, so ownership alone limits a subscriber
 * @param advancing the replica expects to learn of later commits
 */
public record StreamView(
    Ownership ownership, long readablePosition, boolean complete, boolean advancing) {
  static final StreamView UNKNOWN = new StreamView(Ownership.NONE, 0, false, false);

  /** Returns how far a subscriber may advance if the stream owns its keys through a position. */
  long limitPosition(long ownedThroughPosition) {
    return complete ? ownedThroughPosition : Math.min(ownedThroughPosition, readablePosition);
  }
}
