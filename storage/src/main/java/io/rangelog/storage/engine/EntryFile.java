package io.rangelog.storage.engine;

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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and writes the manifest, the catalog and state files: entries of {@link EntryCodec}. */
final class EntryFile {
  /** As a size, reads the file to its end. */
  static final long WHOLE_FILE = -1;

  private static final Logger LOGGER = LoggerFactory.getLogger(EntryFile.class);

  /** Bounds the native buffer that the JDK allocates for a read or write of heap memory. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** The intact entries that could be found, and whether those are all. */
  record Contents(List<ByteString> entries, boolean intact) {}

  /** Entries to write at {@code offset} of a file. Writing them again has the same result. */
  record Append(String fileName, long offset, List<ByteString> entries) {
    long getEndOffset() {
      return offset
          + entries.stream().mapToLong(entry -> EntryCodec.countEntryBytes(entry.size())).sum();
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
          writer.writeBytes(EntryCodec.encodeEntry(entry, writtenOffset + writer.getSize()));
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
   * Reads the first {@code sizeBytes} of a file, and writes corrected entries back.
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
      // Only here can an entry start whose header has no check bytes.
      long previousEndOffset = 0;
      while (endOffset - offset >= EntryCodec.HEADER_BYTES) {
        window = fillWindow(window, EntryCodec.CHECKED_HEADER_BYTES, file, offset, endOffset);
        ByteBuffer header = EntryCodec.copyHeader(window);
        boolean headerVerified = EntryCodec.correctHeader(header, offset);
        long entryBytes = EntryCodec.readEntryBytes(header);
        EntryCodec.DecodedEntry decoded = null;
        // After a damaged header, the next one is searched byte by byte.
        int consumedBytes = 1;
        if ((headerVerified || offset == previousEndOffset)
            && entryBytes <= Math.min(endOffset - offset, Integer.MAX_VALUE)) {
          window = fillWindow(window, (int) entryBytes, file, offset, endOffset);
          ByteBuffer entry = window.slice(window.position(), (int) entryBytes);
          decoded = EntryCodec.decodeEntry(entry.order(ByteOrder.LITTLE_ENDIAN), fileName, offset);
          previousEndOffset = offset + entryBytes;
          consumedBytes = headerVerified || decoded != null ? (int) entryBytes : 1;
        }
        if (decoded != null) {
          consumer.accept(decoded.body());
        }
        if (decoded != null && decoded.corrected()) {
          LOGGER.warn("Corrected flipped bits in the entry at offset {} of {}", offset, fileName);
          // Intact bytes keep their values, so this harms neither a hard link nor a torn write.
          drainWriter(
              new WireWriter().writeBytes(EntryCodec.encodeEntry(decoded.body(), offset)),
              file,
              offset);
          disk.syncFiles(List.of(file));
        }
        intact &= decoded != null;
        offset += consumedBytes;
        window.position(window.position() + consumedBytes);
      }
      return intact && offset == endOffset;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /**
   * Returns {@code minBytes} or more, if the file has them, from {@code offset}, where {@code
   * window} is.
   */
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
}
