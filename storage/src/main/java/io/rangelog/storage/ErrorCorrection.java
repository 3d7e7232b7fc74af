package io.rangelog.storage;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An error-correcting code that restores one damaged byte in each 1 KiB chunk of data. The <i>check
 * bytes</i> are one little-endian CRC-32 per chunk.
 *
 * <p>One in 16,000 chunks with more damage is changed wrongly, so the caller must verify the result
 * against its CRC32C, whose polynomial is independent of this one.
 */
public final class ErrorCorrection {
  public static final int CHUNK_BYTES = 1024;
  private static final int REFLECTED_POLYNOMIAL = 0xedb88320;

  /** Keeps the chance negligible that the caller's checksum accepts a wrong combination. */
  private static final int MAX_COMBINATION_COUNT = 64;

  /** One damaged byte of a chunk, and the damage of the chunk's check bytes. */
  private record Correction(int index, int flippedBits, int flippedCheckBits) {
    int countBits() {
      return Integer.bitCount(flippedBits) + Integer.bitCount(flippedCheckBits);
    }

    void toggleBits(ByteBuffer data, ByteBuffer checkBytes) {
      data.put(index, (byte) (data.get(index) ^ flippedBits));
      int checkOffset = index / CHUNK_BYTES * Integer.BYTES;
      checkBytes.putInt(checkOffset, checkBytes.getInt(checkOffset) ^ flippedCheckBits);
    }
  }

  private ErrorCorrection() {}

  public static int countCheckBytes(int dataBytes) {
    return Math.ceilDiv(dataBytes, CHUNK_BYTES) * Integer.BYTES;
  }

  /** Returns the most data that fits in {@code totalBytes} together with its check bytes. */
  public static int countDataBytes(int totalBytes) {
    return totalBytes - Math.ceilDiv(totalBytes, CHUNK_BYTES + Integer.BYTES) * Integer.BYTES;
  }

  /**
   * Consumes {@code parts}, and puts their concatenation's check bytes in a little-endian buffer.
   */
  public static void putCheckBytes(ByteBuffer target, ByteBuffer... parts) {
    Encoder encoder = new Encoder(target);
    for (ByteBuffer part : parts) {
      encoder.addData(part);
    }
    encoder.finishData();
  }

  /** Computes the check bytes of data that arrives in parts. */
  public static final class Encoder {
    private final ByteBuffer target;
    private final CRC32 checksum = new CRC32();
    private int chunkBytes;

    /** {@code target} is little-endian. */
    public Encoder(ByteBuffer target) {
      this.target = target;
    }

    /** Consumes {@code part}. */
    public void addData(ByteBuffer part) {
      for (int end = part.limit(); part.position() < end; ) {
        int length = Math.min(end - part.position(), CHUNK_BYTES - chunkBytes);
        checksum.update(part.limit(part.position() + length));
        chunkBytes = (chunkBytes + length) % CHUNK_BYTES;
        if (chunkBytes == 0) {
          target.putInt((int) checksum.getValue());
          checksum.reset();
        }
      }
    }

    public void finishData() {
      if (chunkBytes > 0) {
        target.putInt((int) checksum.getValue());
      }
    }
  }

  /**
   * Corrects both buffers in place, from index 0 to their limits.
   *
   * @return false if a chunk has more than one damaged byte
   */
  public static boolean correctErrors(ByteBuffer data, ByteBuffer checkBytes) {
    return correctErrors(data, checkBytes, 0, () -> true);
  }

  /**
   * Corrects like {@link #correctErrors(ByteBuffer, ByteBuffer)} data whose check bytes are stored
   * in another KiB, so that a chunk and its check bytes may each have a damaged byte. One in 16
   * such chunks has several possible corrections, among which {@code isIntact} decides.
   */
  public static boolean correctErrors(
      ByteBuffer data, ByteBuffer checkBytes, BooleanSupplier isIntact) {
    return correctErrors(
        data, checkBytes, Math.ceilDiv(checkBytes.limit(), CHUNK_BYTES) + 1, isIntact);
  }

  private static boolean correctErrors(
      ByteBuffer data, ByteBuffer checkBytes, int maxDoubleErrorCount, BooleanSupplier isIntact) {
    if (checkBytes.limit() != countCheckBytes(data.limit())) {
      return false;
    }
    checkBytes.order(ByteOrder.LITTLE_ENDIAN);
    List<List<Correction>> doubleErrors = new ArrayList<>();
    for (int offset = 0; offset < data.limit(); offset += CHUNK_BYTES) {
      int length = Math.min(CHUNK_BYTES, data.limit() - offset);
      CRC32 checksum = new CRC32();
      checksum.update(data.slice(offset, length));
      int checkOffset = countCheckBytes(offset);
      int syndrome = (int) checksum.getValue() ^ checkBytes.getInt(checkOffset);
      if (isWithinOneByte(syndrome)) {
        checkBytes.putInt(checkOffset, (int) checksum.getValue());
        continue;
      }
      Correction correction = findCorrection(offset, length, syndrome, 0);
      if (correction != null) {
        correction.toggleBits(data, checkBytes);
        continue;
      }
      List<Correction> candidates =
          doubleErrors.size() < maxDoubleErrorCount
              ? listDoubleCorrections(offset, length, syndrome)
              : List.of();
      if (candidates.isEmpty()) {
        return false;
      }
      doubleErrors.add(candidates);
    }
    return applyIntactCombination(data, checkBytes, doubleErrors, isIntact);
  }

  /** Returns the corrections that also change one check byte, those with the fewest bits first. */
  private static List<Correction> listDoubleCorrections(int offset, int length, int syndrome) {
    List<Correction> corrections = new ArrayList<>();
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      for (int bits = 1; bits <= 0xff; bits++) {
        Correction correction = findCorrection(offset, length, syndrome, bits << shift);
        if (correction != null) {
          corrections.add(correction);
        }
      }
    }
    corrections.sort(Comparator.comparingInt(Correction::countBits));
    return corrections;
  }

  /** Tries combinations of one candidate per chunk, and keeps the first that is intact. */
  private static boolean applyIntactCombination(
      ByteBuffer data,
      ByteBuffer checkBytes,
      List<List<Correction>> candidatesByChunk,
      BooleanSupplier isIntact) {
    for (int number = 0; number < MAX_COMBINATION_COUNT; number++) {
      List<Correction> combination = new ArrayList<>();
      int remainder = number;
      for (List<Correction> candidates : candidatesByChunk) {
        combination.add(candidates.get(remainder % candidates.size()));
        remainder /= candidates.size();
      }
      if (remainder > 0) {
        return false;
      }
      combination.forEach(correction -> correction.toggleBits(data, checkBytes));
      if (isIntact.getAsBoolean()) {
        return true;
      }
      combination.forEach(correction -> correction.toggleBits(data, checkBytes));
    }
    return false;
  }

  /** Returns whether at most one of the four bytes of {@code difference} is not zero. */
  public static boolean isWithinOneByte(int difference) {
    return isWithinOneByte(Integer.toUnsignedLong(difference));
  }

  public static boolean isWithinOneByte(long difference) {
    int shift = Long.numberOfTrailingZeros(difference) / Byte.SIZE * Byte.SIZE;
    return difference >>> shift >>> Byte.SIZE == 0;
  }

  /** Returns null unless one damaged byte of the chunk explains the rest of the syndrome. */
  private static @Nullable Correction findCorrection(
      int offset, int length, int syndrome, int flippedCheckBits) {
    int error = SingleErrors.BY_SYNDROME.get(syndrome ^ flippedCheckBits);
    int followingBytes = error >>> Byte.SIZE;
    return followingBytes < length
        ? new Correction(offset + length - 1 - followingBytes, error & 0xff, flippedCheckBits)
        : null;
  }

  /** Takes 4 MiB, and is initialized by the first damaged chunk. */
  private static final class SingleErrors {
    /** A value is the count of bytes that follow the damaged one, times 256, plus its flips. */
    static final Int2IntHashMap BY_SYNDROME = computeErrors();

    private static Int2IntHashMap computeErrors() {
      Int2IntHashMap errors = new Int2IntHashMap(/* missingValue= */ -1);
      for (int flippedBits = 1; flippedBits <= 0xff; flippedBits++) {
        int register = flippedBits;
        for (int followingBytes = 0; followingBytes < CHUNK_BYTES; followingBytes++) {
          for (int bit = 0; bit < Byte.SIZE; bit++) {
            register = (register >>> 1) ^ ((register & 1) * REFLECTED_POLYNOMIAL);
          }
          errors.put(register, (followingBytes << Byte.SIZE) | flippedBits);
        }
      }
      return errors;
    }
  }
}
