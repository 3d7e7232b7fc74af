package io.rangelog.storage.wal;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.storage.ErrorCorrection;
import io.rangelog.storage.StorageConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** Encodes groups into frames and writes them to segments. One thread uses it at a time. */
final class LogWriter {
  private final StorageConfig config;
  private final Disk disk;
  private final LogSegments segments;
  private final long salt;
  private final int epoch;
  private final ByteBuffer buffer;
  private final byte[] padding;
  private String segmentName = "";
  private int segmentOffset;

  // Progress within the current group, kept so that a write can resume after a full disk.
  private List<LogRecord> records = List.of();
  private long groupNumber;
  private long durableGroupNumber;
  private int frameIndex;
  private int recordIndex;
  private int encodedRecordBytes;
  private int unwrittenFrameBytes;

  /**
   * The files that one thread has written and must sync. Each thread opens its own descriptors,
   * because Linux reports a write-back error once per descriptor.
   */
  final class WrittenFiles {
    private final List<DiskFile> files = new ArrayList<>();
    private String lastName = "";
    private boolean lastWritten;
    private boolean directoryChanged;

    void sync() throws IOException {
      disk.syncFiles(files);
      if (directoryChanged) {
        disk.syncDirectory();
        directoryChanged = false;
      }
      while (files.size() > 1) {
        files.removeFirst().close();
      }
      lastWritten = false;
    }

    /** Adds a file that is not a segment. The current segment stays last, and so stays open. */
    void addFile(DiskFile file) {
      files.addFirst(file);
    }

    private DiskFile getFile(String name) throws IOException {
      if (!name.equals(lastName)) {
        if (!lastWritten && !lastName.isEmpty()) {
          files.removeLast().close();
          lastName = "";
        }
        files.add(disk.open(name, Disk.OpenMode.CREATE_DIRECT));
        lastName = name;
      }
      lastWritten = true;
      return files.getLast();
    }
  }

  LogWriter(StorageConfig config, Disk disk, LogSegments segments, long salt, int epoch) {
    this.config = config;
    this.disk = disk;
    this.segments = segments;
    this.salt = salt;
    this.epoch = epoch;
    this.buffer = disk.allocateBuffer(config.writeBufferBytes()).order(ByteOrder.LITTLE_ENDIAN);
    this.padding = new byte[disk.getAlignmentBytes()];
    // A new process starts a new segment, so it never writes next to a torn tail.
    this.segmentOffset = config.logSegmentBytes();
  }

  void startGroup(long newGroupNumber, long newDurableGroupNumber, List<LogRecord> newRecords) {
    groupNumber = newGroupNumber;
    durableGroupNumber = newDurableGroupNumber;
    records = newRecords;
    frameIndex = 0;
    recordIndex = 0;
  }

  /** Returns whether the group that was started last is not completely written. */
  boolean hasUnwrittenFrames() {
    return recordIndex < records.size() || unwrittenFrameBytes > 0;
  }

  void writeFrames(WrittenFiles files) throws IOException {
    while (hasUnwrittenFrames()) {
      if (unwrittenFrameBytes == 0) {
        // A copy of the data directory that shares the segment would replay this group.
        if (segmentOffset == config.logSegmentBytes()
            || segments.isExpired(segmentName)
            || disk.isShared(segmentName)) {
          LogSegments.Segment segment = segments.rotateSegment(groupNumber);
          while (disk.isShared(segment.name())) {
            segment = segments.replaceCurrentSegment(groupNumber);
          }
          segmentName = segment.name();
          segmentOffset = 0;
          files.directoryChanged |= segment.created();
        }
        encodeFrame(Math.min(buffer.capacity(), config.logSegmentBytes() - segmentOffset));
      }
      files.getFile(segmentName).write(buffer.clear().limit(unwrittenFrameBytes), segmentOffset);
      segmentOffset += unwrittenFrameBytes;
      unwrittenFrameBytes = 0;
    }
    records = List.of();
  }

  private void encodeFrame(int maxFrameBytes) {
    buffer
        .clear()
        .limit(ErrorCorrection.countDataBytes(maxFrameBytes))
        .position(FrameHeader.SIZE_BYTES);
    while (recordIndex < records.size()
        && buffer.remaining() >= records.get(recordIndex).getHeaderBytes()) {
      encodeRecordPart(records.get(recordIndex));
    }
    int payloadBytes = buffer.position() - FrameHeader.SIZE_BYTES;
    FrameHeader header =
        new FrameHeader(
            groupNumber,
            durableGroupNumber,
            epoch,
            frameIndex++,
            recordIndex == records.size(),
            payloadBytes,
            FrameHeader.computeChecksum(buffer, FrameHeader.SIZE_BYTES, payloadBytes));
    header.write(buffer, salt);
    ErrorCorrection.putCheckBytes(buffer.limit(maxFrameBytes), buffer.slice(0, buffer.position()));
    unwrittenFrameBytes = Math.ceilDiv(buffer.position(), padding.length) * padding.length;
    buffer.put(padding, 0, unwrittenFrameBytes - buffer.position());
  }

  private void encodeRecordPart(LogRecord record) {
    ByteBuffer body = record.body();
    if (encodedRecordBytes == 0) {
      ByteBuffer prefix = record.prefix();
      buffer.putInt(prefix.limit() + body.remaining()).put(record.type());
      buffer.put(prefix.array(), prefix.arrayOffset(), prefix.limit());
      encodedRecordBytes = record.getHeaderBytes();
    }
    int length = Math.min(buffer.remaining(), record.getSizeBytes() - encodedRecordBytes);
    int bodyOffset = body.position() + encodedRecordBytes - record.getHeaderBytes();
    buffer.put(buffer.position(), body, bodyOffset, length).position(buffer.position() + length);
    encodedRecordBytes += length;
    if (encodedRecordBytes == record.getSizeBytes()) {
      encodedRecordBytes = 0;
      recordIndex++;
    }
  }
}
