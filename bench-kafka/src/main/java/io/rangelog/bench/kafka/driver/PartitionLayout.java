package io.rangelog.bench.kafka.driver;

import io.rangelog.bench.driver.KeySlice;
import io.rangelog.protocol.HashInterval;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;

/** Divides the key hashes into equal intervals, one per partition. */
record PartitionLayout(int partitionCount) {

  int findPartition(long keyHash) {
    return (int) Math.unsignedMultiplyHigh(keyHash, partitionCount);
  }

  /** Returns the consecutive partitions of {@code slice}. */
  List<Integer> listPartitions(KeySlice slice) {
    long shareCount = (long) slice.sliceCount() * slice.workerCount();
    if (shareCount > partitionCount) {
      throw new IllegalArgumentException(
          String.format(
              "%d slices of %d workers need at least %d partitions, but kafka.partitions is %d",
              slice.sliceCount(), slice.workerCount(), shareCount, partitionCount));
    }
    long index = (long) slice.sliceIndex() * slice.workerCount() + slice.workerIndex();
    return IntStream.range(
            (int) (index * partitionCount / shareCount),
            (int) ((index + 1) * partitionCount / shareCount))
        .boxed()
        .toList();
  }

  HashInterval getKeyHashes(KeySlice slice) {
    List<Integer> partitions = listPartitions(slice);
    return new HashInterval(
        computeFirstHash(partitions.getFirst()), computeFirstHash(partitions.getLast() + 1) - 1);
  }

  /** Returns partition * 2^64 / partitionCount, rounded up, modulo 2^64. */
  private long computeFirstHash(int partition) {
    return BigInteger.valueOf(partition)
        .shiftLeft(Long.SIZE)
        .add(BigInteger.valueOf(partitionCount - 1))
        .divide(BigInteger.valueOf(partitionCount))
        .longValue();
  }
}
