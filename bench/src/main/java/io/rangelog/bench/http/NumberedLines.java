package io.rangelog.bench.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Base64;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Records with a 16 B key and a 200 B value. The key names a connection and one of its keys, which
 * are drawn log-uniformly. The value starts with the record's number on its connection.
 */
final class NumberedLines {
  private static final int KEYS_PER_CONNECTION = 10_000;
  private static final int FIELD_DIGITS = 8;
  private static final int FILLER_BYTES = 192;
  private static final byte[] TEMPLATE =
      ("{\"key\":\"" + "0".repeat(16) + "\",\"value\":\"" + "0".repeat(200) + "\"}\n")
          .getBytes(US_ASCII);
  private static final int KEY_OFFSET = 8;
  private static final int VALUE_OFFSET = 35;
  private static final byte[] FILLER = createFiller();

  private NumberedLines() {}

  static byte[] createBody(
      int connectionIndex, int firstNumber, int lineCount, SplittableRandom random) {
    byte[] body = new byte[lineCount * TEMPLATE.length];
    for (int line = 0; line < lineCount; line++) {
      int offset = line * TEMPLATE.length;
      System.arraycopy(TEMPLATE, 0, body, offset, TEMPLATE.length);
      writeField(body, offset + KEY_OFFSET, connectionIndex);
      writeField(
          body,
          offset + KEY_OFFSET + FIELD_DIGITS,
          (int) Math.pow(KEYS_PER_CONNECTION, random.nextDouble()));
      writeField(body, offset + VALUE_OFFSET, firstNumber + line);
      System.arraycopy(
          FILLER,
          random.nextInt(FILLER.length - FILLER_BYTES),
          body,
          offset + VALUE_OFFSET + FIELD_DIGITS,
          FILLER_BYTES);
    }
    return body;
  }

  private static void writeField(byte[] body, int offset, int value) {
    for (int i = FIELD_DIGITS - 1, rest = value; i >= 0; i--, rest /= 10) {
      body[offset + i] = (byte) ('0' + rest % 10);
    }
  }

  private static byte[] createFiller() {
    byte[] bytes = new byte[3 << 20];
    new SplittableRandom().nextBytes(bytes);
    return Base64.getEncoder().encode(bytes);
  }

  /** Fails on a record that was not sent, is repeated, or is out of order within its key. */
  static final class Checker {
    private final int[] sentCounts;
    private final BitSet[] seenNumbers;
    private final int[] minNumbersByKey;
    private long recordCount;

    Checker(int[] sentCounts) {
      this.sentCounts = sentCounts;
      this.seenNumbers =
          Stream.generate(BitSet::new).limit(sentCounts.length).toArray(BitSet[]::new);
      this.minNumbersByKey = new int[sentCounts.length * KEYS_PER_CONNECTION];
    }

    void checkRecord(String key, String value) {
      int connectionIndex = Integer.parseInt(key, 0, FIELD_DIGITS, 10);
      int keyIndex =
          connectionIndex * KEYS_PER_CONNECTION
              + Integer.parseInt(key, FIELD_DIGITS, key.length(), 10);
      int number = Integer.parseInt(value, 0, FIELD_DIGITS, 10);
      if (number >= sentCounts[connectionIndex]
          || number < minNumbersByKey[keyIndex]
          || seenNumbers[connectionIndex].get(number)
          || value.length() != FIELD_DIGITS + FILLER_BYTES) {
        throw new IllegalStateException(
            "record " + number + " of key " + key + " is unknown, repeated or out of order");
      }
      seenNumbers[connectionIndex].set(number);
      minNumbersByKey[keyIndex] = number + 1;
      recordCount++;
    }

    long getRecordCount() {
      return recordCount;
    }
  }
}
