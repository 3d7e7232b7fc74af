package io.rangelog.client;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Limits;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Settings of one consumer.
 *
 * @param stopAtEnd return every record that was acknowledged before the consumer was created, no
 *     record that was sent after that, and then report {@link Consumer#isAtEnd}
 * @param prefetchBytes the approximate limit of fetched records that were not polled yet
 * @param compression accept deliveries that are compressed with zstd. JSON events then take a third
 *     of the network bytes or less, for about 0.3 microseconds of CPU per record. Turn it off if
 *     the consumer's CPU is the limit. See journal/compression.md.
 * @param until stop as with {@code stopAtEnd}, and return only records whose append time is
 *     earlier. A future time is not waited for. The cursor never passes it, so a consumer from that
 *     cursor continues exactly.
 * @param key return only the records of this key, and read only the streams that held it. The
 *     consumer's cursors cover this key alone.
 * @param end stop as with {@code stopAtEnd}, and not after this cursor, such as the {@link
 *     Consumer#getEnd} of an earlier consumer of the topic
 * @param filter return only the records whose headers match. Cursors also advance over the others,
 *     and are valid with any filter or none.
 * @param keys return only the records of these keys. The consumer's cursors cover them alone, and a
 *     start cursor must cover all of them.
 */
public record ConsumerOptions(
    boolean stopAtEnd,
    long prefetchBytes,
    boolean compression,
    @Nullable Instant until,
    @Nullable ByteString key,
    @Nullable Cursor end,
    HeaderFilter filter,
    @Nullable KeySet keys) {
  public ConsumerOptions {
    Objects.requireNonNull(filter, "filter");
    if (key != null && key.size() > Limits.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "key has " + key.size() + " bytes; the limit is " + Limits.MAX_KEY_BYTES);
    }
    if (key != null && keys != null) {
      throw new IllegalArgumentException("key and keys must not both be set");
    }
    if (prefetchBytes < 1) {
      throw new IllegalArgumentException("prefetchBytes must be positive, but is " + prefetchBytes);
    }
  }

  public ConsumerOptions(
      boolean stopAtEnd,
      long prefetchBytes,
      boolean compression,
      @Nullable Instant until,
      @Nullable ByteString key,
      @Nullable Cursor end) {
    this(stopAtEnd, prefetchBytes, compression, until, key, end, HeaderFilter.MATCH_ALL, null);
  }

  public ConsumerOptions(boolean stopAtEnd, long prefetchBytes, boolean compression) {
    this(stopAtEnd, prefetchBytes, compression, null, null, null);
  }

  /** Returns options that read forever, prefetch 16 MiB and accept compression. */
  public static ConsumerOptions createDefault() {
    return new ConsumerOptions(false, 16 << 20, true);
  }

  public ConsumerOptions withStopAtEnd(boolean newStopAtEnd) {
    return new ConsumerOptions(
        newStopAtEnd, prefetchBytes, compression, until, key, end, filter, keys);
  }

  public ConsumerOptions withPrefetchBytes(long newPrefetchBytes) {
    return new ConsumerOptions(
        stopAtEnd, newPrefetchBytes, compression, until, key, end, filter, keys);
  }

  public ConsumerOptions withCompression(boolean newCompression) {
    return new ConsumerOptions(
        stopAtEnd, prefetchBytes, newCompression, until, key, end, filter, keys);
  }

  public ConsumerOptions withUntil(@Nullable Instant newUntil) {
    return new ConsumerOptions(
        stopAtEnd, prefetchBytes, compression, newUntil, key, end, filter, keys);
  }

  public ConsumerOptions withKey(byte @Nullable [] newKey) {
    return new ConsumerOptions(
        stopAtEnd,
        prefetchBytes,
        compression,
        until,
        newKey == null ? null : ByteString.copyFrom(newKey),
        end,
        filter,
        keys);
  }

  public ConsumerOptions withKeys(@Nullable KeySet newKeys) {
    return new ConsumerOptions(
        stopAtEnd, prefetchBytes, compression, until, key, end, filter, newKeys);
  }

  public ConsumerOptions withEnd(@Nullable Cursor newEnd) {
    return new ConsumerOptions(
        stopAtEnd, prefetchBytes, compression, until, key, newEnd, filter, keys);
  }

  public ConsumerOptions withFilter(HeaderFilter newFilter) {
    return new ConsumerOptions(
        stopAtEnd, prefetchBytes, compression, until, key, end, newFilter, keys);
  }

  /** Returns whether {@code stopAtEnd}, {@code until} or {@code end} is set. */
  public boolean hasEnd() {
    return stopAtEnd || until != null || end != null;
  }
}
