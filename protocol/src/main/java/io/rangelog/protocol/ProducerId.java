package io.rangelog.protocol;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A 128-bit producer ID: the XXH3-128 hash of a caller-chosen name, or an <i>automatic</i> ID,
 * which is a fixed 48-bit prefix and 80 random bits. After an accepted data loss, brokers derive
 * <i>scoped</i> IDs from both kinds, which have fixed prefixes too.
 */
public record ProducerId(long high, long low) {
  /** Precedes the time in a name that states its first use. */
  public static final String FIRST_USE_SEPARATOR = "~since-";

  private static final Pattern FIRST_USE_PATTERN =
      Pattern.compile(FIRST_USE_SEPARATOR + "([0-9]{10})\\z");
  private static final long AUTOMATIC_PREFIX = 0xd1b5_4a32_d192_0000L;
  private static final long PREFIX_MASK = 0xffff_ffff_ffff_0000L;
  private static final int SCOPE_TAG_SHIFT = 16;
  private static final long SCOPE_TAG_MASK = 0xff << SCOPE_TAG_SHIFT;
  private static final long SCOPED_AUTOMATIC_BIT = 0x200_0000;
  private static final long SCOPED_NAMED_PREFIX = 0x6c8e_9cf5_0000_0000L;
  private static final long SCOPED_NAMED_MASK = 0xffff_ffff_0000_0000L;

  public static ProducerId createAutomatic(RandomGenerator random) {
    return new ProducerId(AUTOMATIC_PREFIX | (random.nextLong() & ~PREFIX_MASK), random.nextLong());
  }

  /** Returns an automatic ID that each gateway derives from a caller's random {@code name}. */
  public static ProducerId createAutomatic(String name) {
    ProducerId hash = fromName(name);
    return new ProducerId(AUTOMATIC_PREFIX | (hash.high & ~PREFIX_MASK), hash.low);
  }

  public static ProducerId fromName(String name) {
    HashValue128 hash =
        Hashing.xxh3_128().hashBytesTo128Bits(Utf8Names.encodeName("producerId", name));
    return fromHash(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }

  /** Returns the named ID for 128 uniformly distributed bits. */
  public static ProducerId fromHash(long high, long low) {
    ProducerId id = new ProducerId(high, low);
    return id.isAutomatic() ? new ProducerId(~id.high, id.low) : id;
  }

  /**
   * Returns the Unix time before which {@code name} was never used, as its suffix states it, or 0.
   */
  public static long parseFirstUseSeconds(String name) {
    Matcher matcher = FIRST_USE_PATTERN.matcher(name);
    return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
  }

  public boolean isAutomatic() {
    return isAutomatic(high);
  }

  /** Returns whether the IDs whose first half is {@code high} are automatic. */
  public static boolean isAutomatic(long high) {
    return ((high ^ AUTOMATIC_PREFIX) & PREFIX_MASK & ~SCOPED_AUTOMATIC_BIT & ~SCOPE_TAG_MASK) == 0;
  }

  /** Returns a mask for {@link #withMask} that always changes the scope tag. */
  public static long createMask(long randomBits, long lossEpoch) {
    return (randomBits & ~SCOPE_TAG_MASK) | (1L << (SCOPE_TAG_SHIFT + (lossEpoch % Byte.SIZE)));
  }

  /** Returns 0 for an unscoped ID, and else a number that most other scopes do not share. */
  public int getScopeTag() {
    return isScoped() ? 1 + (int) ((high & SCOPE_TAG_MASK) >>> SCOPE_TAG_SHIFT) : 0;
  }

  /** One name in 2^32 looks scoped, which affects only its tag and delays its expiry. */
  public boolean isScoped() {
    return isAutomatic()
        ? (high & SCOPED_AUTOMATIC_BIT) != 0
        : (high & SCOPED_NAMED_MASK) == SCOPED_NAMED_PREFIX;
  }

  /** Returns the scoped ID for {@code idMask}, or this ID for 0. Masks combine by XOR. */
  public ProducerId withMask(long idMask) {
    if (idMask == 0) {
      return this;
    }
    long scopedHigh = high;
    if (!isScoped()) {
      scopedHigh =
          isAutomatic()
              ? high | SCOPED_AUTOMATIC_BIT
              : (high & ~SCOPED_NAMED_MASK) | SCOPED_NAMED_PREFIX;
      scopedHigh &= ~SCOPE_TAG_MASK;
    }
    return new ProducerId(scopedHigh ^ (idMask & SCOPE_TAG_MASK), low ^ (idMask << Integer.SIZE));
  }

  /** Returns 48 random bits of this ID that {@link #withMask} preserves. */
  public long getUnmaskedBits() {
    return (low << Integer.SIZE) | (high & ~PREFIX_MASK);
  }

  public static ProducerId read(WireReader reader) {
    return new ProducerId(reader.readLong(), reader.readLong());
  }

  public void write(WireWriter writer) {
    writer.writeLong(high).writeLong(low);
  }
}
