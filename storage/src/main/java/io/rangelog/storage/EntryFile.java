package io.rangelog.storage;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The format of the manifest, the catalog and state files: a sequence of entries, each an int32
 * CRC32C of its remaining bytes, an int32 body size, an int8 version and the body.
 */
final class EntryFile {
  /** As a size, reads the file to its end. */
  static final long WHOLE_FILE = -1;

  private static final int HEADER_BYTES = 9;
  private static final byte VERSION = 1;

  /** Bounds the native buffer that the JDK allocates for a read or write of heap memory. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** The intact entries that could be found, and whether those are all. */
  record Contents(List<ByteString> entries, boolean intact) {}

  /** Entries to write at {@code offset} of a file. Writing them again has the same result. */
  record Append(String fileName, long offset, List<ByteString> entries) {
    long getEndOffset() {
      return offset + entries.stream().mapToLong(entry -> HEADER_BYTES + entry.size()).sum();
    }

    /** Writes the entries without syncing them. */
    void write(Disk disk) throws IOException {
      if (disk.isShared(fileName)) {
        replaceWithCopy(disk, fileName, offset);
      }
      try (DiskFile file = disk.open(fileName, Disk.OpenMode.CREATE)) {
        WireWriter writer = new WireWriter();
        long writtenOffset = offset;
        for (ByteString entry : entries) {
          encodeEntry(entry, writer);
          if (writer.getSize() >= MAX_TRANSFER_BYTES) {
            writtenOffset += drainWriter(writer, file, writtenOffset);
          }
        }
        drainWriter(writer, file, writtenOffset);
      }
    }

    void writeAndSync(Disk disk) throws IOException {
      write(disk);
      try (DiskFile file = disk.open(fileName, Disk.OpenMode.EXISTING)) {
        disk.syncFiles(List.of(file));
      }
    }
  }

  private EntryFile() {}

  /**
   * Reads the first {@code sizeBytes} of a file.
   *
   * @throws IOException also for an unknown version, which must not be treated as damage
   */
  static Contents read(Disk disk, String fileName, long sizeBytes) throws IOException {
    List<ByteString> entries = new ArrayList<>();
    return new Contents(entries, scanEntries(disk, fileName, sizeBytes, entries::add));
  }

  /** Reads like {@link #read}, in bounded memory, and returns whether all entries are intact. */
  static boolean scanEntries(
      Disk disk, String fileName, long sizeBytes, Consumer<ByteString> consumer)
      throws IOException {
    if (sizeBytes == 0) {
      return true;
    }
    try (DiskFile file = disk.open(fileName, Disk.OpenMode.EXISTING)) {
      long fileBytes = file.getSizeBytes();
      long endOffset = sizeBytes == WHOLE_FILE ? fileBytes : Math.clamp(sizeBytes, 0, fileBytes);
      boolean intact = sizeBytes == WHOLE_FILE || sizeBytes == endOffset;
      ByteBuffer window = ByteBuffer.allocate(0);
      long offset = 0;
      while (endOffset - offset >= HEADER_BYTES) {
        window = fillWindow(window, HEADER_BYTES, file, offset, endOffset);
        int length = window.getInt(window.position() + Integer.BYTES);
        if (length < 0 || length > Math.min(endOffset - offset, Integer.MAX_VALUE) - HEADER_BYTES) {
          return false;
        }
        window = fillWindow(window, HEADER_BYTES + length, file, offset, endOffset);
        // After a wrong checksum the size is probably intact, so later entries are still salvaged.
        intact &= decodeEntry(window, fileName, consumer);
        offset += HEADER_BYTES + length;
      }
      return intact && offset == endOffset;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** Returns a buffer of at least {@code minBytes} from {@code offset}, where {@code window} is. */
  private static ByteBuffer fillWindow(
      ByteBuffer window, int minBytes, DiskFile file, long offset, long endOffset)
      throws IOException {
    if (window.remaining() >= minBytes) {
      return window;
    }
    byte[] bytes =
        new byte[(int) Math.min(Math.max(minBytes, MAX_TRANSFER_BYTES), endOffset - offset)];
    for (int index = 0; index < bytes.length; index += MAX_TRANSFER_BYTES) {
      file.read(wrapTransfer(bytes, index, bytes.length), offset + index);
    }
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Consumes one entry of {@code window}, and returns whether it matches its checksum. */
  private static boolean decodeEntry(
      ByteBuffer window, String fileName, Consumer<ByteString> consumer) throws IOException {
    int start = window.position();
    int checksum = window.getInt();
    int length = window.getInt();
    byte version = window.get();
    window.position(start + HEADER_BYTES + length);
    if (checksum != computeChecksum(window.array(), window.arrayOffset() + start, length)) {
      return false;
    }
    if (version != VERSION) {
      throw new IOException(
          "%s has format version %d, but only %d is supported"
              .formatted(fileName, version, VERSION));
    }
    consumer.accept(ByteString.copyFrom(window.slice(start + HEADER_BYTES, length)));
    return true;
  }

  /** Two data directories that appended to one shared file would overwrite each other's entries. */
  private static void replaceWithCopy(Disk disk, String fileName, long sizeBytes)
      throws IOException {
    String copyName = fileName + FileNames.COPY_SUFFIX;
    disk.delete(copyName);
    try (DiskFile source = disk.open(fileName, Disk.OpenMode.EXISTING);
        DiskFile copy = disk.open(copyName, Disk.OpenMode.CREATE)) {
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(sizeBytes, MAX_TRANSFER_BYTES));
      for (long offset = 0; offset < sizeBytes; offset += buffer.capacity()) {
        source.read(buffer.clear(), offset);
        copy.write(buffer.flip(), offset);
      }
      disk.syncFiles(List.of(copy));
    }
    disk.rename(copyName, fileName);
  }

  private static void encodeEntry(ByteString entry, WireWriter writer) {
    int start = writer.getSize();
    writer.writeInt(0).writeInt(entry.size()).writeByte(VERSION).writeBytes(entry.toByteArray());
    writer.setInt(start, computeChecksum(writer.getArray(), start, entry.size()));
  }

  private static int drainWriter(WireWriter writer, DiskFile file, long fileOffset)
      throws IOException {
    int sizeBytes = writer.getSize();
    for (int offset = 0; offset < sizeBytes; offset += MAX_TRANSFER_BYTES) {
      file.write(wrapTransfer(writer.getArray(), offset, sizeBytes), fileOffset + offset);
    }
    writer.clear();
    return sizeBytes;
  }

  private static ByteBuffer wrapTransfer(byte[] array, int offset, int limit) {
    return ByteBuffer.wrap(array, offset, Math.min(MAX_TRANSFER_BYTES, limit - offset));
  }

  private static int computeChecksum(byte[] array, int entryOffset, int bodyBytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, entryOffset + Integer.BYTES, HEADER_BYTES - Integer.BYTES + bodyBytes);
    return (int) checksum.getValue();
  }
}
