package io.rangelog.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The key hash, XXH3-64 with seed 0. It is part of the format. */
public final class Hashes {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private Hashes() {}

  public static long hashKey(byte[] key) {
    return HASHER.hashBytesToLong(key);
  }

  public static long hashKey(byte[] bytes, int offset, int length) {
    return HASHER.hashBytesToLong(bytes, offset, length);
  }
}
