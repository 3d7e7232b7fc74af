package io.rangelog.storage;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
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
    if (sizeBytes == 0) {
      return new Contents(List.of(), true);
    }
    byte[] bytes;
    try (DiskFile file = disk.open(fileName, Disk.OpenMode.EXISTING)) {
      long fileBytes = file.getSizeBytes();
      long readBytes = sizeBytes == WHOLE_FILE ? fileBytes : Math.clamp(sizeBytes, 0, fileBytes);
      bytes = new byte[Math.toIntExact(readBytes)];
      for (int offset = 0; offset < bytes.length; offset += MAX_TRANSFER_BYTES) {
        file.read(wrapTransfer(bytes, offset, bytes.length), offset);
      }
    } catch (NoSuchFileException e) {
      return new Contents(List.of(), false);
    }
    List<ByteString> entries = new ArrayList<>();
    boolean intact = sizeBytes == WHOLE_FILE || sizeBytes == bytes.length;
    WireReader reader = new WireReader(bytes);
    while (reader.getRemaining() >= HEADER_BYTES) {
      int start = reader.getOffset();
      int checksum = reader.readInt();
      int length = reader.readInt();
      byte version = reader.readByte();
      if (length < 0 || length > reader.getRemaining()) {
        return new Contents(entries, false);
      }
      int bodyOffset = reader.skip(length);
      if (checksum != computeChecksum(bytes, start, length)) {
        // The size is probably intact, so later entries may still be salvaged.
        intact = false;
      } else if (version != VERSION) {
        throw new IOException(
            fileName
                + " has format version "
                + version
                + ", but only "
                + VERSION
                + " is supported");
      } else {
        entries.add(ByteString.copyFrom(bytes, bodyOffset, length));
      }
    }
    return new Contents(entries, intact && !reader.hasRemaining());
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
