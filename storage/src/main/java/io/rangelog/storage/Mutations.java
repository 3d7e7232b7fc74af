package io.rangelog.storage;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireReader;
import io.rangelog.storage.proto.CatalogEntry;
import io.rangelog.storage.proto.Mutation;
import io.rangelog.storage.stream.StoredStream;
import io.rangelog.storage.stream.StreamTable;
import io.rangelog.storage.wal.LogRecord;
import java.nio.ByteBuffer;

/**
 * What each record of the write-ahead log means, for new writes and for replay alike. A stream
 * write changes the {@link StreamTable} at once, so it is made on the data loop. Every record
 * changes the {@link DurableState} through its effect.
 */
final class Mutations {
  private static final byte BLOCK_TYPE = 1;
  private static final byte MUTATION_TYPE = 2;

  private final StreamTable streams;
  private final DurableState state;

  Mutations(StreamTable streams, DurableState state) {
    this.streams = streams;
    this.state = state;
  }

  LogRecord appendBlock(StoredStream stream, Block block) {
    long address = streams.appendBlock(stream, block);
    return new LogRecord(
        BLOCK_TYPE,
        ByteBuffer.wrap(block.getArray(), block.getOffset(), block.getSizeBytes()),
        () -> state.appendBlock(stream, block, address));
  }

  LogRecord applyMutation(Mutation mutation) {
    return new LogRecord(
        MUTATION_TYPE, ByteBuffer.wrap(mutation.toByteArray()), prepareEffect(mutation));
  }

  /** Applies a durable record. A block that does not continue its stream marks that damaged. */
  void replayRecord(byte type, byte[] array, int offset, int length) {
    switch (type) {
      case BLOCK_TYPE -> replayBlock(Block.read(new WireReader(array, offset, length)));
      case MUTATION_TYPE ->
          prepareEffect(Messages.parse(Mutation.parser(), array, offset, length)).run();
      default -> throw new MalformedDataException("unknown log record type " + type);
    }
  }

  private void replayBlock(Block block) {
    StoredStream stream = streams.getStream(block.getStreamId());
    if (stream != null && stream.getLastPosition() == block.getPreviousPosition()) {
      appendBlock(stream, block).effect().run();
    } else if (stream != null) {
      stream.markDamaged();
      state.markChanged(stream);
    }
  }

  private Runnable prepareEffect(Mutation mutation) {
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

  private Runnable putStreamMetadata(Mutation.PutStreamMetadata put) {
    state.getFileNames().reserveNumber(put.getFileNumber());
    StoredStream existing = streams.getStream(put.getStreamId());
    StoredStream stream =
        existing != null && existing.getFileNumber() == put.getFileNumber()
            ? existing
            : streams.putStream(
                CatalogEntry.newBuilder()
                    .setStreamId(put.getStreamId())
                    .setFileNumber(put.getFileNumber())
                    .build());
    ByteString metadata = put.getMetadata();
    return () -> state.putStreamMetadata(stream, metadata);
  }
}
