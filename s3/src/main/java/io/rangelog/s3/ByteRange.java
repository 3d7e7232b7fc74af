package io.rangelog.s3;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The requested part of an object, which may extend beyond the object's end. */
record ByteRange(long offsetBytes, int sizeBytes) {
  private static final Pattern CONTENT_RANGE =
      Pattern.compile("bytes ([0-9]{1,18})-([0-9]{1,18})/([0-9]{1,18}|\\*)");

  /** The SDK's own method grows its buffer from 32 bytes. */
  static byte[] readBytes(InputStream body, long lengthBytes) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(lengthBytes)];
    new DataInputStream(body).readFully(bytes);
    return bytes;
  }

  String formatHeader() {
    return "bytes=" + offsetBytes + "-" + (offsetBytes + sizeBytes - 1);
  }

  /** HTTP lets a server or a proxy ignore the header {@code Range}. */
  byte[] readFromWholeObject(InputStream body, long objectBytes) throws IOException {
    body.skipNBytes(Math.min(offsetBytes, objectBytes));
    return readBytes(body, Math.clamp(objectBytes - offsetBytes, 0, sizeBytes));
  }

  /** Throws unless the response has exactly this range. Other bytes would pass for damage. */
  void checkContentRange(String contentRange, long contentBytes) throws IOException {
    Matcher parts = CONTENT_RANGE.matcher(contentRange);
    if (parts.matches()) {
      long endBytes =
          parts.group(3).equals("*")
              ? offsetBytes + sizeBytes
              : Math.min(offsetBytes + sizeBytes, Long.parseLong(parts.group(3)));
      if (Long.parseLong(parts.group(1)) == offsetBytes
          && Long.parseLong(parts.group(2)) == endBytes - 1
          && contentBytes == endBytes - offsetBytes) {
        return;
      }
    }
    throw new IOException(
        "the response to %s has %d bytes of another range".formatted(formatHeader(), contentBytes));
  }
}
