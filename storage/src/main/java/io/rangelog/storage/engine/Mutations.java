package io.rangelog.storage.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.storage.proto.BlockExtent;
import io.rangelog.storage.proto.CatalogEntry;
import io.rangelog.storage.proto.Mutation;
import io.rangelog.storage.stream.StoredStream;
import io.rangelog.storage.stream.StreamTable;
import io.rangelog.storage.wal.LogRecord;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * What each record of the write-ahead log means, for new writes and for replay alike. A stream
 * write changes the {@link StreamTable} at once, so it is made on the data loop. Every record
 * changes the {@link DurableState} through its effect.
 */
final class Mutations {
  /** A block without its file number and offset, which only release 0.1.0 writes. */
  static final byte UNLOCATED_BLOCK_TYPE = 1;

  static final byte MUTATION_TYPE = 2;
  static final byte EXTENT_TYPE = 3;
  static final byte BLOCK_TYPE = 4;

  private final StreamTable streams;
  private final DurableState state;

  /** The effect of a block's record. */
  record BlockEffect(DurableState state, StoredStream stream, Block block, long cacheAddress)
      implements Runnable {
    @Override
    public void run() {
      state.appendBlock(stream, block, cacheAddress);
    }
  }

  Mutations(StreamTable streams, DurableState state) {
    this.streams = streams;
    this.state = state;
  }

  LogRecord appendBlock(StoredStream stream, Block block) {
    ByteBuffer location = ByteBuffer.allocate(2 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    location.putLong(stream.getFileNumber()).putLong(stream.getSizeBytes()).flip();
    long address = streams.appendBlock(stream, block);
    return new LogRecord(
        BLOCK_TYPE,
        location,
        ByteBuffer.wrap(block.getArray(), block.getOffset(), block.getSizeBytes()),
        new BlockEffect(state, stream, block, address));
  }

  /** Returns the record that replaces those of the blocks in {@code extent}. */
  LogRecord createExtentRecord(BlockExtent extent, List<BlockEffect> effects) {
    return new LogRecord(
        EXTENT_TYPE,
        ByteBuffer.wrap(extent.toByteArray()),
        () -> {
          BlockEffect last = effects.getLast();
          state.addExtent(last.stream(), last.block().getLastPosition(), extent.getSizeBytes());
          effects.forEach(BlockEffect::run);
        });
  }

  LogRecord applyMutation(Mutation mutation) {
    return new LogRecord(
        MUTATION_TYPE, ByteBuffer.wrap(mutation.toByteArray()), prepareEffect(mutation));
  }

  static <T extends Message> T parseBody(Parser<T> parser, ByteBuffer body) {
    return Messages.parse(parser, body.array(), body.arrayOffset(), body.remaining());
  }

  /** Applies a durable block. If it does not continue its stream, that is marked damaged. */
  void replayBlock(Block block) {
    StoredStream stream = streams.getStream(block.getStreamId());
    if (stream != null && stream.getLastPosition() == block.getPreviousPosition()) {
      appendBlock(stream, block).effect().run();
    } else if (stream != null) {
      stream.markDamaged();
      state.markChanged(stream);
    }
  }

  /** Changes the stream table, and returns the change of the durable state. */
  Runnable prepareEffect(Mutation mutation) {
    StateFiles stateFiles = state.getStateFiles();
    return switch (mutation.getKindCase()) {
      case PUT_STREAM_METADATA -> putStreamMetadata(mutation.getPutStreamMetadata());
      case DELETE_STREAM -> {
        StoredStream stream = streams.removeStream(mutation.getDeleteStream());
        yield stream == null ? () -> {} : () -> state.deleteStream(stream);
      }
      case APPEND_STATE -> {
        Mutation.AppendState append = mutation.getAppendState();
        yield () -> stateFiles.append(append.getName(), append.getEntry());
      }
      case REPLACE_STATE -> {
        Mutation.ReplaceState replace = mutation.getReplaceState();
        state.getFileNames().reserveNumber(replace.getExtent().getFileNumber());
        yield () ->
            stateFiles.replace(replace.getName(), replace.getExtent(), replace.getEntriesList());
      }
      case DELETE_STATE -> () -> stateFiles.delete(mutation.getDeleteState());
      case KIND_NOT_SET -> throw new MalformedDataException("unknown kind of log mutation");
    };
  }

  /** Replaces a stream that has another file number. */
  StoredStream findOrCreateStream(long streamId, long fileNumber) {
    StoredStream existing = streams.getStream(streamId);
    if (existing != null && existing.getFileNumber() == fileNumber) {
      return existing;
    }
    state.getFileNames().reserveNumber(fileNumber);
    return streams.putStream(
        CatalogEntry.newBuilder().setStreamId(streamId).setFileNumber(fileNumber).build());
  }

  private Runnable putStreamMetadata(Mutation.PutStreamMetadata put) {
    StoredStream stream = findOrCreateStream(put.getStreamId(), put.getFileNumber());
    ByteString metadata = put.getMetadata();
    stream.onMetadataAppended(metadata);
    return () -> state.putStreamMetadata(stream, metadata, put.getSharedMetadataBytes());
  }
}
