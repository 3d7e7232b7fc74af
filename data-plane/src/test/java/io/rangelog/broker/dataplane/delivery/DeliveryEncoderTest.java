package io.rangelog.broker.dataplane.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.HeaderCodec;
import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeliveryEncoderTest {
  private static final Selection ALL_RECORDS =
      new Selection(
          IntervalSet.ALL, HeaderFilter.MATCH_ALL, /* positionsOnly= */ false, DeliveryCodec.NONE);

  private record DeliveredRecord(long position, ByteBuffer bytes) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedProcess process = new Scheduler(1).createProcess("broker");
  private final EventLoop loop = process.createLoop("delivery");
  private final DeliveryEncoder encoder = new DeliveryEncoder(loop);
  private final BlockBuilder builder = new BlockBuilder(1);

  @Test
  void randomSelectionsMatchThePlainEncodingAndLeakNoBuffer() {
    Map<FrameType, Integer> countsByType = new EnumMap<>(FrameType.class);
    for (int chunkIndex = 0; chunkIndex < 100; chunkIndex++) {
      long startPosition = builder.getLastPosition();
      List<Block> blocks = Stream.generate(this::drawBlock).limit(random.nextInt(1, 8)).toList();
      long endPosition = builder.getLastPosition();
      Chunk chunk = new Chunk(compressBlocks(blocks), blocks, startPosition, endPosition, loop);
      for (int frameIndex = 0; frameIndex < 50; frameIndex++) {
        long after =
            random.nextBoolean() ? startPosition : random.nextLong(startPosition, endPosition);
        long through = random.nextBoolean() ? endPosition : random.nextLong(after, endPosition) + 1;
        HeaderFilter filter =
            random.nextBoolean()
                ? HeaderFilter.MATCH_ALL
                : HeaderFilter.parse("kind=" + random.nextInt(4));
        Selection selection =
            new Selection(
                drawIntervals(),
                filter,
                /* positionsOnly= */ false,
                List.of(DeliveryCodec.values()).get(random.nextInt(3)));
        WireWriter expected = new WireWriter();
        Delivery.write(expected, selection.intervals(), after, through, blocks);

        DeliveryFrame frame =
            encodeSharedFrame(
                selection,
                new DeliveryEncoder.Part(chunk, after, through),
                /* sharesCopies= */ frameIndex % 2 == 0);

        countsByType.merge(frame.type(), 1, Integer::sum);
        Delivery delivery = decodeAndRelease(frame);
        assertThat(delivery.getIntervals().getIntervals())
            .isEqualTo(selection.intervals().getIntervals());
        assertThat(delivery.getThroughPosition()).isEqualTo(through);
        assertThat(listRecords(delivery, HeaderFilter.MATCH_ALL))
            .hasSize(delivery.getRecordCount())
            .isEqualTo(listRecords(new Delivery(expected.toByteArray()), filter));
      }
      chunk.release();
    }
    assertThat(countsByType.get(FrameType.COMPRESSED_DELIVERY)).isGreaterThan(100);
    assertThat(countsByType.get(FrameType.DELIVERY_BATCH)).isGreaterThan(20);
    assertThat(process.getAllocatedBufferCount()).isZero();
  }

  @Test
  void selectionOfAllRecordsCopiesNothing() {
    Chunk chunk = new Chunk(List.of(buildBlock(1000, 1, 2, 3)), 0, 1002, loop);
    Selection selection = ALL_RECORDS.withIntervals(IntervalSet.of(new HashInterval(1, 3)));

    DeliveryFrame frame =
        encoder.encodeFrame(selection, List.of(new DeliveryEncoder.Part(chunk, 0, 1002)), 1002);

    assertThat(frame.body()).isSameAs(chunk.getSlices());
  }

  @Test
  void selectionOfAllRecordsGetsTheStoredPagesAroundSmallAndPartialBlocks() {
    List<Block> blocks =
        List.of(
            buildBlock(1000, LongStream.range(0, 300).toArray()),
            buildBlock(2000, LongStream.range(0, 900).toArray()),
            builder.buildMarkerBlock(3000, List.of()),
            buildBlock(4000, 1, 2),
            buildBlock(5000, LongStream.range(0, 900).toArray()));
    Chunk chunk = new Chunk(compressBlocks(blocks), blocks, 1295, 5899, loop);
    Selection selection =
        new Selection(
            IntervalSet.ALL,
            HeaderFilter.MATCH_ALL,
            /* positionsOnly= */ false,
            DeliveryCodec.ZSTD);
    WireWriter expected = new WireWriter();
    Delivery.write(expected, IntervalSet.ALL, 1295, 5899, blocks);

    DeliveryFrame frame =
        encodeSharedFrame(
            selection, new DeliveryEncoder.Part(chunk, 1295, 5899), /* sharesCopies= */ false);

    assertThat(frame.body()).isSameAs(chunk.getPagedSlices());
    assertThat(frame.getSizeBytes()).isLessThan(expected.getSize() / 3);
    Delivery delivery = decodeAndRelease(frame);
    assertThat(delivery.getSizeBytes()).isEqualTo(frame.uncompressedBytes());
    assertThat(listRecords(delivery, HeaderFilter.MATCH_ALL))
        .hasSize(1806)
        .isEqualTo(listRecords(new Delivery(expected.toByteArray()), HeaderFilter.MATCH_ALL));
    chunk.release();
    assertThat(process.getAllocatedBufferCount()).isZero();
  }

  @Test
  void cachedChunkKeepsACopyFromItsSecondRequestUpToALimit() {
    long[] hashes = LongStream.range(0, 4000).toArray();
    Chunk chunk = new Chunk(List.of(buildBlock(1000, hashes)), 0, 4999, loop);
    DeliveryEncoder.Part part = new DeliveryEncoder.Part(chunk, 0, 4999);
    List<List<DeliveryFrame>> framesBySelection = new ArrayList<>();

    for (int lastHash = 2000; lastHash < 2020; lastHash++) {
      Selection selection =
          ALL_RECORDS.withIntervals(IntervalSet.of(new HashInterval(0, lastHash)));
      framesBySelection.add(
          Stream.generate(() -> encodeSharedFrame(selection, part, /* sharesCopies= */ false))
              .limit(3)
              .toList());
    }

    List<DeliveryFrame> first = framesBySelection.getFirst();
    assertThat(first.get(1)).isNotSameAs(first.get(0)).isSameAs(first.get(2));
    List<DeliveryFrame> last = framesBySelection.getLast();
    assertThat(last.get(2)).isNotSameAs(last.get(1));
    framesBySelection.stream().flatMap(List::stream).forEach(DeliveryFrame::release);
    chunk.release();
    assertThat(process.getAllocatedBufferCount()).isZero();
  }

  @Test
  void firstPositionRevealsNoContentAndOnlyTheHashPrefix() {
    Chunk chunk = new Chunk(List.of(buildBlock(1000, 0, 4, 5, 5, 7, -2, -1)), 0, 1006, loop);

    // No record has the hash 6, but five share its prefix.
    assertThat(findFirstPosition(chunk, new HashInterval(6, 6), 0)).containsExactly(1000L);
    assertThat(findFirstPosition(chunk, HashInterval.ALL, 1002)).containsExactly(1003L);
    assertThat(findFirstPosition(chunk, HashInterval.ALL.getUpperHalf(), 0)).containsExactly(1005L);
    assertThat(findFirstPosition(chunk, new HashInterval(1L << 48, 1L << 48), 0)).isEmpty();
  }

  @Test
  void derivedFramesCountTowardTheCapacityOfTheCache() {
    Chunk chunk = new Chunk(List.of(buildBlock(1000, 1, 2, 3)), 0, 1002, loop);
    ChunkCache cache = new ChunkCache(chunk.getWeightBytes(), () -> 0);
    cache.addChunk(new ChunkCache.Key(1, IntervalSet.ALL), chunk);
    assertThat(cache.getSizeBytes()).isPositive();

    encodeSharedFrame(
            ALL_RECORDS, new DeliveryEncoder.Part(chunk, 1000, 1002), /* sharesCopies= */ true)
        .release();
    cache.updateWeight(chunk);
    chunk.release();

    assertThat(cache.getSizeBytes()).isZero();
    assertThat(process.getAllocatedBufferCount()).isZero();
  }

  private DeliveryFrame encodeSharedFrame(
      Selection selection, DeliveryEncoder.Part part, boolean sharesCopies) {
    OutgoingDelivery delivery =
        encoder.prepareDelivery(selection, part, sharesCopies, /* hasManyReaders= */ false);
    DeliveryFrame frame = delivery.toFrame();
    assertThat(frame.uncompressedBytes()).isEqualTo(delivery.uncompressedBytes());
    return frame;
  }

  private List<Long> findFirstPosition(Chunk chunk, HashInterval interval, long afterPosition) {
    Selection selection =
        new Selection(
            IntervalSet.of(interval),
            HeaderFilter.MATCH_ALL,
            /* positionsOnly= */ true,
            DeliveryCodec.NONE);
    DeliveryEncoder.Part part =
        new DeliveryEncoder.Part(chunk, afterPosition, chunk.getThroughPosition());
    List<DeliveredRecord> records =
        listRecords(
            decodeAndRelease(encodeSharedFrame(selection, part, /* sharesCopies= */ true)),
            HeaderFilter.MATCH_ALL);
    assertThat(records).allMatch(record -> record.bytes().equals(ByteBuffer.allocate(3)));
    return records.stream().map(DeliveredRecord::position).toList();
  }

  /** Half of the hashes differ only in their last bits, which the index does not sort by. */
  private long drawHash() {
    return random.nextBoolean()
        ? random.nextLong()
        : (random.nextLong(4) << 62) + random.nextInt(-4, 4);
  }

  private IntervalSet drawIntervals() {
    List<Long> bounds =
        Stream.generate(this::drawHash)
            .limit(2L * random.nextInt(5))
            .sorted(Long::compareUnsigned)
            .toList();
    List<HashInterval> intervals = new ArrayList<>();
    for (int i = 0; i < bounds.size(); i += 2) {
      intervals.add(new HashInterval(bounds.get(i), bounds.get(i + 1)));
    }
    IntervalSet set = IntervalSet.copyOf(intervals);
    return random.nextBoolean() ? set : set.getComplement();
  }

  private static List<Block> compressBlocks(List<Block> blocks) {
    return blocks.stream()
        .map(
            block ->
                block.getRecordCount() == 0
                    ? block
                    : block.compress(16 << 10, /* keepsPlainBlock= */ false))
        .toList();
  }

  private Block drawBlock() {
    long position = builder.getLastPosition() + random.nextInt(100);
    return random.nextInt(5) == 0
        ? builder.buildMarkerBlock(position, List.of())
        : buildBlock(
            position, LongStream.generate(this::drawHash).limit(random.nextInt(1, 200)).toArray());
  }

  private Block buildBlock(long position, long... hashes) {
    for (long hash : hashes) {
      byte[] headers =
          HeaderCodec.encode(
              List.of(Integer.toString(random.nextInt(3))),
              _ -> "kind",
              kind -> kind.getBytes(UTF_8));
      WireWriter record = new WireWriter();
      RecordView.write(
          record, Long.toString(hash).getBytes(UTF_8), new byte[random.nextInt(50)], headers);
      builder.addRecord(hash, record.getArray(), 0, record.getSize());
    }
    return builder.buildRecordBlock(position, List.of());
  }

  private static Delivery decodeAndRelease(DeliveryFrame frame) {
    byte[] payload =
        ByteBuffer.allocate(frame.getSizeBytes())
            .put(frame.header())
            .put(frame.body().createView())
            .array();
    frame.release();
    return Delivery.readFrame(frame.type(), payload).getFirst();
  }

  private static List<DeliveredRecord> listRecords(Delivery delivery, HeaderFilter filter) {
    List<DeliveredRecord> records = new ArrayList<>();
    while (delivery.readRecord()) {
      RecordView record = delivery.getRecord();
      if (filter.matchesRecord(record)) {
        ByteBuffer bytes =
            ByteBuffer.wrap(record.getArray(), record.getOffset(), record.getLength());
        records.add(new DeliveredRecord(delivery.getPosition(), bytes));
      }
    }
    return records;
  }
}
