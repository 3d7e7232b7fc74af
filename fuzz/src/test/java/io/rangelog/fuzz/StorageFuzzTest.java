package io.rangelog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.StateLog;
import io.rangelog.storage.Storage;
import io.rangelog.storage.Verification;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;

/**
 * Opens a mutated data directory. Under intact checksums the storage must open and return only what
 * was written. Under corrected checksums it may instead refuse to open, with a clear error.
 */
class StorageFuzzTest {
  private static final int MAX_MUTATION_COUNT = 8;
  private static final int STREAM_COUNT = 2;
  private static final String LOG_NAME = "log";
  private static final long CHECKPOINT_DELAY_NANOS = 35_000_000_000L;

  private static final List<ByteString> writtenBlocks = new ArrayList<>();
  private static final List<ByteString> writtenEntries = new ArrayList<>();
  private static SortedMap<String, byte[]> originalFiles;
  private static int alignmentBytes;

  /** Writes a checkpoint with every kind of file, and a log after it with every kind of record. */
  @BeforeAll
  static void writeOriginalFiles() throws IOException {
    DataDirectory directory = new DataDirectory(1, Map.of());
    Storage storage = directory.openStorage();
    StateLog log = storage.openStateLog(LOG_NAME, directory.loop);
    List<BlockBuilder> builders = new ArrayList<>();
    for (int streamId = 0; streamId <= STREAM_COUNT; streamId++) {
      storage.putStreamMetadata(streamId, new byte[] {1});
      builders.add(new BlockBuilder(streamId));
    }
    for (int round = 0; round < 6; round++) {
      for (BlockBuilder builder : builders) {
        Block block = Samples.buildRecordBlock(builder);
        storage.append(block);
        writtenBlocks.add(ByteString.copyFrom(Samples.copyBytes(block)));
      }
      writtenEntries.add(ByteString.copyFromUtf8("entry-" + round));
      log.append(writtenEntries.getLast().toByteArray(), () -> {});
      directory.syncWrites(storage);
      if (round == 3) {
        directory.scheduler.runFor(CHECKPOINT_DELAY_NANOS);
      }
    }
    storage.deleteStream(STREAM_COUNT);
    storage.putStreamMetadata(0, new byte[] {2});
    storage.openStateLog("replaced", directory.loop).replace(List.of(new byte[10]), () -> {});
    storage.openStateLog("deleted", directory.loop).delete();
    directory.syncWrites(storage);
    originalFiles = directory.readFiles();
    alignmentBytes = directory.disk.getAlignmentBytes();
  }

  @FuzzTest
  void openMutatedDirectory(FuzzedDataProvider data) throws IOException {
    boolean correctsChecksums = data.consumeBoolean();
    SortedMap<String, byte[]> files = new TreeMap<>(originalFiles);
    for (int i = 0; i < MAX_MUTATION_COUNT && data.remainingBytes() > 0; i++) {
      mutateFile(files, data, correctsChecksums);
    }
    DataDirectory directory = new DataDirectory(2, files);
    Storage storage;
    try {
      storage = directory.openStorage();
    } catch (UncheckedIOException | MalformedDataException e) {
      if (correctsChecksums) {
        return;
      }
      throw e;
    }
    for (RecoveredStream stream : storage.getRecoveredStreams()) {
      List<ByteString> blocks = readBlocks(directory, storage, stream);
      if (!correctsChecksums) {
        assertThat(blocks).isSubsetOf(writtenBlocks);
      }
      directory.<Verification>waitForResult(
          callback -> storage.verify(stream.streamId(), BlockBoundary.START, callback));
    }
    StateLog log = storage.openStateLog(LOG_NAME, directory.loop);
    List<ByteString> entries =
        log.takeRecoveredEntries().stream().map(ByteString::copyFrom).toList();
    if (!correctsChecksums) {
      assertThat(entries).isEqualTo(writtenEntries.subList(0, entries.size()));
    }
    log.append(new byte[1], () -> {});
    directory.syncWrites(storage);
    directory.scheduler.runFor(CHECKPOINT_DELAY_NANOS);
  }

  private static void mutateFile(
      SortedMap<String, byte[]> files, FuzzedDataProvider data, boolean correctsChecksums) {
    String name = data.pickValue(List.copyOf(originalFiles.keySet()));
    byte[] bytes = files.getOrDefault(name, new byte[0]).clone();
    int offset = data.consumeInt(0, bytes.length);
    switch (data.consumeInt(0, 7)) {
      case 0 -> {
        files.remove(name);
        return;
      }
      case 1 -> bytes = Arrays.copyOf(bytes, offset);
      case 2 -> Arrays.fill(bytes, offset, data.consumeInt(offset, bytes.length), (byte) 0);
      default -> {
        byte[] replacement = data.consumeBytes(data.consumeInt(1, 24));
        bytes = Arrays.copyOf(bytes, Math.max(bytes.length, offset + replacement.length));
        System.arraycopy(replacement, 0, bytes, offset, replacement.length);
      }
    }
    if (correctsChecksums) {
      Checksums.correctFile(name, bytes, alignmentBytes);
    }
    files.put(name, bytes);
  }

  private static List<ByteString> readBlocks(
      DataDirectory directory, Storage storage, RecoveredStream stream) {
    List<ByteString> contents = new ArrayList<>();
    for (long position = 0; position < stream.lastPosition(); ) {
      long afterPosition = position;
      List<Block> blocks =
          directory.waitForResult(
              callback ->
                  storage.read(
                      stream.streamId(),
                      afterPosition,
                      Long.MAX_VALUE,
                      300,
                      directory.loop,
                      callback));
      if (blocks.isEmpty()) {
        break;
      }
      blocks.forEach(block -> contents.add(ByteString.copyFrom(Samples.copyBytes(block))));
      position = blocks.getLast().getLastPosition();
      assertThat(position).isGreaterThan(afterPosition);
    }
    return contents;
  }
}
