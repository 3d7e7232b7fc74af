package io.rangelog.storage;

import io.rangelog.protocol.Block;
import java.util.List;

/**
 * The blocks that have a key hash in (afterPosition, throughPosition], in position order. That is a
 * part of the queried positions, and is empty if a block is missing or damaged.
 */
public record KeyBlocks(
    KeyQuery query, List<Block> blocks, long afterPosition, long throughPosition) {
  public static KeyBlocks createUnavailable(KeyQuery query) {
    return new KeyBlocks(query, List.of(), 0, 0);
  }

  /** Returns whether no position of the query has its hash. */
  public boolean provesAbsence() {
    return blocks.isEmpty()
        && afterPosition <= query.afterPosition()
        && throughPosition >= query.throughPosition();
  }
}
