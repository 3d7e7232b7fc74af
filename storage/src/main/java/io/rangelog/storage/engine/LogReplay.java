package io.rangelog.storage.engine;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireReader;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.proto.BlockExtent;
import io.rangelog.storage.proto.CatalogEntry;
import io.rangelog.storage.proto.Mutation;
import io.rangelog.storage.stream.ExtentReader;
import io.rangelog.storage.stream.StoredStream;
import io.rangelog.storage.stream.StreamTable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Applies the records of the write-ahead log at start-up. Blocks that follow lost ones are stored
 * at their own offsets. The <i>gap</i> before them fails its checksums like any damaged block, so
 * it is never served, and other replicas repair it.
 */
final class LogReplay {
  private final Disk disk;
  private final StreamTable streams;
  private final DurableState state;
  private final Mutations mutations;
  private final ExtentReader extentReader;

  /** Streams that lack durable blocks. That is normal if the log deletes them. */
  private final Set<StoredStream> incompleteStreams = new LinkedHashSet<>();

  /** Those whose data file is shorter than the checkpoint states. */
  private final Set<StoredStream> truncatedStreams = new HashSet<>();

  private final Set<StoredStream> streamsWithoutFile = new HashSet<>();
  private final Set<StoredStream> markedStreams = new HashSet<>();
  private final Map<Long, BlockBoundary> firstGapsByStreamId = new TreeMap<>();
  private boolean diskFull;

  LogReplay(StorageConfig config, Disk disk, StreamTable streams, DurableState state) {
    this.disk = disk;
    this.streams = streams;
    this.state = state;
    this.mutations = new Mutations(streams, state);
    this.extentReader = new ExtentReader(config, disk);
  }

  List<StoredStream> listIncompleteStreams() {
    return incompleteStreams.stream().filter(stream -> !stream.isDiscarded()).toList();
  }

  Map<Long, BlockBoundary> getFirstGapsByStreamId() {
    return firstGapsByStreamId;
  }

  /**
   * Reduces a stream of the checkpoint to the intact prefix of its data file, before the replay.
   */
  void salvageTruncatedStream(CatalogEntry entry, boolean fileExists) throws IOException {
    StoredStream stream =
        streams.salvageStream(
            entry.toBuilder()
                .clearSizeBytes()
                .clearMarkerSizeBytes()
                .clearLastPosition()
                .clearLastRecordPosition()
                .build());
    markIncomplete(stream);
    truncatedStreams.add(stream);
    if (!fileExists) {
      streamsWithoutFile.add(stream);
    }
  }

  /** Records, after the replay, that an earlier process left a gap at an unknown offset. */
  void addMarkedGap(StoredStream stream) {
    firstGapsByStreamId.put(stream.getStreamId(), BlockBoundary.START);
    if (!stream.createCatalogEntry().getDamaged()) {
      markIncomplete(stream);
    }
  }

  /** An extent's stream is in the checkpoint, which is all that is loaded when this runs. */
  boolean verifyRecord(byte type, ByteBuffer body) throws IOException {
    if (type != Mutations.EXTENT_TYPE) {
      return true;
    }
    BlockExtent extent = Mutations.parseBody(BlockExtent.parser(), body);
    StoredStream stream = streams.getStream(extent.getStreamId());
    // A torn write removes no checkpointed bytes, so this file was deleted or is damaged.
    if (stream == null || truncatedStreams.contains(stream)) {
      return true;
    }
    // After a process crash, an intact extent may not be durable yet.
    extentReader.syncFile(stream);
    return !extentReader.readBlocks(stream, extent).isEmpty();
  }

  void replayRecord(byte type, ByteBuffer body) throws IOException {
    WireReader reader = new WireReader(body.array(), body.arrayOffset(), body.remaining());
    switch (type) {
      case Mutations.BLOCK_TYPE ->
          replayBlock(reader.readLong(), reader.readLong(), Block.read(reader));
      case Mutations.UNLOCATED_BLOCK_TYPE -> mutations.replayBlock(Block.read(reader));
      case Mutations.EXTENT_TYPE -> replayExtent(Mutations.parseBody(BlockExtent.parser(), body));
      case Mutations.MUTATION_TYPE ->
          mutations.prepareEffect(Mutations.parseBody(Mutation.parser(), body)).run();
      default -> throw new MalformedDataException("unknown log record type " + type);
    }
    if (!diskFull && state.getFlusher().isFlushDue()) {
      try {
        state.getFlusher().flushNow();
      } catch (DiskFullException e) {
        // The blocks stay in the tail cache, as they were before the restart.
        diskFull = true;
      }
    }
  }

  /** The stream's creation may be lost too, in which case it has no metadata. */
  private void replayBlock(long fileNumber, long offsetBytes, Block block) throws IOException {
    StoredStream stream = mutations.findOrCreateStream(block.getStreamId(), fileNumber);
    skipLostBlocks(stream, new BlockBoundary(offsetBytes, block.getPreviousPosition()), 0);
    mutations.replayBlock(block);
  }

  /** The blocks are flushed again like logged ones, which also writes their index entries. */
  private void replayExtent(BlockExtent extent) throws IOException {
    StoredStream stream = streams.getStream(extent.getStreamId());
    if (stream == null || truncatedStreams.contains(stream)) {
      return;
    }
    state.addExtentBytes(extent.getSizeBytes());
    List<Block> blocks = extentReader.readBlocks(stream, extent);
    if (blocks.isEmpty()) {
      markIncomplete(stream);
      // The file keeps the extent's bytes, so its intact blocks can still repair other copies.
      BlockBoundary end =
          new BlockBoundary(
              extent.getOffsetBytes() + extent.getSizeBytes(), extent.getLastPosition());
      skipLostBlocks(stream, end, extent.getLastRecordPosition());
    } else {
      skipLostBlocks(
          stream, new BlockBoundary(extent.getOffsetBytes(), extent.getPreviousPosition()), 0);
      blocks.forEach(mutations::replayBlock);
    }
  }

  /**
   * Never creates a deleted data file again, whose extents a later recovery would take for torn.
   */
  private void skipLostBlocks(StoredStream stream, BlockBoundary end, long lastRecordPosition)
      throws IOException {
    BlockBoundary start = new BlockBoundary(stream.getSizeBytes(), stream.getLastPosition());
    if (end.offsetBytes() > start.offsetBytes()
        && end.position() > start.position()
        && !streamsWithoutFile.contains(stream)) {
      firstGapsByStreamId.putIfAbsent(stream.getStreamId(), start);
      if (markedStreams.add(stream)) {
        GapMarkers.createMarker(disk, stream.getDataFileName());
      }
      streams.appendGap(stream, end, lastRecordPosition);
      markIncomplete(stream);
    }
  }

  private void markIncomplete(StoredStream stream) {
    stream.markDamaged();
    state.markChanged(stream);
    incompleteStreams.add(stream);
  }
}
