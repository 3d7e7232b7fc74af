package io.rangelog.cli.records;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rangelog.protocol.IntervalSet;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A first-in, first-out queue of lines in a temporary file, which ends with the process. */
final class SpillFile implements Closeable {
  private static final int HEADER_BYTES = 3 * Long.BYTES + Integer.BYTES;

  /** {@code spillNanos} is the time at which the line was first spilled. */
  record Entry(InputLine line, long spillNanos) {}

  private final FileChannel channel;
  private long readOffset;
  private long writeOffset;
  private long lineCount;
  private @Nullable Entry first;

  SpillFile(Path directory) throws IOException {
    channel =
        FileChannel.open(
            Files.createTempFile(directory, "rangelog-produce-", null),
            READ,
            WRITE,
            DELETE_ON_CLOSE);
  }

  long getLineCount() {
    return lineCount;
  }

  /** Includes the lines that were removed. */
  long getFileBytes() {
    return writeOffset;
  }

  /** Leaves the queue unchanged if it throws. */
  void addEntry(Entry entry) throws IOException {
    InputLine line = entry.line();
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + line.text().remaining());
    buffer.putLong(line.index()).putLong(line.lineNumber()).putLong(entry.spillNanos());
    buffer.putInt(line.text().remaining()).put(line.text().duplicate()).flip();
    while (buffer.hasRemaining()) {
      channel.write(buffer, writeOffset + buffer.position());
    }
    writeOffset += buffer.limit();
    lineCount++;
  }

  /** The queue must not be empty. */
  Entry getFirstEntry() throws IOException {
    if (first == null) {
      first = readEntry(readOffset);
    }
    return first;
  }

  Entry removeFirstEntry() throws IOException {
    Entry entry = getFirstEntry();
    first = null;
    readOffset += getSizeBytes(entry);
    lineCount--;
    return entry;
  }

  /** Appends each entry to {@code matching} or {@code other}, and leaves this queue unchanged. */
  void copyEntries(IntervalSet keys, SpillFile matching, SpillFile other) throws IOException {
    for (long offset = readOffset; offset < writeOffset; ) {
      Entry entry = readEntry(offset);
      (keys.contains(entry.line().keyHash()) ? matching : other).addEntry(entry);
      offset += getSizeBytes(entry);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static int getSizeBytes(Entry entry) {
    return HEADER_BYTES + entry.line().text().remaining();
  }

  private Entry readEntry(long offset) throws IOException {
    ByteBuffer header = readBytes(offset, HEADER_BYTES);
    long index = header.getLong();
    long lineNumber = header.getLong();
    long spillNanos = header.getLong();
    ByteBuffer text = readBytes(offset + HEADER_BYTES, header.getInt());
    return new Entry(InputLine.parse(index, lineNumber, text), spillNanos);
  }

  private ByteBuffer readBytes(long offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("the temporary file ends before offset " + (offset + length));
      }
    }
    return buffer.flip();
  }
}
