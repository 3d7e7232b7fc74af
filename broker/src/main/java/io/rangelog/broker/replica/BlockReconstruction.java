package io.rangelog.broker.replica;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireReader;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rebuilds a block whose copies are all damaged, at different offsets. Its checksum decides. */
final class BlockReconstruction {
  /** Between two copies, each differing byte doubles the candidates. */
  private static final int MAX_DIFFERING_BYTE_COUNT = 6;

  private BlockReconstruction() {}

  static Optional<byte[]> reconstructBlock(byte[] ownCopy, List<byte[]> otherCopies) {
    List<byte[]> others =
        otherCopies.stream().filter(copy -> copy.length == ownCopy.length).toList();
    if (others.size() >= 2) {
      byte[] majority = computeMajority(ownCopy, others.getFirst(), others.getLast());
      if (isIntact(majority)) {
        return Optional.of(majority);
      }
    }
    return others.stream()
        .flatMap(other -> listCombinations(ownCopy, other))
        .filter(BlockReconstruction::isIntact)
        .findFirst();
  }

  private static byte[] computeMajority(byte[] first, byte[] second, byte[] third) {
    byte[] majority = new byte[first.length];
    for (int i = 0; i < majority.length; i++) {
      majority[i] = (byte) ((first[i] & second[i]) | (third[i] & (first[i] | second[i])));
    }
    return majority;
  }

  private static Stream<byte[]> listCombinations(byte[] first, byte[] second) {
    int[] offsets =
        IntStream.range(0, first.length)
            .filter(offset -> first[offset] != second[offset])
            .limit(MAX_DIFFERING_BYTE_COUNT + 1)
            .toArray();
    return IntStream.range(1, offsets.length > MAX_DIFFERING_BYTE_COUNT ? 0 : 1 << offsets.length)
        .mapToObj(
            mask -> {
              byte[] candidate = first.clone();
              for (int i = 0; i < offsets.length; i++) {
                candidate[offsets[i]] = ((mask & (1 << i)) != 0 ? second : first)[offsets[i]];
              }
              return candidate;
            });
  }

  private static boolean isIntact(byte[] candidate) {
    try {
      Block.read(new WireReader(candidate));
      return true;
    } catch (MalformedDataException e) {
      return false;
    }
  }
}
