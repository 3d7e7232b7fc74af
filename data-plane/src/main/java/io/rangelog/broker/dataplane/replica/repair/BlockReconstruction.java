package io.rangelog.broker.dataplane.replica.repair;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireReader;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rebuilds a block whose copies are all damaged, at different offsets. Its checksum decides. */
final class BlockReconstruction {
  /** Between two copies, each differing unit doubles the candidates. */
  private static final int MAX_DIFFERING_UNIT_COUNT = 6;

  /** The extents in which damage occurs: bytes, and both common sector sizes. */
  private static final List<Integer> UNIT_SIZES = List.of(1, 512, 4096);

  private BlockReconstruction() {}

  /**
   * Returns the intact block, if some combination of {@code copies} yields it.
   *
   * @param copies each begins with the block, and may be shorter or longer than it
   * @param fileOffset the offset of the block in every replica's data file
   */
  static Optional<byte[]> reconstructBlock(List<byte[]> copies, long fileOffset) {
    List<byte[]> usable = copies.stream().filter(c -> c.length >= Block.HEADER_BYTES).toList();
    int maxSizeBytes = usable.stream().mapToInt(copy -> copy.length).max().orElse(0);
    List<byte[]> headers = resizeCopies(usable, Block.HEADER_BYTES);
    return Stream.concat(listMajorities(headers), headers.stream())
        .map(header -> Block.wrap(header, 0).getSizeBytes())
        .filter(sizeBytes -> sizeBytes >= Block.HEADER_BYTES && sizeBytes <= maxSizeBytes)
        .distinct()
        .flatMap(sizeBytes -> findIntactBlock(resizeCopies(usable, sizeBytes), fileOffset).stream())
        .findFirst();
  }

  private static List<byte[]> resizeCopies(List<byte[]> copies, int sizeBytes) {
    return copies.stream().map(copy -> Arrays.copyOf(copy, sizeBytes)).toList();
  }

  private static Optional<byte[]> findIntactBlock(List<byte[]> copies, long fileOffset) {
    Optional<byte[]> block =
        listMajorities(copies).filter(BlockReconstruction::isIntact).findFirst();
    for (int i = 0; i < copies.size(); i++) {
      for (int j = 0; j < i && block.isEmpty(); j++) {
        block =
            listCombinations(copies.get(i), copies.get(j), fileOffset)
                .filter(BlockReconstruction::isIntact)
                .findFirst();
      }
    }
    return block;
  }

  /** Returns the majority of each three consecutive copies. */
  private static Stream<byte[]> listMajorities(List<byte[]> copies) {
    return IntStream.range(2, copies.size())
        .mapToObj(i -> computeMajority(copies.get(i - 2), copies.get(i - 1), copies.get(i)));
  }

  private static byte[] computeMajority(byte[] first, byte[] second, byte[] third) {
    byte[] majority = new byte[first.length];
    for (int i = 0; i < majority.length; i++) {
      majority[i] = (byte) ((first[i] & second[i]) | (third[i] & (first[i] | second[i])));
    }
    return majority;
  }

  /** Combines two copies in the smallest unit of which few enough differ. */
  private static Stream<byte[]> listCombinations(byte[] first, byte[] second, long fileOffset) {
    for (int unitBytes : UNIT_SIZES) {
      int[] unitStarts =
          IntStream.range(0, first.length)
              .filter(index -> first[index] != second[index])
              .map(index -> index - Math.floorMod(fileOffset + index, unitBytes))
              .distinct()
              .limit(MAX_DIFFERING_UNIT_COUNT + 1)
              .toArray();
      if (unitStarts.length <= MAX_DIFFERING_UNIT_COUNT) {
        return IntStream.range(0, 1 << unitStarts.length)
            .mapToObj(mask -> combineUnits(first, second, unitStarts, unitBytes, mask));
      }
    }
    return Stream.empty();
  }

  /** Returns {@code first}, with the units that {@code mask} selects taken from {@code second}. */
  private static byte[] combineUnits(
      byte[] first, byte[] second, int[] unitStarts, int unitBytes, int mask) {
    byte[] candidate = first.clone();
    for (int i = 0; i < unitStarts.length; i++) {
      if ((mask & (1 << i)) != 0) {
        int start = Math.max(0, unitStarts[i]);
        int end = Math.min(first.length, unitStarts[i] + unitBytes);
        System.arraycopy(second, start, candidate, start, end - start);
      }
    }
    return candidate;
  }

  private static boolean isIntact(byte[] candidate) {
    try {
      Block.read(new WireReader(candidate)).decompress();
      return true;
    } catch (MalformedDataException e) {
      return false;
    }
  }
}
