package io.rangelog.protocol;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;

/** A 128-bit producer ID: random, or the XXH3-128 hash of a caller-chosen name. */
public record ProducerId(long high, long low) {
  public static ProducerId fromName(String name) {
    HashValue128 hash =
        Hashing.xxh3_128().hashBytesTo128Bits(name.getBytes(StandardCharsets.UTF_8));
    return new ProducerId(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }

  public static ProducerId read(WireReader reader) {
    return new ProducerId(reader.readLong(), reader.readLong());
  }

  public void write(WireWriter writer) {
    writer.writeLong(high).writeLong(low);
  }
}
