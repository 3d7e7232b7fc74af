package io.rangelog.storage.wal;

import io.rangelog.runtime.Disk;
import io.rangelog.runtime.UnreadableFileException;
import io.rangelog.storage.ErrorCorrection;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The unreadable sectors of the log's segments. Most bytes of a segment are unused or checkpointed,
 * so recovery may ignore them once it has proved that they hide no group.
 */
final class LogReadErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogReadErrors.class);
  private static final Comparator<FrameHeader> WRITE_ORDER =
      Comparator.comparingLong(FrameHeader::groupNumber)
          .thenComparingInt(FrameHeader::epoch)
          .thenComparingInt(FrameHeader::frameIndex);

  private final int sectorBytes;
  private final Map<String, NavigableMap<Long, UnreadableFileException>> failuresBySegment =
      new TreeMap<>();
  private @Nullable FrameHeader lastHeader;
  private String lastSegmentName = "";
  private int lastOffset;

  LogReadErrors(Disk disk) {
    this.sectorBytes = disk.getAlignmentBytes();
  }

  void addFailure(UnreadableFileException failure) {
    failuresBySegment
        .computeIfAbsent(failure.getFileName(), _ -> new TreeMap<>())
        .put(failure.getOffsetBytes(), failure);
  }

  /** Receives every valid header, also those of checkpointed groups. */
  void addHeader(FrameHeader header, String segmentName, int offset) {
    if (lastHeader == null || WRITE_ORDER.compare(header, lastHeader) > 0) {
      lastHeader = header;
      lastSegmentName = segmentName;
      lastOffset = offset;
    }
  }

  /**
   * Throws unless no group is lost, and none can follow {@code lastGroupNumber}. Its successor
   * would begin right after its last frame, or at the start of a segment.
   */
  void requireCompleteLog(long lastGroupNumber, long lostGroupCount, int maxEpoch)
      throws UnreadableFileException {
    FrameHeader header = lastHeader;
    boolean isComplete =
        lostGroupCount == 0
            && header != null
            && header.last()
            && header.epoch() == maxEpoch
            && header.groupNumber() == lastGroupNumber;
    int dataBytes = header == null ? 0 : FrameHeader.SIZE_BYTES + header.payloadBytes();
    int frameBytes = dataBytes + ErrorCorrection.countCheckBytes(dataBytes);
    int nextOffset = lastOffset + Math.ceilDiv(frameBytes, sectorBytes) * sectorBytes;
    for (var segment : failuresBySegment.entrySet()) {
      for (var failure : segment.getValue().entrySet()) {
        long offset = failure.getKey();
        if (!isComplete
            || offset == 0
            || (segment.getKey().equals(lastSegmentName) && offset == nextOffset)) {
          throw failure.getValue();
        }
      }
      LOGGER.warn(
          "Ignoring the unreadable sectors at offsets {} of {}, which hold no needed group",
          segment.getValue().keySet(),
          segment.getKey());
    }
  }
}
