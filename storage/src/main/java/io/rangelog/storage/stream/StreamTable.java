package io.rangelog.storage.stream;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.DamageListener;
import io.rangelog.storage.KeyBlocks;
import io.rangelog.storage.KeyQuery;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.keyindex.BlockSpan;
import io.rangelog.storage.proto.CatalogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The streams as appended, durable or not. The data loop changes them; any thread reads them. A
 * stream is either <i>loaded</i>, as a {@link StoredStream}, or just a {@link CompactStream}.
 */
public final class StreamTable {
  private static final int MAX_CACHED_READ_BYTES = 1 << 30;

  // By computeKey of the stream ID.
  private final Map<Long, StoredStream> streams = new ConcurrentHashMap<>();

  /** The same streams without nodes or boxed keys, which cost each append two cache misses. */
  private final Long2ObjectHashMap<StoredStream> dataLoopStreams = new Long2ObjectHashMap<>();

  private final Set<StoredStream> cachedStreams = new LinkedHashSet<>();
  private final Set<StoredStream> releasedStreams = new LinkedHashSet<>();

  /** Its lock is held to move a stream between the maps, and to read it off the data loop. */
  private final Long2ObjectHashMap<CompactStream> unloadedStreams = new Long2ObjectHashMap<>();

  private final TailCache cache;
  private final KeyIndexer keyIndexer;
  private final StreamFlusher flusher;
  private final List<StreamFileWriter> commitWriters;
  private final StreamFileReader recoveryReader;
  private final ReadThreads readThreads;
  private final AtomicLong sizeBytes = new AtomicLong();
  private long sweptAddress;
  private volatile DamageListener damageListener = (streamId, boundary) -> {};

  public StreamTable(StorageConfig config, Disk disk) {
    this.cache = new TailCache(config, disk);
    this.keyIndexer = new KeyIndexer(config, disk, cache, this::findReadableStream);
    this.flusher = new StreamFlusher(config, disk, cache, keyIndexer);
    this.commitWriters =
        Stream.generate(() -> new StreamFileWriter(config, disk, cache))
            .limit(disk.getWriteConcurrency())
            .toList();
    this.recoveryReader = new StreamFileReader(config, disk, ReadErrorPolicy.THROW);
    this.readThreads = new ReadThreads(config, disk);
  }

  public KeyIndexer getKeyIndexer() {
    return keyIndexer;
  }

  public StreamFlusher getFlusher() {
    return flusher;
  }

  /** Returns one writer for each thread that writes a part of the current group. */
  public List<StreamFileWriter> getCommitWriters() {
    return commitWriters;
  }

  /** Sets a listener that any thread may call. */
  public void setDamageListener(DamageListener listener) {
    damageListener = listener;
  }

  /** Returns the size of the appended blocks of all streams. */
  public long getSizeBytes() {
    return sizeBytes.get();
  }

  /** Returns an upper bound of the appended bytes that data files lack. */
  public long getUnwrittenBytes() {
    return cache.getUnwrittenBytes();
  }

  /** Returns a stream for writing, after loading it if needed. Called on the data loop. */
  public @Nullable StoredStream getStream(long streamId) {
    StoredStream stream = dataLoopStreams.get(streamId);
    return stream != null ? stream : loadStream(streamId);
  }

  /** Returns the appended state of a stream without loading it. Called on the data loop. */
  public @Nullable RecoveredStream describeStream(long streamId) {
    StoredStream stream = streams.get(computeKey(streamId));
    if (stream != null) {
      return stream.describeStream();
    }
    CompactStream unloaded = unloadedStreams.get(streamId);
    return unloaded == null ? null : unloaded.describeStream();
  }

  /** Returns the number in the stream's file names, or 0. Called on the data loop. */
  public long getFileNumber(long streamId) {
    StoredStream stream = streams.get(computeKey(streamId));
    if (stream != null) {
      return stream.getFileNumber();
    }
    CompactStream unloaded = unloadedStreams.get(streamId);
    return unloaded == null ? 0 : unloaded.getFileNumber();
  }

  /** Returns the IDs of all streams, sorted. Called on the data loop. */
  public long[] listStreamIds() {
    LongStream.Builder streamIds = LongStream.builder();
    synchronized (unloadedStreams) {
      streams.values().forEach(stream -> streamIds.add(stream.getStreamId()));
      unloadedStreams.forEachLong((streamId, _) -> streamIds.add(streamId));
    }
    return streamIds.build().sorted().toArray();
  }

  /** Adds a stream of the last checkpoint, during recovery. */
  public void addUnloadedStream(CompactStream stream) {
    unloadedStreams.put(stream.getStreamId(), stream);
    addSizeBytes(stream.getSizeBytes());
  }

  /** Adds or replaces a stream whose data file holds the blocks that {@code entry} counts. */
  public StoredStream putStream(CatalogEntry entry) {
    removeStream(entry.getStreamId());
    StoredStream stream = new StoredStream(entry);
    addLoadedStream(stream);
    addSizeBytes(stream.appendedBytes);
    return stream;
  }

  public @Nullable StoredStream removeStream(long streamId) {
    StoredStream stream = getStream(streamId);
    if (stream != null) {
      removeLoadedStream(streamId);
      cachedStreams.remove(stream);
      releasedStreams.remove(stream);
      addSizeBytes(-stream.appendedBytes);
    }
    return stream;
  }

  /** Keeps the stream loaded until the returned action runs on the data loop. */
  public Runnable pinStream(StoredStream stream) {
    stream.pinCount++;
    return () -> stream.pinCount--;
  }

  /** Unloads the released streams of which a checkpoint has every write. */
  public void unloadReleasedStreams() {
    releasedStreams.removeIf(this::tryUnloadStream);
  }

  /** Adds or replaces a damaged stream: {@code start} and the intact blocks that follow it. */
  public StoredStream salvageStream(CatalogEntry start) throws IOException {
    return putStream(recoveryReader.salvageBlocks(start));
  }

  /**
   * Extends a damaged stream by the intact blocks that follow it in its data file, during recovery.
   * Returns the stream's replacement, or null if there are none.
   */
  public @Nullable StoredStream extendFromFile(StoredStream stream) throws IOException {
    CatalogEntry extended = recoveryReader.salvageBlocks(stream.createCatalogEntry());
    return extended.getSizeBytes() > stream.getSizeBytes() ? putStream(extended) : null;
  }

  /** Extends a stream to {@code end} during recovery, with whatever bytes its data file has. */
  public void appendGap(StoredStream stream, BlockBoundary end, long lastRecordPosition)
      throws IOException {
    flusher.flushNow();
    addSizeBytes(end.offsetBytes() - stream.appendedBytes);
    stream.skipTo(end, lastRecordPosition);
    commitWriters.getFirst().extendFile(stream);
  }

  /** Makes {@code block} readable, and returns its address in the cache. */
  public long appendBlock(StoredStream stream, Block block) {
    long address = cache.add(block.getArray(), block.getOffset(), block.getSizeBytes());
    CachedBlocks blocks = stream.cachedBlocks;
    if (blocks.isFull()) {
      blocks = blocks.trim(cache.getStartAddress(), true);
      stream.cachedBlocks = blocks;
      cachedStreams.add(stream);
    }
    blocks.add(block.getLastPosition(), address, block.getSizeBytes());
    stream.appendedBytes += block.getSizeBytes();
    if (block.getRecordCount() == 0) {
      stream.appendedMarkerBytes += block.getSizeBytes();
    }
    stream.appendedRecordPosition = block.getLastRecordPosition();
    addSizeBytes(block.getSizeBytes());
    return address;
  }

  /** Frees the spare capacity of the stream's cache index, and allows it to be unloaded. */
  public void releaseStream(long streamId) {
    StoredStream stream = streams.get(computeKey(streamId));
    if (stream != null) {
      trimCacheIndex(stream);
      releasedStreams.add(stream);
      keyIndexer.finishStream(stream);
    }
  }

  /** Frees the cache indexes of the streams whose blocks have all been evicted. */
  public void releaseEvictedStreams() {
    if (sweptAddress < cache.getStartAddress()) {
      sweptAddress = cache.getStartAddress();
      List<StoredStream> evicted = cachedStreams.stream().filter(this::isEvicted).toList();
      evicted.forEach(this::trimCacheIndex);
      evicted.forEach(cachedStreams::remove);
    }
  }

  /** Implements {@code StreamReader.readCached}. */
  public @Nullable List<Block> readCached(
      long streamId, long afterPosition, long throughPosition, int maxBytes) {
    StoredStream stream = streams.get(computeKey(streamId));
    return stream == null ? null : readCached(stream, afterPosition, throughPosition, maxBytes);
  }

  /** Implements {@code StreamReader.readConverted}. */
  public <T> void readConverted(
      long streamId,
      long afterPosition,
      long throughPosition,
      int maxBytes,
      Function<List<Block>, T> converter,
      EventLoop loop,
      Consumer<T> callback) {
    StoredStream stream = findReadableStream(streamId);
    if (stream == null || afterPosition >= stream.getLastPosition()) {
      loop.execute(() -> callback.accept(converter.apply(List.of())));
      return;
    }
    List<Block> cached = readCached(stream, afterPosition, throughPosition, maxBytes);
    if (cached != null) {
      loop.execute(() -> callback.accept(converter.apply(cached)));
      return;
    }
    // Blocks that are appended while the read is queued are not part of its result.
    long lastPosition = Math.min(throughPosition, stream.getLastPosition());
    readThreads.submitRead(
        reader ->
            converter.apply(
                reader.read(
                    stream,
                    afterPosition,
                    lastPosition,
                    maxBytes,
                    boundary -> reportDamage(stream, boundary))),
        result -> loop.execute(() -> callback.accept(result)));
  }

  /** Implements {@code StreamReader.readKeyBlocks}, with both functions on a disk thread. */
  public <T> void readKeyBlocks(
      List<KeyQuery> queries,
      int maxBytes,
      Function<KeyBlocks, T> converter,
      Consumer<T> callback) {
    readThreads.submitRead(
        reader -> {
          Iterator<KeyQuery> remaining = queries.iterator();
          KeyBlocks result;
          do {
            result = readKeyBlocks(reader, remaining.next(), maxBytes);
          } while (result.provesAbsence() && remaining.hasNext());
          return converter.apply(result);
        },
        callback);
  }

  private KeyBlocks readKeyBlocks(StreamFileReader reader, KeyQuery query, int maxBytes) {
    StoredStream stream = findReadableStream(query.streamId());
    if (stream == null || query.throughPosition() > stream.getLastPosition()) {
      return KeyBlocks.createUnavailable(query);
    }
    return new KeyReader(
            rest -> keyIndexer.findSpan(stream, rest),
            span -> readSpan(reader, stream, span, maxBytes))
        .readBlocks(query, maxBytes);
  }

  private List<Block> readSpan(
      StreamFileReader reader, StoredStream stream, BlockSpan span, int maxUnindexedBytes) {
    int maxBytes = span.isIndexed() ? span.sizeBytes() : maxUnindexedBytes;
    List<Block> cached = readCached(stream, span.afterPosition(), span.throughPosition(), maxBytes);
    if (cached != null) {
      return cached;
    }
    Consumer<BlockBoundary> onDamage = boundary -> reportDamage(stream, boundary);
    return span.isIndexed()
        ? reader.readSpan(stream, span, onDamage)
        : reader.read(stream, span.afterPosition(), span.throughPosition(), maxBytes, onDamage);
  }

  /** Implements {@code StreamRepair.readUnverifiedBlock}, with the callback on a disk thread. */
  public void readUnverifiedBlock(
      StoredStream stream, long offsetBytes, Consumer<byte[]> callback) {
    readThreads.submitRead(reader -> reader.readUnverifiedBlock(stream, offsetBytes), callback);
  }

  /** Implements {@code StreamReader.reportDamage}. */
  public void reportDamage(long streamId, long previousPosition, MalformedDataException cause) {
    StoredStream stream = findReadableStream(streamId);
    if (stream != null) {
      readThreads.submitRead(
          reader -> reader.locateDamage(stream, previousPosition, cause),
          boundary -> reportDamage(stream, boundary));
    }
  }

  void reportDamage(StoredStream stream, BlockBoundary boundary) {
    damageListener.onDamageSuspected(stream.getStreamId(), boundary);
  }

  private @Nullable List<Block> readCached(
      StoredStream stream, long afterPosition, long throughPosition, int maxBytes) {
    CachedBlocks blocks = stream.cachedBlocks;
    CachedBlocks.Selection selection =
        blocks.select(afterPosition, throughPosition, Math.min(maxBytes, MAX_CACHED_READ_BYTES));
    if (selection == null || blocks.getAddress(selection.start()) < cache.getStartAddress()) {
      return null;
    }
    List<Block> result = new ArrayList<>(selection.end() - selection.start());
    for (int i = selection.start(); i < selection.end(); i++) {
      byte[] array = cache.findRetainedArray(blocks.getAddress(i));
      if (array == null) {
        array = new byte[blocks.getSizeBytes(i)];
        if (!cache.copy(blocks.getAddress(i), array.length, ByteBuffer.wrap(array))) {
          return null;
        }
      }
      result.add(Block.wrap(array, 0));
    }
    return result;
  }

  private void trimCacheIndex(StoredStream stream) {
    stream.cachedBlocks = stream.cachedBlocks.trim(cache.getStartAddress(), false);
  }

  /** For an unloaded stream, returns a temporary object that must not be written. */
  private @Nullable StoredStream findReadableStream(long streamId) {
    StoredStream stream = streams.get(computeKey(streamId));
    if (stream != null) {
      return stream;
    }
    CompactStream unloaded;
    synchronized (unloadedStreams) {
      unloaded = unloadedStreams.get(streamId);
      stream = streams.get(computeKey(streamId));
    }
    return unloaded == null ? stream : new StoredStream(unloaded.createCatalogEntry());
  }

  private @Nullable StoredStream loadStream(long streamId) {
    CompactStream unloaded = unloadedStreams.get(streamId);
    if (unloaded == null) {
      return null;
    }
    StoredStream stream = new StoredStream(unloaded.createCatalogEntry());
    stream.markCheckpointed(unloaded, stream.getDurableMetadataVersion());
    synchronized (unloadedStreams) {
      addLoadedStream(stream);
      unloadedStreams.remove(streamId);
    }
    releasedStreams.add(stream);
    return stream;
  }

  private boolean tryUnloadStream(StoredStream stream) {
    CompactStream checkpointed = stream.findCurrentCheckpoint();
    if (checkpointed == null || stream.pinCount > 0) {
      return false;
    }
    synchronized (unloadedStreams) {
      unloadedStreams.put(stream.getStreamId(), checkpointed);
      removeLoadedStream(stream.getStreamId());
    }
    cachedStreams.remove(stream);
    return true;
  }

  private void addLoadedStream(StoredStream stream) {
    streams.put(computeKey(stream.getStreamId()), stream);
    dataLoopStreams.put(stream.getStreamId(), stream);
  }

  private void removeLoadedStream(long streamId) {
    streams.remove(computeKey(streamId));
    dataLoopStreams.remove(streamId);
  }

  private void addSizeBytes(long deltaBytes) {
    sizeBytes.setRelease(sizeBytes.getPlain() + deltaBytes);
  }

  /** A bijection. IDs of different shards differ only in bits that a hash table's index ignores. */
  private static long computeKey(long streamId) {
    return (streamId ^ streamId >>> 40) * 0x9e3779b97f4a7c15L;
  }

  private boolean isEvicted(StoredStream stream) {
    CachedBlocks blocks = stream.cachedBlocks;
    return blocks.getCount() == 0 || blocks.getAddress(blocks.getCount() - 1) < sweptAddress;
  }
}
