package io.rangelog.simulator.scripted;

import io.rangelog.protocol.Hashes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;

/** Keys with known hash intervals. */
final class Keys {
  /** In the lower half of the hash space. */
  static final String LOWER = findKey(0);

  /** In the upper half of the hash space. */
  static final String UPPER = findKey(2);

  /** One key in each quarter of the hash space. */
  static final List<String> ALL = List.of(LOWER, findKey(1), UPPER, findKey(3));

  private Keys() {}

  static long hashKey(String key) {
    return Hashes.hashKey(key.getBytes(StandardCharsets.UTF_8));
  }

  private static String findKey(int quarterIndex) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(key -> hashKey(key) >>> (Long.SIZE - 2) == quarterIndex)
        .findFirst()
        .orElseThrow();
  }
}
