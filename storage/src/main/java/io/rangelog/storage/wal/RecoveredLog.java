package io.rangelog.storage.wal;

import io.rangelog.protocol.WireReader;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.storage.Sectors;
import io.rangelog.storage.StorageConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The groups after a checkpoint, found by a scan of all segments at start-up. */
public final class RecoveredLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveredLog.class);
  private static final Pattern SEGMENT_NAME =
      Pattern.compile(LogSegments.NAME_PREFIX + "\\d{1,18}");

  private final Disk disk;
  private final long salt;
  private final ByteBuffer readBuffer;
  private final LogReadErrors readErrors;
  private final List<String> segmentNames = new ArrayList<>();
  private final List<List<Frame>> groups = new ArrayList<>();
  private final Map<String, Long> lastGroupBySegment = new TreeMap<>();
  private final Map<Integer, Long> provenGroupByEpoch = new TreeMap<>();
  private final long checkpointGroupNumber;
  private long lastGroupNumber;
  private long intactGroupCount;
  private long provenGroupNumber;
  private int maxEpoch;
  private String loadedName = "";
  private ByteBuffer loadedSegment = ByteBuffer.allocate(0);

  /** Receives the records of the log, in order. The body's array is not reused. */
  public interface RecordHandler {
    void handleRecord(byte type, ByteBuffer body) throws IOException;
  }

  /** Checks what a record's group wrote outside the log. */
  public interface RecordVerifier {
    /** Returns false if that write is torn, and otherwise makes it durable. */
    boolean verifyRecord(byte type, ByteBuffer body) throws IOException;
  }

  private record RecoveredRecord(byte type, ByteBuffer body) {}

  private record Frame(FrameHeader header, String segmentName, int offset) {}

  private RecoveredLog(StorageConfig config, Disk disk, long salt, long checkpointGroupNumber) {
    this.checkpointGroupNumber = checkpointGroupNumber;
    this.disk = disk;
    this.salt = salt;
    this.readErrors = new LogReadErrors(disk);
    this.readBuffer = disk.allocateBuffer(config.writeBufferBytes());
  }

  /**
   * Finds the intact groups after {@code checkpointGroupNumber}, and makes them durable.
   *
   * @param salt 0 if it is lost. No frame can then be told from a record value that imitates one.
   * @param verifier receives the records of the groups that no later frame calls durable
   */
  public static RecoveredLog scan(
      StorageConfig config,
      Disk disk,
      List<String> existingNames,
      long salt,
      long checkpointGroupNumber,
      int checkpointEpoch,
      RecordVerifier verifier)
      throws IOException {
    RecoveredLog log = new RecoveredLog(config, disk, salt, checkpointGroupNumber);
    log.lastGroupNumber = checkpointGroupNumber;
    log.maxEpoch = checkpointEpoch;
    Map<Long, NavigableMap<Integer, List<Frame>>> framesByGroupAndEpoch = new TreeMap<>();
    for (String name : existingNames) {
      if (name.startsWith(LogSegments.NAME_PREFIX) && SEGMENT_NAME.matcher(name).matches()) {
        log.segmentNames.add(name);
        if (salt != 0) {
          log.scanSegment(name, framesByGroupAndEpoch);
        }
      }
    }
    log.selectGroups(framesByGroupAndEpoch, checkpointEpoch, verifier);
    log.readErrors.requireCompleteLog(log.lastGroupNumber, log.countLostGroups(), log.maxEpoch);
    log.syncLiveSegments();
    return log;
  }

  public long getLastGroupNumber() {
    return lastGroupNumber;
  }

  /**
   * Returns how many groups are not intact although a later frame proves that they were durable.
   */
  public long countLostGroups() {
    return Math.max(provenGroupNumber, lastGroupNumber) - checkpointGroupNumber - intactGroupCount;
  }

  /** Returns the epoch with which this process writes. */
  public int getNextEpoch() {
    return maxEpoch + 1;
  }

  /**
   * Passes on the records of the intact groups. Only the first call finds any.
   *
   * @param onGap runs before each group whose predecessor is lost
   */
  public void replay(RecordHandler handler, Runnable onGap) throws IOException {
    long previousNumber = checkpointGroupNumber;
    for (List<Frame> frames : groups) {
      long number = frames.getFirst().header().groupNumber();
      if (number != previousNumber + 1) {
        onGap.run();
      }
      previousNumber = number;
      for (RecoveredRecord record : readRecords(frames)) {
        handler.handleRecord(record.type(), record.body());
      }
    }
    groups.clear();
  }

  long getSalt() {
    return salt;
  }

  List<String> getSegmentNames() {
    return segmentNames;
  }

  Map<String, Long> getLastGroupBySegment() {
    return lastGroupBySegment;
  }

  /** Examines every sector, so that a damaged frame does not hide the frames after it. */
  private void scanSegment(
      String name, Map<Long, NavigableMap<Integer, List<Frame>>> framesByGroupAndEpoch)
      throws IOException {
    ByteBuffer segment = loadSegment(name);
    for (int offset = 0; offset < segment.limit(); offset += disk.getAlignmentBytes()) {
      FrameHeader header = FrameHeader.read(segment, offset, salt);
      FrameContents contents =
          header == null || header.groupNumber() > checkpointGroupNumber
              ? FrameContents.read(segment, offset, salt)
              : null;
      header = contents != null ? contents.header() : header;
      if (header == null) {
        continue;
      }
      readErrors.addHeader(header, name, offset);
      maxEpoch = Math.max(maxEpoch, header.epoch());
      provenGroupNumber = Math.max(provenGroupNumber, header.durableGroupNumber());
      provenGroupByEpoch.merge(header.epoch(), header.durableGroupNumber(), Math::max);
      if (header.groupNumber() > checkpointGroupNumber && contents != null) {
        if (contents.corrected()) {
          LOGGER.warn("Corrected flipped bits in the frame at offset {} of {}", offset, name);
        }
        framesByGroupAndEpoch
            .computeIfAbsent(header.groupNumber(), number -> new TreeMap<>())
            .computeIfAbsent(header.epoch(), epoch -> new ArrayList<>())
            .add(new Frame(header, name, offset));
      }
    }
  }

  private void selectGroups(
      Map<Long, NavigableMap<Integer, List<Frame>>> framesByGroupAndEpoch,
      int minEpoch,
      RecordVerifier verifier)
      throws IOException {
    for (NavigableMap<Integer, List<Frame>> framesByEpoch : framesByGroupAndEpoch.values()) {
      // A process writes a group number again only if it found the earlier attempt invalid.
      List<Frame> frames = framesByEpoch.lastEntry().getValue();
      frames.sort(Comparator.comparingInt(frame -> frame.header().frameIndex()));
      FrameHeader lastHeader = frames.getLast().header();
      if (!isPredecessorDurable(lastHeader)
          || lastHeader.epoch() < minEpoch
          || !lastHeader.last()
          || lastHeader.frameIndex() != frames.size() - 1) {
        continue;
      }
      if (lastHeader.groupNumber() > provenGroupNumber && !verifyGroup(frames, verifier)) {
        // An unreadable frame could prove that this group was durable.
        readErrors.requireCompleteLog(lastGroupNumber, countLostGroups(), maxEpoch);
        eraseFrame(frames.getFirst());
        return;
      }
      minEpoch = lastHeader.epoch();
      lastGroupNumber = lastHeader.groupNumber();
      intactGroupCount++;
      groups.add(frames);
      frames.forEach(frame -> lastGroupBySegment.put(frame.segmentName(), lastGroupNumber));
    }
  }

  /**
   * An intact group behind a torn one was never part of the log. A later process has reused its
   * number, so only a frame of the same epoch can vouch for a predecessor that is missing.
   */
  private boolean isPredecessorDurable(FrameHeader header) {
    return header.groupNumber() - 1
        <= Math.max(lastGroupNumber, provenGroupByEpoch.getOrDefault(header.epoch(), 0L));
  }

  private boolean verifyGroup(List<Frame> frames, RecordVerifier verifier) throws IOException {
    for (RecoveredRecord record : readRecords(frames)) {
      if (!verifier.verifyRecord(record.type(), record.body())) {
        return false;
      }
    }
    return true;
  }

  /** Later changes to other files could otherwise make a rejected group pass after a restart. */
  private void eraseFrame(Frame frame) throws IOException {
    try (DiskFile file = disk.open(frame.segmentName(), Disk.OpenMode.CREATE_DIRECT)) {
      file.write(disk.allocateBuffer(disk.getAlignmentBytes()), frame.offset());
      disk.syncFiles(List.of(file));
    }
  }

  private List<RecoveredRecord> readRecords(List<Frame> frames) throws IOException {
    ByteBuffer payload =
        ByteBuffer.allocate(frames.stream().mapToInt(frame -> frame.header().payloadBytes()).sum());
    for (Frame frame : frames) {
      FrameContents contents =
          FrameContents.read(loadSegment(frame.segmentName()), frame.offset(), salt);
      if (contents == null) {
        throw new IOException(frame.segmentName() + " changed at offset " + frame.offset());
      }
      payload.put(contents.payload());
    }
    List<RecoveredRecord> records = new ArrayList<>();
    WireReader reader = new WireReader(payload.array());
    while (reader.hasRemaining()) {
      int length = reader.readInt();
      byte type = reader.readByte();
      records.add(new RecoveredRecord(type, payload.slice(reader.skip(length), length)));
    }
    return records;
  }

  /** After a process crash, intact groups and file names may exist only in the page cache. */
  private void syncLiveSegments() throws IOException {
    List<DiskFile> files = new ArrayList<>();
    try {
      for (String name : lastGroupBySegment.keySet()) {
        files.add(disk.open(name, Disk.OpenMode.EXISTING));
      }
      disk.syncFiles(files);
    } finally {
      for (DiskFile file : files) {
        file.close();
      }
    }
    disk.syncDirectory();
  }

  /** Reads past the page cache, which after a failed fsync may hold what the device lacks. */
  private ByteBuffer loadSegment(String name) throws IOException {
    if (!name.equals(loadedName)) {
      try (DiskFile file = disk.open(name, Disk.OpenMode.CREATE_DIRECT)) {
        int sizeBytes = Math.toIntExact(file.getSizeBytes());
        if (loadedSegment.capacity() < sizeBytes) {
          loadedSegment = ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
        }
        loadedSegment.clear();
        for (int offset = 0; offset < sizeBytes; offset += readBuffer.capacity()) {
          Sectors.readOrZero(disk, file, readBuffer.clear(), offset, readErrors::addFailure);
          loadedSegment.put(readBuffer.flip());
        }
      }
      loadedSegment.flip();
      loadedName = name;
    }
    return loadedSegment;
  }
}
