package io.rangelog.storage;

import io.rangelog.protocol.Block;
import java.util.List;

/**
 * The blocks that have a key hash in (afterPosition, throughPosition], in position order. That is a
 * part of the queried positions, and is empty if a block is missing or damaged.
 */
public record KeyBlocks(List<Block> blocks, long afterPosition, long throughPosition) {
  public static final KeyBlocks UNAVAILABLE = new KeyBlocks(List.of(), 0, 0);
}
