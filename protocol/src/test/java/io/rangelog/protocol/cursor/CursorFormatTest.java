package io.rangelog.protocol.cursor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireWriter;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class CursorFormatTest {
  private static final long NOW_NANOS = 1_800_000_000_000_000_000L;

  @Test
  void roundTripsArbitraryBoundariesAndPositions() {
    Random random = new Random(1);
    for (int i = 0; i < 2000; i++) {
      TopicCursor cursor = createRandomCursor(random);
      assertThat(CursorCodec.decode(CursorCodec.encode(cursor))).isEqualTo(cursor);
    }
  }

  @Test
  void keepsVersionOneEncoding() {
    IntervalMap<Long> positions = new IntervalMap<>();
    positions.put(HashInterval.ALL.getLowerHalf().getUpperHalf(), 300L);
    positions.put(HashInterval.ALL.getUpperHalf(), 299L);
    byte[] content =
        HexFormat.of()
            .parseHex("01" + "0700000000000000" + "09000000" + "ac02" + "7e01" + "3e0100" + "3f01");
    assertThat(CursorCodec.encode(new TopicCursor(7, 9, positions, Timeline.INITIAL)))
        .isEqualTo(appendChecksum(content));
  }

  @Test
  void detectsEveryBitFlipAndTruncation() {
    byte[] bytes = CursorCodec.encode(createRandomCursor(new Random(2)));
    for (int bit = 0; bit < 8 * bytes.length; bit++) {
      byte[] flipped = bytes.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      byte[] truncated = Arrays.copyOf(bytes, bit / 8);
      assertThatThrownBy(() -> CursorCodec.decode(flipped))
          .isInstanceOf(MalformedDataException.class);
      assertThatThrownBy(() -> CursorCodec.decode(truncated))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void rejectsOrAcceptsCleanlyRandomContentWithValidChecksum() {
    Random random = new Random(3);
    int rejectedCount = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = CursorCodec.encode(createRandomCursor(random));
      byte[] content = Arrays.copyOf(bytes, bytes.length - Integer.BYTES);
      content[random.nextInt(content.length)] = (byte) random.nextInt();
      try {
        TopicCursor cursor = CursorCodec.decode(appendChecksum(content));
        assertThat(CursorCodec.decode(CursorCodec.encode(cursor))).isEqualTo(cursor);
      } catch (MalformedDataException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isPositive();
  }

  @Test
  void usesAtMostTenBytesPerRunOfBuddyRanges() {
    Random random = new Random(4);
    IntervalMap<Long> positions = new IntervalMap<>();
    positions.put(HashInterval.ALL, NOW_NANOS);
    long[] firsts = random.longs(500).map(hash -> hash >>> 49).sorted().toArray();
    for (long first : firsts) {
      positions.put(
          new HashInterval(first << 49, -1), NOW_NANOS - random.nextLong(3_600_000_000_000L));
    }
    int sizeBytes = CursorCodec.encode(new TopicCursor(1, 1, positions, Timeline.INITIAL)).length;
    assertThat(sizeBytes).isLessThan(26 + 10 * positions.getEntries().size());
  }

  @Test
  void splitsIntoDisjointSlicesThatMergeBack() {
    Random random = new Random(5);
    for (int i = 0; i < 500; i++) {
      TopicCursor cursor = createRandomCursor(random);
      List<TopicCursor> slices = cursor.split(1 + random.nextInt(20));
      IntervalSet covered = IntervalSet.EMPTY;
      for (TopicCursor slice : slices) {
        assertThat(covered.intersect(slice.getIntervals())).isEmpty();
        covered = covered.union(slice.getIntervals());
      }
      assertThat(slices.stream().reduce(TopicCursor::merge)).contains(cursor);
    }
  }

  @Test
  void splitsIntoNearlyEqualSlices() {
    for (TopicCursor slice : createFlatCursor(HashInterval.ALL, 5).split(600)) {
      HashInterval interval = slice.getIntervals().getIntervals().get(0);
      assertThat((interval.last() - interval.first()) / 0x1p64 * 600).isBetween(0.999, 1.001);
    }
  }

  @Test
  void splitAllocatesInProportionToItsCursor() {
    IntervalMap<Long> positions = new IntervalMap<>();
    for (long index = 0; index < 8192; index++) {
      positions.put(new HashInterval(index << 40, (index << 40) + 1000), 5L);
    }
    TopicCursor cursor = new TopicCursor(1, 1, positions, Timeline.INITIAL);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(cursor.split(1024)).hasSize(1024);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(64 << 20);
  }

  @Test
  void refusesMoreSlicesThanHashes() {
    TopicCursor cursor = createFlatCursor(new HashInterval(10, 12), 5);
    assertThat(cursor.split(3)).hasSize(3);
    assertThatThrownBy(() -> cursor.split(4)).hasMessageContaining("from 1 to 3");
    assertThatThrownBy(() -> cursor.split(0)).hasMessageContaining("but is 0");
  }

  @Test
  void mergesToPointwiseMaximum() {
    TopicCursor merged =
        createFlatCursor(new HashInterval(0, 20), 9)
            .merge(createFlatCursor(new HashInterval(10, 30), 4));
    assertThat(merged.positions().getEntries())
        .containsExactly(
            new IntervalMap.Entry<>(new HashInterval(0, 20), 9L),
            new IntervalMap.Entry<>(new HashInterval(21, 30), 4L));
  }

  private static TopicCursor createFlatCursor(HashInterval interval, long position) {
    IntervalMap<Long> positions = new IntervalMap<>();
    positions.put(interval, position);
    return new TopicCursor(1, 1, positions, Timeline.INITIAL);
  }

  private static TopicCursor createRandomCursor(Random random) {
    IntervalMap<Long> positions = new IntervalMap<>();
    for (int i = random.nextInt(8); i >= 0; i--) {
      long first = random.nextLong() << random.nextInt(64);
      long last = ~(random.nextLong() << random.nextInt(64));
      HashInterval interval =
          Long.compareUnsigned(first, last) <= 0
              ? new HashInterval(first, last)
              : new HashInterval(last, first);
      positions.put(interval, random.nextLong() >>> (1 + random.nextInt(63)));
    }
    positions.put(new HashInterval(1L << 40, 1L << 41), NOW_NANOS);
    return new TopicCursor(random.nextLong(), random.nextInt(), positions, Timeline.INITIAL);
  }

  private static byte[] appendChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return new WireWriter().writeBytes(content).writeInt((int) checksum.getValue()).toByteArray();
  }
}
