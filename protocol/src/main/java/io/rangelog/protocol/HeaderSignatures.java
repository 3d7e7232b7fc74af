package io.rangelog.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * A signature is a Bloom filter of 64 bits over a record's headers. One pass computes it, and any
 * number of filters can then skip most records without parsing them.
 */
public final class HeaderSignatures {
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int BIT_INDEX_BITS = 6;

  private HeaderSignatures() {}

  /** Covers the headers that {@link HeaderFilter#matchesHeaders} tests. */
  public static long computeSignature(byte[] array, int offset, int length) {
    long signature = 0;
    int limit = offset + length;
    int index = offset + 1;
    while (index < limit) {
      int nameEnd = HeaderCodec.findFieldEnd(array, index, limit);
      int valueEnd = nameEnd < 0 ? -1 : HeaderCodec.findFieldEnd(array, nameEnd, limit);
      if (valueEnd < 0) {
        break;
      }
      signature |=
          selectBits(hashField(array, index, nameEnd), hashField(array, nameEnd, valueEnd));
      index = valueEnd;
    }
    return signature;
  }

  static long computeSignature(byte[] name, byte[] value) {
    return selectBits(HASHER.hashBytesToLong(name), HASHER.hashBytesToLong(value));
  }

  private static long hashField(byte[] array, int offset, int end) {
    int start = HeaderCodec.findFieldStart(array, offset);
    return HASHER.hashBytesToLong(array, start, end - start);
  }

  private static long selectBits(long nameHash, long valueHash) {
    int hash = (int) (31 * nameHash + valueHash);
    return (1L << hash) | (1L << (hash >> BIT_INDEX_BITS)) | (1L << (hash >> (2 * BIT_INDEX_BITS)));
  }
}
