package io.rangelog.broker.dataplane.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.storage.KeyBlocks;
import io.rangelog.storage.KeyQuery;
import io.rangelog.storage.StreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ChunkReaderTest {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int CACHED_CHUNK_COUNT = 8;

  /** The records, and their index. */
  private static final int BUFFERS_PER_CHUNK = 2;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.createProcess("broker");
  private final EventLoop loop = process.createLoop("delivery");
  private final BlockBuilder builder = new BlockBuilder(1);
  private final List<Block> blocks = Stream.generate(this::buildBlock).limit(100).toList();
  private long maxBufferCount;

  @Test
  void remoteResultNeedsNoMoreMemoryThanTheCacheAndTwoChunks() {
    ChunkReader reader =
        new ChunkReader(
            new EmptyStorage(),
            new ChunkCache((long) CACHED_CHUNK_COUNT * CHUNK_BYTES, scheduler::getNowNanos),
            new DeliveryCounters(),
            loop,
            CHUNK_BYTES,
            /* hasCachedWork= */ () -> false);
    long endPosition = builder.getLastPosition();
    StreamView view =
        new StreamView(
            /* topicId= */ 1,
            Ownership.NONE,
            endPosition,
            /* complete= */ true,
            /* advancing= */ true,
            new RowGroupSource());
    List<Long> positions = new ArrayList<>(List.of(0L));

    for (int index = 0; index < blocks.size(); index++) {
      reader.readChunks(
          List.of(new ChunkReader.Request(1, view, IntervalSet.ALL, positions.getLast())),
          endPosition,
          new ChunkReader.Demand(
              CHUNK_BYTES, /* isFirstRead= */ true, /* isLive= */ false, () -> false),
          chunks -> positions.add(chunks.throughPosition()),
          () -> {});
      scheduler.runFor(Duration.ofMillis(10).toNanos());
    }

    assertThat(positions.stream().skip(1))
        .isEqualTo(blocks.stream().map(Block::getLastPosition).toList());
    assertThat(maxBufferCount).isBetween(1L, (CACHED_CHUNK_COUNT + 2L) * BUFFERS_PER_CHUNK);
  }

  @Test
  void diskReadOfALiveConsumerDoesNotWaitForLaggingOnes() {
    List<Long> startedPositions = new ArrayList<>();
    ChunkReader reader =
        new ChunkReader(
            new HungStorage(startedPositions),
            new ChunkCache((long) CACHED_CHUNK_COUNT * CHUNK_BYTES, scheduler::getNowNanos),
            new DeliveryCounters(),
            loop,
            CHUNK_BYTES,
            /* hasCachedWork= */ () -> false);
    long endPosition = Duration.ofSeconds(100).toNanos();
    StreamView view =
        new StreamView(
            /* topicId= */ 1,
            Ownership.NONE,
            endPosition,
            /* complete= */ false,
            /* advancing= */ true,
            /* remoteSource= */ null);
    long livePosition = endPosition - Duration.ofMillis(100).toNanos();

    for (long position : List.of(1L, endPosition / 4, endPosition / 2, livePosition)) {
      reader.readChunks(
          List.of(new ChunkReader.Request(1, view, IntervalSet.ALL, position)),
          endPosition,
          new ChunkReader.Demand(
              CHUNK_BYTES,
              /* isFirstRead= */ false,
              /* isLive= */ position == livePosition,
              () -> false),
          _ -> {},
          () -> {});
    }
    scheduler.runFor(Duration.ofMillis(10).toNanos());

    assertThat(startedPositions).containsExactly(1L, livePosition);
  }

  @Test
  void localReadIsLimitedByPlainSizeAndThenRequestsFewerStoredBytes() {
    List<Integer> requestedBytes = new ArrayList<>();
    LocalBlockSource source =
        new LocalBlockSource(
            new EmptyStorage() {
              @Override
              public List<Block> readCached(
                  long streamId, long afterPosition, long throughPosition, int maxBytes) {
                requestedBytes.add(maxBytes);
                return blocks.stream()
                    .map(block -> block.compress(CHUNK_BYTES, /* keepsPlainBlock= */ false))
                    .toList();
              }
            });
    BlockSource.Request request =
        new BlockSource.Request(1, IntervalSet.ALL, 0, Long.MAX_VALUE, 3 * CHUNK_BYTES);

    for (int index = 0; index < 2; index++) {
      assertThat(source.readTailCache(request))
          .returns(3, result -> result.blocks().size())
          .returns(blocks.get(2).getLastPosition(), BlockSource.Result::throughPosition);
    }

    assertThat(requestedBytes.getFirst()).isEqualTo(request.maxBytes());
    assertThat(requestedBytes.getLast()).isLessThan(request.maxBytes() / 8);
  }

  private Block buildBlock() {
    WireWriter writer = new WireWriter();
    RecordView.write(writer, new byte[1], new byte[CHUNK_BYTES], new byte[0]);
    builder.addRecord(0, writer.getArray(), 0, writer.getSize());
    return builder.buildRecordBlock(builder.getLastPosition() + 1_000, List.of());
  }

  /** Returns all remaining blocks, as the archive returns a whole row group. */
  private final class RowGroupSource implements BlockSource {
    @Override
    public <T> void readBlocks(
        Request request,
        Function<Result, T> converter,
        EventLoop resultLoop,
        Consumer<T> callback) {
      List<Block> remaining =
          blocks.stream()
              .filter(block -> block.getLastPosition() > request.afterPosition())
              .toList();
      T chunks =
          converter.apply(
              new Result(remaining, request.afterPosition(), request.throughPosition()));
      maxBufferCount = Math.max(maxBufferCount, process.getAllocatedBufferCount());
      resultLoop.execute(() -> callback.accept(chunks));
    }
  }

  /** Notes the position of each read, and never finishes one. */
  private static final class HungStorage extends EmptyStorage {
    private final List<Long> startedPositions;

    HungStorage(List<Long> startedPositions) {
      this.startedPositions = startedPositions;
    }

    @Override
    public <T> void readConverted(
        long streamId,
        long afterPosition,
        long throughPosition,
        int maxBytes,
        Function<List<Block>, T> converter,
        EventLoop resultLoop,
        Consumer<T> callback) {
      startedPositions.add(afterPosition);
    }
  }

  private static class EmptyStorage implements StreamReader {
    @Override
    public <T> void readKeyBlocks(
        List<KeyQuery> queries,
        int maxBytes,
        Function<KeyBlocks, T> converter,
        EventLoop loop,
        Consumer<T> callback) {
      throw new AssertionError("only a read of a single hash uses the key index");
    }

    @Override
    public @Nullable List<Block> readCached(
        long streamId, long afterPosition, long throughPosition, int maxBytes) {
      return null;
    }

    @Override
    public <T> void readConverted(
        long streamId,
        long afterPosition,
        long throughPosition,
        int maxBytes,
        Function<List<Block>, T> converter,
        EventLoop resultLoop,
        Consumer<T> callback) {
      throw new AssertionError("a remote read must not use the local storage");
    }

    @Override
    public void reportDamage(long streamId, long previousPosition, MalformedDataException cause) {
      throw new AssertionError("no block is damaged", cause);
    }
  }
}
