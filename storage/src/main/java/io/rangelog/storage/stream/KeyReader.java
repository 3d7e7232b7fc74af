package io.rangelog.storage.stream;

import io.rangelog.protocol.Block;
import io.rangelog.storage.KeyBlocks;
import io.rangelog.storage.KeyQuery;
import io.rangelog.storage.keyindex.BlockSpan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One read of the blocks that have a key hash, on a disk thread. */
final class KeyReader {
  /** Reads like {@code StreamReader.read}. The blocks are valid until the next call. */
  interface SpanReader {
    List<Block> readSpan(BlockSpan span);
  }

  private final Function<KeyQuery, @Nullable BlockSpan> index;
  private final SpanReader reader;

  KeyReader(Function<KeyQuery, @Nullable BlockSpan> index, SpanReader reader) {
    this.index = index;
    this.reader = reader;
  }

  /** Implements {@code StreamReader.readKeyBlocks}. */
  KeyBlocks readBlocks(KeyQuery query, int maxBytes) {
    return query.isBackward() ? readLastSpan(query) : readFirstSpans(query, maxBytes);
  }

  private KeyBlocks readLastSpan(KeyQuery query) {
    BlockSpan span = findSpan(query);
    if (span == null) {
      return new KeyBlocks(query, List.of(), query.afterPosition(), query.throughPosition());
    }
    List<Block> blocks = reader.readSpan(span);
    if (blocks.isEmpty()) {
      return KeyBlocks.createUnavailable(query);
    }
    long lastPosition = blocks.getLast().getLastPosition();
    return new KeyBlocks(
        query,
        blocks.stream().filter(block -> hasKey(block, query)).toList(),
        Math.max(span.afterPosition(), query.afterPosition()),
        lastPosition < span.throughPosition() ? lastPosition : query.throughPosition());
  }

  private KeyBlocks readFirstSpans(KeyQuery query, int maxBytes) {
    List<Block> matches = new ArrayList<>();
    long position = query.afterPosition();
    long readBytes = 0;
    long plainBytes = 0;
    while (position < query.throughPosition() && Math.max(readBytes, plainBytes) < maxBytes) {
      KeyQuery rest = query.withAfterPosition(position);
      BlockSpan span = findSpan(rest);
      if (span == null) {
        return new KeyBlocks(query, matches, query.afterPosition(), query.throughPosition());
      }
      List<Block> blocks = reader.readSpan(span);
      if (blocks.isEmpty()) {
        break;
      }
      for (int i = 0; i < blocks.size() && plainBytes < maxBytes; i++) {
        Block block = blocks.get(i);
        if (hasKey(block, rest)) {
          matches.add(block.createCopy());
          plainBytes += block.getPlainSizeBytes();
        }
        readBytes += block.getSizeBytes();
        position = block.getLastPosition();
      }
    }
    return position == query.afterPosition()
        ? KeyBlocks.createUnavailable(query)
        : new KeyBlocks(
            query, matches, query.afterPosition(), Math.min(position, query.throughPosition()));
  }

  /** Cuts the span to the query, and keeps its file offset only if its start stays. */
  private @Nullable BlockSpan findSpan(KeyQuery query) {
    BlockSpan span = index.apply(query);
    if (span == null) {
      return null;
    }
    long throughPosition = Math.min(span.throughPosition(), query.throughPosition());
    return span.afterPosition() >= query.afterPosition()
        ? new BlockSpan(span.afterPosition(), throughPosition, span.offsetBytes(), span.sizeBytes())
        : BlockSpan.createUnindexed(query.afterPosition(), throughPosition);
  }

  private static boolean hasKey(Block block, KeyQuery query) {
    int index = block.countRecordsBelow(query.keyHash());
    return index < block.getRecordCount()
        && block.getKeyHash(index) == query.keyHash()
        && query.overlaps(block.getPreviousPosition(), block.getLastPosition());
  }
}
