package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.StreamReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One delivery loop's access to records. It tries the chunk cache, the storage's tail cache, and
 * then the stream's {@link BlockSource}, which is its data file or a remote copy.
 */
final class ChunkReader {
  /** Each read costs an index search and two wake-ups, which a fast replay cannot hide. */
  private static final int MAX_CHUNKS_PER_READ = 4;

  /** A cache for fewer reads than this might evict chunks that were read ahead before their use. */
  private static final int MIN_CACHED_READ_COUNT = 64;

  private static final int MAX_REMOTE_READ_AHEAD_CHUNKS = 64;

  /** Keeps a frame from several streams, each with one further block, within the frame limit. */
  private static final int MAX_COMBINED_BYTES = 2 << 20;

  private static final long REMOTE_TIMEOUT_NANOS = 30_000_000_000L;

  /**
   * Asks for the chunk that follows {@code afterPosition}, which is below the readable position.
   */
  record Request(long streamId, StreamView view, IntervalSet intervals, long afterPosition) {
    boolean isRemote() {
      return view.remoteSource() != null && view.remoteSource().servesIntervals(intervals);
    }

    ChunkCache.Key createKey() {
      boolean isSelective = isRemote() || intervals.isSingleHash();
      return new ChunkCache.Key(streamId, isSelective ? intervals : IntervalSet.ALL);
    }
  }

  /**
   * What a subscription expects of a read.
   *
   * @param creditBytes bounds how much more than a chunk is read
   * @param isFirstRead one chunk is read without waiting for others, since a probe needs no more
   * @param isLive the read does not wait for those of lagging consumers, which have lower positions
   * @param isCancelled if it is true when the read would start, the callback gets no chunk
   */
  record Demand(
      long creditBytes, boolean isFirstRead, boolean isLive, BooleanSupplier isCancelled) {}

  /** Chunks that hold everything that some requests ask for through a position. */
  record Chunks(Map<Long, Chunk> chunksByStreamId, long throughPosition) {
    Chunks limitPosition(long maxPosition) {
      return new Chunks(chunksByStreamId, Math.min(throughPosition, maxPosition));
    }
  }

  private final StreamReader storage;
  private final LocalBlockSource localSource;
  private final ChunkCache cache;
  private final DeliveryCounters counters;
  private final EventLoop loop;
  private final int chunkBytes;
  private final int maxReadBytes;
  private final ReadQueue diskReads;
  private final ReadQueue remoteReads =
      new ReadQueue(ReadQueue.MAX_ACTIVE_READ_COUNT, /* hasCachedWork= */ () -> false);

  /** These must not wait for the slots of {@link #remoteReads}, which a hung store keeps. */
  private final ReadQueue remoteReadsWithLocalCopy =
      new ReadQueue(ReadQueue.MAX_ACTIVE_READ_COUNT, /* hasCachedWork= */ () -> false);

  ChunkReader(
      StreamReader storage,
      ChunkCache cache,
      DeliveryCounters counters,
      EventLoop loop,
      int chunkBytes,
      BooleanSupplier hasCachedWork) {
    this.diskReads = new ReadQueue(/* maxReadCountPerStream= */ 1, hasCachedWork);
    this.storage = storage;
    this.localSource = new LocalBlockSource(storage);
    this.cache = cache;
    this.counters = counters;
    this.loop = loop;
    this.chunkBytes = chunkBytes;
    this.maxReadBytes =
        Math.clamp(
            cache.getCapacityBytes() / MIN_CACHED_READ_COUNT,
            chunkBytes,
            MAX_CHUNKS_PER_READ * chunkBytes);
  }

  int getChunkBytes() {
    return chunkBytes;
  }

  /** Returns how long the oldest unfinished disk read has run. Any thread may call this. */
  long getReadDelayNanos() {
    return diskReads.getReadDelayNanos();
  }

  /** Tells that a subscription at {@code position} has had a turn without a read. */
  void addHit(long position) {
    diskReads.addHit(position);
  }

  /** Starts the reads that no longer wait for the loop's cached work. */
  void startReads() {
    diskReads.startReads();
  }

  void onTick(long diskTimeoutNanos) {
    diskReads.onTick(diskTimeoutNanos);
    remoteReads.onTick(REMOTE_TIMEOUT_NANOS);
    remoteReadsWithLocalCopy.onTick(REMOTE_TIMEOUT_NANOS);
    cache.removeExpiredChunks();
  }

  /**
   * Returns an uncached chunk of the first records in (afterPosition, throughPosition], or null if
   * they are not in memory.
   */
  @Nullable Chunk createTailChunk(
      long streamId, NewBlocks newBlocks, long afterPosition, long throughPosition) {
    List<Block> blocks = newBlocks.findBlocks(afterPosition, chunkBytes);
    if (!blocks.isEmpty()) {
      long lastPosition = Math.min(blocks.getLast().getLastPosition(), throughPosition);
      return createChunk(
          streamId,
          new BlockSource.Result(blocks, afterPosition, lastPosition),
          Block::decompressOnce);
    }
    BlockSource.Result result =
        localSource.readTailCache(
            new BlockSource.Request(
                streamId, IntervalSet.ALL, afterPosition, throughPosition, chunkBytes));
    return result == null || result.throughPosition() <= afterPosition
        ? null
        : createChunk(
            streamId,
            new BlockSource.Result(result.blocks(), afterPosition, result.throughPosition()),
            Block::decompress);
  }

  /** Returns null unless the records are in memory. {@link #releaseChunk} must follow. */
  @Nullable Chunk acquireChunk(Request request) {
    ChunkCache.Key key = request.createKey();
    Chunk chunk = cache.acquireChunk(key, request.afterPosition());
    if (chunk != null) {
      counters.cacheHitCount.increment();
      return chunk;
    }
    BlockSource.Result result =
        request.isRemote()
            ? null
            : localSource.readTailCache(createSourceRequest(request, chunkBytes));
    if (result == null) {
      return null;
    }
    chunk = createChunk(request.streamId(), result, Block::decompress);
    if (chunk == null) {
      return null;
    }
    counters.cacheMissCount.increment();
    if (result.blocks().stream().mapToInt(Block::getPlainSizeBytes).sum() < chunkBytes) {
      cache.addShortChunk(key, chunk);
    } else {
      cache.addChunk(key, chunk);
    }
    return chunk;
  }

  void releaseChunk(Chunk chunk) {
    cache.updateWeight(chunk);
    chunk.release();
  }

  /**
   * Reads one chunk per request, and calls either {@code callback}, inline if all are in memory, or
   * {@code onTimeout}. Each chunk that ends early or cannot be read lowers {@code endPosition}.
   *
   * @param requests of distinct streams, by ascending position
   * @param callback may use the chunks only during its call
   */
  void readChunks(
      List<Request> requests,
      long endPosition,
      Demand demand,
      Consumer<Chunks> callback,
      Runnable onTimeout) {
    Chunks cached = new Chunks(new LinkedHashMap<>(), endPosition);
    collectChunks(
        requests,
        cached,
        (_, _) -> submitRead(requests, endPosition, demand, callback, onTimeout),
        callback);
    releaseChunks(cached);
  }

  /** Starts the read that a fast reader will soon need, unless other reads would wait for it. */
  void readAhead(Chunk sentChunk, Request request, long maxPosition) {
    ReadQueue queue = selectQueue(List.of(request));
    if (maxReadBytes < MAX_CHUNKS_PER_READ * chunkBytes
        || !queue.canReadAhead(request.streamId(), request.afterPosition())
        || !sentChunk.claimReadAhead()) {
      return;
    }
    // A remote read takes as long as the delivery of dozens of chunks.
    int chunkCount =
        request.isRemote()
            ? Math.clamp(
                cache.getCapacityBytes() / chunkBytes / 32, 1, MAX_REMOTE_READ_AHEAD_CHUNKS)
            : MAX_CHUNKS_PER_READ;
    long position =
        cache.findUnrequestedPosition(request.createKey(), request.afterPosition(), chunkCount);
    if (position < Math.min(maxPosition, request.view().readablePosition())) {
      Request next = new Request(request.streamId(), request.view(), request.intervals(), position);
      queue.submitRead(
          request.streamId(),
          position,
          /* isReady= */ () -> false,
          read ->
              readSource(
                  next,
                  maxReadBytes,
                  chunk -> {
                    queue.finishRead(read, () -> {});
                    if (chunk != null) {
                      chunk.release();
                    }
                  }),
          () -> {});
    }
  }

  private void submitRead(
      List<Request> requests,
      long endPosition,
      Demand demand,
      Consumer<Chunks> callback,
      Runnable onTimeout) {
    ReadQueue queue = selectQueue(requests);
    int maxBytes =
        demand.isFirstRead()
            ? chunkBytes
            : Math.clamp(demand.creditBytes(), chunkBytes, maxReadBytes);
    Request first = requests.getFirst();
    queue.submitRead(
        first.streamId(),
        first.afterPosition(),
        () ->
            demand.isFirstRead()
                || demand.isLive()
                || demand.isCancelled().getAsBoolean()
                || cache.hasChunk(first.createKey(), first.afterPosition()),
        read ->
            loop.execute(
                () ->
                    collectChunks(
                        demand.isCancelled().getAsBoolean() ? List.of() : requests,
                        new Chunks(new LinkedHashMap<>(), endPosition),
                        (request, onChunk) -> readSource(request, maxBytes, onChunk),
                        chunks -> {
                          queue.finishRead(read, () -> callback.accept(chunks));
                          releaseChunks(chunks);
                        })),
        onTimeout);
  }

  private ReadQueue selectQueue(List<Request> requests) {
    ReadQueue queue = diskReads;
    for (Request request : requests) {
      if (request.isRemote()) {
        if (!Objects.requireNonNull(request.view().remoteSource()).hasLocalCopy()) {
          return remoteReads;
        }
        queue = remoteReadsWithLocalCopy;
      }
    }
    return queue;
  }

  private void releaseChunks(Chunks chunks) {
    chunks.chunksByStreamId().values().forEach(this::releaseChunk);
  }

  /** Adds the chunks to {@code result}. {@code onMiss} gets a request and the way to continue. */
  private void collectChunks(
      List<Request> requests,
      Chunks result,
      BiConsumer<Request, Consumer<@Nullable Chunk>> onMiss,
      Consumer<Chunks> callback) {
    long nextPosition = requests.isEmpty() ? Long.MAX_VALUE : requests.getFirst().afterPosition();
    int totalBytes =
        result.chunksByStreamId().values().stream()
            .mapToInt(chunk -> chunk.getSlices().getSizeBytes())
            .sum();
    if (nextPosition >= result.throughPosition() || totalBytes >= MAX_COMBINED_BYTES) {
      callback.accept(result.limitPosition(nextPosition));
      return;
    }
    Request request = requests.getFirst();
    Consumer<@Nullable Chunk> onChunk =
        chunk -> {
          long lastPosition = request.afterPosition();
          if (chunk != null) {
            result.chunksByStreamId().put(request.streamId(), chunk);
            lastPosition = chunk.getThroughPosition();
          }
          boolean endsEarly = lastPosition < request.view().readablePosition();
          collectChunks(
              requests.subList(1, requests.size()),
              endsEarly ? result.limitPosition(lastPosition) : result,
              onMiss,
              callback);
        };
    Chunk cachedChunk = acquireChunk(request);
    if (cachedChunk == null) {
      onMiss.accept(request, onChunk);
    } else {
      onChunk.accept(cachedChunk);
    }
  }

  /** The callback runs in a later task, with a chunk that it must release, or with null. */
  private void readSource(Request request, int maxBytes, Consumer<@Nullable Chunk> callback) {
    ChunkCache.Key key = request.createKey();
    long position = request.afterPosition();
    if (cache.joinRead(key, position, chunk -> loop.execute(() -> callback.accept(chunk)))) {
      selectQueue(List.of(request)).countMiss();
      BlockSource source =
          request.isRemote() ? Objects.requireNonNull(request.view().remoteSource()) : localSource;
      source.readBlocks(
          createSourceRequest(request, maxBytes),
          result -> createChunks(request, result),
          loop,
          chunks -> {
            counters.cacheMissCount.add(chunks.size());
            cache.finishRead(key, position, chunks);
          });
    }
  }

  /** The request ignores the subscriber's own end, so that its chunks serve all subscribers. */
  private BlockSource.Request createSourceRequest(Request request, int maxBytes) {
    ChunkCache.Key key = request.createKey();
    long throughPosition =
        Math.min(request.view().readablePosition(), cache.findGapEnd(key, request.afterPosition()));
    return new BlockSource.Request(
        request.streamId(), key.intervals(), request.afterPosition(), throughPosition, maxBytes);
  }

  /**
   * Runs on the source's thread, so that a replay delays no live subscriber of this loop.
   *
   * <p>A remote result can exceed the whole cache. Its first chunks therefore enter the cache one
   * by one, which evicts others before more memory is allocated, and the rest is read again later.
   */
  private List<Chunk> createChunks(Request request, BlockSource.Result result) {
    if (!request.isRemote()) {
      List<Chunk> chunks = new ArrayList<>();
      for (BlockSource.Result part :
          divideResult(result, request.afterPosition(), Long.MAX_VALUE)) {
        Chunk chunk = createChunk(request.streamId(), part, Block::decompress);
        if (chunk == null) {
          break;
        }
        chunks.add(chunk);
      }
      return chunks;
    }
    List<BlockSource.Result> parts =
        divideResult(result, request.afterPosition(), cache.getCapacityBytes() / 2);
    // The first chunk is needed first, so it must be evicted last.
    for (int index = parts.size() - 1; index >= 0; index--) {
      Chunk chunk = createChunk(request.streamId(), parts.get(index), Block::decompress);
      if (chunk == null) {
        continue;
      }
      if (index == 0) {
        return List.of(chunk);
      }
      cache.addChunk(request.createKey(), chunk);
      chunk.release();
      counters.cacheMissCount.increment();
    }
    return List.of();
  }

  /** Returns null if a block is damaged. The plain size of {@code part} must be bounded. */
  private @Nullable Chunk createChunk(
      long streamId, BlockSource.Result part, UnaryOperator<Block> decompressor) {
    List<Block> plainBlocks = new ArrayList<>(part.blocks().size());
    for (Block block : part.blocks()) {
      try {
        plainBlocks.add(decompressor.apply(block));
      } catch (MalformedDataException e) {
        storage.reportDamage(streamId, block.getPreviousPosition(), e);
        return null;
      }
    }
    return new Chunk(
        part.blocks(), plainBlocks, part.afterPosition(), part.throughPosition(), loop);
  }

  /** Returns one part per chunk, and stops once they have {@code maxBytes}. */
  private List<BlockSource.Result> divideResult(
      BlockSource.Result result, long requestedPosition, long maxBytes) {
    List<BlockSource.Result> parts = new ArrayList<>();
    if (result.throughPosition() <= requestedPosition) {
      return parts;
    }
    List<Block> blocks = result.blocks();
    long afterPosition = result.afterPosition();
    long totalBytes = 0;
    int startIndex = 0;
    int sizeBytes = 0;
    for (int i = 0; i < blocks.size() - 1; i++) {
      sizeBytes += blocks.get(i).getPlainSizeBytes();
      long position = blocks.get(i).getLastPosition();
      if (sizeBytes >= chunkBytes
          && position > requestedPosition
          && position < result.throughPosition()) {
        parts.add(
            new BlockSource.Result(blocks.subList(startIndex, i + 1), afterPosition, position));
        totalBytes += sizeBytes;
        if (totalBytes >= maxBytes) {
          return parts;
        }
        afterPosition = position;
        startIndex = i + 1;
        sizeBytes = 0;
      }
    }
    parts.add(
        new BlockSource.Result(
            blocks.subList(startIndex, blocks.size()), afterPosition, result.throughPosition()));
    return parts;
  }
}
