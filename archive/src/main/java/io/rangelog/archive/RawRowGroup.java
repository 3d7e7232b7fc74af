package io.rangelog.archive;

import io.rangelog.archive.proto.RowGroupEntry;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A row group in an object of a backup. It has no pages, so every read returns all its blocks. */
record RawRowGroup(ObjectReader object, long streamId, RowGroupEntry entry)
    implements PageSelection {
  @Override
  public long getSizeBytes() {
    return entry.getRawBlocks().getUncompressedBytes();
  }

  @Override
  public CompletableFuture<List<Block>> readRecords() {
    return object.readExtent(entry.getRawBlocks()).thenApply(this::parseBlocks);
  }

  private List<Block> parseBlocks(byte[] bytes) {
    List<Block> blocks = new ArrayList<>();
    long position = entry.getAfterPosition();
    for (WireReader reader = new WireReader(bytes); reader.hasRemaining(); ) {
      Block block = Block.read(reader);
      FormatChecks.checkFormat(
          block.getStreamId() == streamId && block.getPreviousPosition() == position,
          "a block of a backup does not continue its stream");
      position = block.getLastPosition();
      blocks.add(block);
    }
    FormatChecks.checkFormat(
        position == entry.getLastPosition(), "the blocks of a backup end before their row group");
    return blocks;
  }
}
