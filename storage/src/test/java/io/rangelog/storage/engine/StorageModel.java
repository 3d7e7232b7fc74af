package io.rangelog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Block;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.StateLog;
import io.rangelog.storage.Storage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Applies random operations to a storage and to a model of it, and compares the two. */
final class StorageModel {
  private static final int STREAM_COUNT = 6;
  private static final List<String> LOG_NAMES = List.of("producers-1", "raft-0", "raft-1");

  private final StorageFixture fixture;
  private final RandomGenerator random;
  private final History<Map<Long, ModelStream>> streams;
  private final Map<String, History<Optional<List<ByteString>>>> logs = new TreeMap<>();
  private final Map<String, Integer> largeReplaceCounts = new HashMap<>();
  private final Map<String, Long> lastCallbackNumbers = new HashMap<>();
  private final Set<Long> deletedGenerations = new HashSet<>();
  private final Set<Long> damagedStreamIds = new HashSet<>();
  private long generationCount;
  private boolean stalled;
  private long callbackCount;
  private long observedSyncCounter;

  /** All states of a stream between its creation and its deletion have one generation. */
  record ModelStream(long generation, ByteString metadata, List<Block> blocks) {
    long getLastPosition() {
      return blocks.isEmpty() ? 0 : blocks.getLast().getLastPosition();
    }
  }

  StorageModel(StorageFixture fixture) {
    this.fixture = fixture;
    this.random = fixture.random;
    LongSupplier syncCounter = () -> fixture.storage.getSyncCounter();
    this.streams = new History<>(new TreeMap<>(), syncCounter);
    LOG_NAMES.forEach(name -> logs.put(name, new History<>(Optional.empty(), syncCounter)));
  }

  long getObservedSyncCounter() {
    return observedSyncCounter;
  }

  Map<Long, ModelStream> getStreams() {
    return streams.getLatest();
  }

  /** Allows streams whose deletion is not durable to be recovered as damaged. */
  void allowEarlyDeletion() {
    stalled = true;
  }

  /** Allows a stream whose data file has a flipped bit to be recovered as damaged. */
  void allowDamage(long streamId) {
    damagedStreamIds.add(streamId);
  }

  /**
   * Allows the loss of exactly those writes whose acknowledgement carried a higher sync counter
   * than the recovered one, since no other loss starts a new disk generation. A lost deletion may
   * have freed its file.
   */
  void allowRollback() {
    observedSyncCounter = fixture.storage.getSyncCounter();
    streams.allowRollback();
    logs.values().forEach(History::allowRollback);
    allowEarlyDeletion();
  }

  void applyRandomOperation() {
    observedSyncCounter = fixture.storage.getSyncCounter();
    long streamId = random.nextLong(STREAM_COUNT) * 0x3000_0000_0000_0001L;
    String logName = LOG_NAMES.get(random.nextInt(LOG_NAMES.size()));
    ModelStream stream = getStreams().get(streamId);
    int choice = random.nextInt(100);
    if (stream == null || choice < 3) {
      putMetadata(
          streamId,
          stream == null
              ? new ModelStream(++generationCount, ByteString.EMPTY, List.of())
              : stream);
    } else if (choice < 50) {
      appendBlock(streamId, stream);
    } else if (choice < 52) {
      fixture.storage.deleteStream(streamId);
      deletedGenerations.add(stream.generation());
      updateStream(streamId, null);
    } else if (choice < 54) {
      fixture.storage.releaseStream(streamId);
    } else if (choice < 70) {
      syncWrites();
    } else if (choice < 85) {
      readBlocks(streamId, stream);
    } else if (choice < 96) {
      appendState(logName);
    } else if (choice < 99) {
      replaceState(logName);
    } else {
      fixture.storage.openStateLog(logName, fixture.controlLoop).delete();
      logs.get(logName).add(Optional.empty());
    }
  }

  /** Waits until every write is durable. */
  void waitUntilDurable() {
    LOG_NAMES.forEach(this::appendState);
    fixture.waitUntil(() -> largeReplaceCounts.values().stream().allMatch(count -> count == 0));
    syncWrites();
    fixture.syncWrites();
    observedSyncCounter = fixture.storage.getSyncCounter();
  }

  /** Appends a block to each stream, and waits until they are durable. */
  void commitBlocks() {
    getStreams().forEach(this::appendBlock);
    syncWrites();
    fixture.syncWrites();
  }

  /** Checks the recovered state, except the blocks' contents, and continues from it. */
  void checkRecoveredState() {
    Storage storage = fixture.storage;
    assertThat(storage.getSyncCounter()).isGreaterThanOrEqualTo(observedSyncCounter);
    observedSyncCounter = storage.getSyncCounter();
    streams.recover("streams", this::matchesRecoveredStreams);
    getStreams().values().forEach(stream -> deletedGenerations.remove(stream.generation()));
    for (RecoveredStream recovered : storage.getRecoveredStreams()) {
      if (recovered.damaged()) {
        storage.deleteStream(recovered.streamId());
        deletedGenerations.add(getStreams().get(recovered.streamId()).generation());
        updateStream(recovered.streamId(), null);
      }
    }
    largeReplaceCounts.clear();
    for (String name : LOG_NAMES) {
      StateLog log = storage.openStateLog(name, fixture.controlLoop);
      List<ByteString> entries =
          log.takeRecoveredEntries().stream().map(ByteString::copyFrom).toList();
      boolean exists = storage.getRecoveredStateLogNames().contains(name);
      logs.get(name).recover(name, (exists ? Optional.of(entries) : Optional.empty())::equals);
      assertThat(log.getSizeBytes()).isEqualTo(entries.stream().mapToLong(ByteString::size).sum());
    }
  }

  /**
   * Checks that the stream, or a deleted one of the same ID, once had this size and end, and that
   * it has exactly the blocks of that time once its unreadable ones are repaired.
   */
  void checkSalvagedStream(RecoveredStream recovered) {
    long streamId = recovered.streamId();
    List<ByteString> prefix = TestBlocks.copyBytes(fixture.readStream(streamId));
    List<Block> expected =
        streams.getStates().stream()
            .map(state -> state.get(streamId))
            .filter(
                stream -> stream != null && stream.getLastPosition() == recovered.lastPosition())
            .map(ModelStream::blocks)
            .filter(
                blocks ->
                    blocks.stream().mapToLong(Block::getSizeBytes).sum() == recovered.sizeBytes())
            .filter(blocks -> Collections.indexOfSubList(TestBlocks.copyBytes(blocks), prefix) == 0)
            .findFirst()
            .orElseThrow();
    for (int index = prefix.size(); index < expected.size(); index++) {
      Block block = expected.get(index);
      if (fixture.readBlocks(streamId, block.getPreviousPosition(), 0, 1).isEmpty()) {
        long offsetBytes = expected.stream().limit(index).mapToLong(Block::getSizeBytes).sum();
        BlockBoundary start = new BlockBoundary(offsetBytes, block.getPreviousPosition());
        fixture.overwriteBlocks(streamId, start, List.of(block));
      }
    }
    fixture.assertStreamEquals(streamId, expected);
  }

  /** Checks that each state log is absent, or whole as it was at some time. */
  void checkSalvagedStateLogs() {
    for (String name : fixture.storage.getRecoveredStateLogNames()) {
      List<ByteString> entries =
          fixture.storage.openStateLog(name, fixture.controlLoop).takeRecoveredEntries().stream()
              .map(ByteString::copyFrom)
              .toList();
      assertThat(logs.get(name).getStates()).contains(Optional.of(entries));
    }
  }

  void checkAllBlocks() {
    getStreams().forEach((id, stream) -> fixture.assertStreamEquals(id, stream.blocks()));
  }

  private boolean matchesRecoveredStreams(Map<Long, ModelStream> expected) {
    List<RecoveredStream> recovered = fixture.storage.getRecoveredStreams();
    return recovered.stream()
            .map(RecoveredStream::streamId)
            .toList()
            .equals(List.copyOf(expected.keySet()))
        && recovered.stream().allMatch(actual -> matches(actual, expected.get(actual.streamId())));
  }

  private boolean matches(RecoveredStream actual, ModelStream expected) {
    // A deletion frees its space early while the log is stalled.
    boolean positionsMatch =
        actual.damaged()
            ? damagedStreamIds.contains(actual.streamId())
                || (stalled && deletedGenerations.contains(expected.generation()))
            : actual.lastPosition() == expected.getLastPosition()
                && actual.lastRecordPosition() == expected.getLastPosition()
                && actual.sizeBytes()
                    == expected.blocks().stream().mapToLong(Block::getSizeBytes).sum();
    return positionsMatch && actual.metadata().equals(expected.metadata());
  }

  private void putMetadata(long streamId, ModelStream stream) {
    byte[] metadata = TestBlocks.createBytes(random.nextInt(8, 100), random);
    fixture.storage.putStreamMetadata(streamId, metadata, metadata.length % 8);
    updateStream(
        streamId,
        new ModelStream(stream.generation(), ByteString.copyFrom(metadata), stream.blocks()));
  }

  private void appendBlock(long streamId, ModelStream stream) {
    List<Block> blocks = new ArrayList<>(stream.blocks());
    fixture.appendBlock(streamId, blocks, drawSizeBytes());
    updateStream(streamId, new ModelStream(stream.generation(), stream.metadata(), blocks));
  }

  private void updateStream(long streamId, ModelStream stream) {
    TreeMap<Long, ModelStream> next = new TreeMap<>(getStreams());
    next.compute(streamId, (id, previous) -> stream);
    streams.add(next);
  }

  private void syncWrites() {
    List<Runnable> callbacks = new ArrayList<>(List.of(streams.createDurableCallback()));
    logs.forEach(
        (name, history) -> {
          if (largeReplaceCounts.getOrDefault(name, 0) == 0) {
            callbacks.add(history.createDurableCallback());
          }
        });
    fixture.storage.sync(checkCallOrder("", () -> callbacks.forEach(Runnable::run)));
  }

  private void appendState(String name) {
    byte[] entry = TestBlocks.createBytes(drawSizeBytes() - 1, random);
    List<ByteString> entries = new ArrayList<>(logs.get(name).getLatest().orElse(List.of()));
    entries.add(ByteString.copyFrom(entry));
    logs.get(name).add(Optional.of(entries));
    fixture
        .storage
        .openStateLog(name, fixture.controlLoop)
        .append(entry, checkCallOrder(name, logs.get(name).createDurableCallback()));
  }

  private void replaceState(String name) {
    List<byte[]> entries = new ArrayList<>();
    for (int count = random.nextInt(5); count > 0; count--) {
      entries.add(TestBlocks.createBytes(random.nextInt(1000), random));
    }
    long sizeBytes = entries.stream().mapToLong(entry -> entry.length).sum();
    int largeCount = sizeBytes > fixture.config.writeBufferBytes() ? 1 : 0;
    largeReplaceCounts.merge(name, largeCount, Integer::sum);
    logs.get(name).add(Optional.of(entries.stream().map(ByteString::copyFrom).toList()));
    Runnable onDurable = checkCallOrder(name, logs.get(name).createDurableCallback());
    StateLog log = fixture.storage.openStateLog(name, fixture.controlLoop);
    log.replace(
        entries,
        () -> {
          largeReplaceCounts.merge(name, -largeCount, Integer::sum);
          onDurable.run();
        });
    assertThat(log.getSizeBytes()).isEqualTo(sizeBytes);
  }

  private Runnable checkCallOrder(String channel, Runnable callback) {
    long number = ++callbackCount;
    return () -> {
      assertThat(number).isGreaterThan(lastCallbackNumbers.getOrDefault(channel, 0L));
      lastCallbackNumbers.put(channel, number);
      observedSyncCounter = fixture.storage.getSyncCounter();
      callback.run();
    };
  }

  private void readBlocks(long streamId, ModelStream stream) {
    long afterPosition = random.nextLong(stream.getLastPosition() + 2);
    long throughPosition = afterPosition + random.nextLong(60);
    int maxBytes = random.nextInt(1, 5000);
    List<Block> selected = new ArrayList<>();
    int sizeBytes = 0;
    for (Block block : stream.blocks()) {
      if (block.getLastPosition() > afterPosition) {
        selected.add(block);
        sizeBytes += block.getSizeBytes();
        if (block.getLastPosition() >= throughPosition || sizeBytes >= maxBytes) {
          break;
        }
      }
    }
    List<ByteString> expected = TestBlocks.copyBytes(selected);
    List<Block> cached =
        fixture.storage.readCached(streamId, afterPosition, throughPosition, maxBytes);
    if (cached != null) {
      assertThat(TestBlocks.copyBytes(cached)).isNotEmpty().isEqualTo(expected);
    }
    fixture.storage.read(
        streamId,
        afterPosition,
        throughPosition,
        maxBytes,
        fixture.controlLoop,
        blocks -> {
          assertThat(TestBlocks.copyBytes(blocks)).isEqualTo(expected.subList(0, blocks.size()));
          if (!deletedGenerations.contains(stream.generation())) {
            assertThat(blocks.isEmpty()).isEqualTo(expected.isEmpty());
          }
        });
  }

  /** Mostly small; sometimes larger than a write buffer or a log segment. */
  private int drawSizeBytes() {
    return random.nextInt(1, random.nextInt(20) == 0 ? 10_000 : 400);
  }
}
