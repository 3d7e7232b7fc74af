package io.rangelog.archive;

import io.rangelog.archive.proto.KeyFilterEntry;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The Bloom filters of consecutive row groups. They are stored by key hash first, so that one
 * request tells which of the row groups may have a key.
 */
final class KeyFilter {
  /** With these two, about one of 800 row groups without a key is read for it. */
  private static final int BITS_PER_KEY = 14;

  private static final int PROBE_COUNT = 10;
  private static final int KEYS_PER_SECTION = 128;

  /** Bounds a partition, which each of many concurrent key lookups reads whole. */
  private static final int MAX_KEYS_PER_SECTION = 8 * KEYS_PER_SECTION;

  // The constants of the linear congruential generator that derives the probes from a hash.
  private static final long PROBE_MULTIPLIER = 6364136223846793005L;
  private static final long PROBE_INCREMENT = 1442695040888963407L;

  /** Each has the sections of one row group, in partition order. */
  private final List<byte[]> filters = new ArrayList<>();

  private int partitionCount;
  private int sizeBytes;

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns false if {@code blocks} has too many keys for the partitions of the earlier ones. */
  boolean tryAddRowGroup(List<Block> blocks) {
    long[] hashes = listDistinctHashes(blocks);
    if (filters.isEmpty()) {
      partitionCount = Math.max(1, hashes.length / KEYS_PER_SECTION);
    } else if (hashes.length / partitionCount > MAX_KEYS_PER_SECTION) {
      return false;
    }
    int sectionBytes = Math.ceilDiv(hashes.length * BITS_PER_KEY, partitionCount * Byte.SIZE);
    byte[] filter = new byte[partitionCount * sectionBytes];
    for (long hash : hashes) {
      int offset = selectPartition(hash, partitionCount) * sectionBytes;
      long state = hash;
      for (int probe = 0; probe < PROBE_COUNT; probe++) {
        state = advanceState(state);
        int bit = selectBit(state, sectionBytes);
        filter[offset + bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
      }
    }
    filters.add(filter);
    sizeBytes += filter.length;
    return true;
  }

  /** Appends the filters to {@code file}, and returns their entry without an object index. */
  KeyFilterEntry.Builder writeFilters(ParquetBuilder file) {
    KeyFilterEntry.Builder entry =
        KeyFilterEntry.newBuilder()
            .setOffsetBytes(file.getSizeBytes())
            .setPartitionCount(partitionCount);
    filters.forEach(filter -> entry.addSectionBytes(filter.length / partitionCount));
    WireWriter partition = new WireWriter();
    for (int index = 0; index < partitionCount; index++) {
      partition.clear();
      for (byte[] filter : filters) {
        int sectionBytes = filter.length / partitionCount;
        partition.writeBytes(filter, index * sectionBytes, sectionBytes);
      }
      partition.writeInt(
          FormatChecks.computeChecksum(partition.getArray(), 0, partition.getSize()) ^ ~index);
      file.addBytes(partition.toByteArray());
    }
    return entry;
  }

  /** Returns the indexes, within {@code entry}, of the row groups that may have {@code hash}. */
  static CompletableFuture<BitSet> findRowGroups(
      ObjectReader object, KeyFilterEntry entry, long hash) {
    long contentBytes = entry.getSectionBytesList().stream().mapToLong(Integer::longValue).sum();
    long partitionBytes = contentBytes + Integer.BYTES;
    int partitionIndex = selectPartition(hash, entry.getPartitionCount());
    return object
        .readRange(entry.getOffsetBytes() + partitionIndex * partitionBytes, partitionBytes)
        .thenApply(
            partition -> {
              int checksum = new WireReader(partition, (int) contentBytes, Integer.BYTES).readInt();
              object.checkChecksum(partition, 0, (int) contentBytes, checksum ^ ~partitionIndex);
              BitSet indexes = new BitSet();
              int offset = 0;
              for (int index = 0; index < entry.getSectionBytesCount(); index++) {
                int sectionBytes = entry.getSectionBytes(index);
                indexes.set(
                    index, sectionBytes > 0 && mayContain(partition, offset, sectionBytes, hash));
                offset += sectionBytes;
              }
              return indexes;
            });
  }

  private static boolean mayContain(byte[] partition, int offset, int sectionBytes, long hash) {
    long state = hash;
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      state = advanceState(state);
      int bit = selectBit(state, sectionBytes);
      if ((partition[offset + bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int selectPartition(long hash, int partitionCount) {
    return (int) Long.remainderUnsigned(hash, partitionCount);
  }

  private static long advanceState(long state) {
    return state * PROBE_MULTIPLIER + PROBE_INCREMENT;
  }

  private static int selectBit(long state, int sectionBytes) {
    return (int) Math.unsignedMultiplyHigh(state, (long) sectionBytes * Byte.SIZE);
  }

  private static long[] listDistinctHashes(List<Block> blocks) {
    long[] hashes =
        blocks.stream()
            .flatMapToLong(
                block -> IntStream.range(0, block.getRecordCount()).mapToLong(block::getKeyHash))
            .sorted()
            .toArray();
    return IntStream.range(0, hashes.length)
        .filter(index -> index == 0 || hashes[index] != hashes[index - 1])
        .mapToLong(index -> hashes[index])
        .toArray();
  }
}
