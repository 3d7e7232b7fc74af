package io.rangelog.gateway.json;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * Iterates over the non-blank lines of a byte stream without copying them, and returns each as soon
 * as it has arrived. Unlike {@link java.io.BufferedReader}, it skips over a line of any length.
 */
public final class LineReader {
  private static final int INITIAL_BUFFER_BYTES = 64 << 10;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  private final InputStream input;
  private final int maxLineBytes;
  private byte[] buffer;
  private int nextLineStart;
  private int bufferEnd;
  private boolean endOfInput;
  private long lineNumber;
  private int lineStart;
  private int lineEnd;
  private boolean oversized;

  public LineReader(InputStream input, int maxLineBytes) {
    this.input = input;
    this.maxLineBytes = maxLineBytes;
    this.buffer = new byte[Math.min(INITIAL_BUFFER_BYTES, maxLineBytes + 1)];
  }

  /** Advances to the next non-blank line, and returns false if there is none. */
  public boolean readLine() throws IOException {
    while (readRawLine()) {
      lineNumber++;
      // Concatenated files have a byte order mark at the start of each part.
      int markEnd = Math.min(lineEnd, lineStart + BYTE_ORDER_MARK.length);
      if (Arrays.equals(buffer, lineStart, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)) {
        lineStart = markEnd;
      }
      if (oversized || !isBlank()) {
        return true;
      }
    }
    return false;
  }

  /** Counts from 1, and includes blank lines. */
  public long getLineNumber() {
    return lineNumber;
  }

  /** Returns whether the line exceeds the limit, in which case its bytes were discarded. */
  public boolean isOversized() {
    return oversized;
  }

  public byte[] getArray() {
    return buffer;
  }

  public int getOffset() {
    return lineStart;
  }

  public int getLength() {
    return lineEnd - lineStart;
  }

  private boolean readRawLine() throws IOException {
    oversized = false;
    int index = findNewline(nextLineStart);
    while (index == bufferEnd && !endOfInput) {
      int scannedBytes = bufferEnd - nextLineStart;
      if (scannedBytes > maxLineBytes) {
        oversized = true;
        scannedBytes = 0;
      }
      refillBuffer(scannedBytes);
      index = findNewline(scannedBytes);
    }
    lineStart = nextLineStart;
    lineEnd = index;
    nextLineStart = Math.min(index + 1, bufferEnd);
    return oversized || lineStart < bufferEnd;
  }

  private int findNewline(int startIndex) {
    int index = startIndex;
    while (index < bufferEnd && buffer[index] != '\n') {
      index++;
    }
    return index;
  }

  private void refillBuffer(int keptBytes) throws IOException {
    if (keptBytes == buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(2 * buffer.length, maxLineBytes + 1));
    } else if (nextLineStart > 0) {
      System.arraycopy(buffer, nextLineStart, buffer, 0, keptBytes);
    }
    nextLineStart = 0;
    int readBytes = input.read(buffer, keptBytes, buffer.length - keptBytes);
    endOfInput = readBytes < 0;
    bufferEnd = keptBytes + Math.max(0, readBytes);
  }

  private boolean isBlank() {
    for (int i = lineStart; i < lineEnd; i++) {
      if (buffer[i] != ' ' && buffer[i] != '\t' && buffer[i] != '\r') {
        return false;
      }
    }
    return true;
  }
}
