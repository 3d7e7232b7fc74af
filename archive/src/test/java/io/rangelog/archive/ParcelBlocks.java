package io.rangelog.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.Marker;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Builds the blocks of a stream of synthetic parcel scans, whose values are JSON. */
final class ParcelBlocks {
  static final long STREAM_ID = 7;
  private static final List<String> EVENTS =
      List.of(
          "PICKED_UP", "ARRIVED_AT_HUB", "SORTED", "DEPARTED_HUB", "OUT_FOR_DELIVERY", "DELIVERED");
  private static final List<String> SERVICES = List.of("GROUND", "EXPRESS", "OVERNIGHT");

  private ParcelBlocks() {}

  static byte[] createKey(int parcelIndex) {
    long number =
        new SplittableRandom(parcelIndex).nextLong(10_000_000_000_000L, 100_000_000_000_000L);
    return ("PK" + number).getBytes(UTF_8);
  }

  /** Blocks have 1 to 200 records, of one producer per 25 records. Some hold only a marker. */
  static List<Block> buildBlocks(int recordCount, int parcelCount) {
    SplittableRandom random = new SplittableRandom(-1);
    BlockBuilder builder = new BlockBuilder(STREAM_ID);
    List<Block> blocks = new ArrayList<>();
    long[] nextSequences = new long[300];
    long timeNanos = 1_790_000_000_000_000_000L;
    for (int remainingCount = recordCount; remainingCount > 0; ) {
      timeNanos += random.nextInt(20_000_000);
      if (random.nextInt(50) == 0) {
        blocks.add(
            builder.buildMarkerBlock(
                timeNanos, List.of(Marker.newBuilder().setKind(Marker.Kind.BARRIER).build())));
      }
      List<ProducerSummary> summaries = new ArrayList<>();
      for (int i = Math.min(remainingCount, 1 + random.nextInt(200));
          i > 0;
          i--, remainingCount--) {
        int parcelIndex = random.nextInt(parcelCount);
        byte[] key = createKey(parcelIndex);
        String headers =
            random.nextInt(10) == 0 ? "trace=" + Long.toHexString(random.nextLong()) : "";
        addRecord(
            builder, key, createValue(parcelIndex, timeNanos, random), headers.getBytes(UTF_8));
        if (i % 25 == 1) {
          int producer = random.nextInt(nextSequences.length);
          SpanSet sequences = new SpanSet();
          sequences.add(nextSequences[producer], nextSequences[producer] + 24);
          summaries.add(
              new ProducerSummary(
                  ProducerId.fromName("scanner-" + producer), nextSequences[producer], sequences));
          nextSequences[producer] += 25 + random.nextInt(100);
        }
      }
      blocks.add(builder.buildRecordBlock(timeNanos, summaries));
    }
    return blocks;
  }

  static void addRecord(BlockBuilder builder, byte[] key, byte[] value, byte[] headers) {
    WireWriter writer = new WireWriter();
    RecordView.write(writer, key, value, headers);
    builder.addRecord(Hashes.hashKey(key), writer.getArray(), 0, writer.getSize());
  }

  private static byte[] createValue(int parcelIndex, long timeNanos, SplittableRandom random) {
    int facilityId = 1000 + random.nextInt(800);
    SplittableRandom facility = new SplittableRandom(-facilityId);
    return ("{\"parcel_id\":\"%s\",\"scan_id\":\"%016x\",\"ts\":\"%s\",\"event\":\"%s\",\"facility\":\"F%s\","
            + "\"device\":\"D%s\",\"lat\":%s,\"lon\":-%s,\"service\":\"%s\",\"weight_g\":%s}")
        .formatted(
            new String(createKey(parcelIndex), UTF_8),
            random.nextLong(),
            Instant.ofEpochMilli(timeNanos / 1_000_000 - random.nextInt(5000)),
            EVENTS.get(random.nextInt(EVENTS.size())),
            facilityId,
            facilityId * 100 + random.nextInt(40),
            (facility.nextInt(2_500_000, 4_900_000) + random.nextInt(2000)) / 1e5,
            (facility.nextInt(7_000_000, 12_400_000) + random.nextInt(2000)) / 1e5,
            SERVICES.get(parcelIndex % SERVICES.size()),
            new SplittableRandom(~parcelIndex).nextInt(100, 30_000))
        .getBytes(UTF_8);
  }
}
