package io.rangelog.storage.engine;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Messages;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.UnreadableFileException;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.proto.CatalogEntry;
import io.rangelog.storage.proto.FileExtent;
import io.rangelog.storage.proto.Manifest;
import io.rangelog.storage.proto.StateFile;
import io.rangelog.storage.stream.CompactStream;
import io.rangelog.storage.stream.StoredStream;
import io.rangelog.storage.stream.StreamTable;
import io.rangelog.storage.wal.RecoveredLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the state at start-up from the last checkpoint and the log. An intact directory needs no
 * free space and no checkpoint. A new or damaged one gets a checkpoint first, and is then read
 * again like an intact one.
 */
final class StartupReplay {
  /**
   * A state log that the checkpoint of a salvage creates, and that describes the damage. It exists
   * until a process has stored the damage in its {@link DiskGenerationHistory}.
   */
  static final String DAMAGE_LOG_NAME = "damage";

  private static final Logger LOGGER = LoggerFactory.getLogger(StartupReplay.class);

  private final StorageConfig config;
  private final Disk disk;
  private final StreamTable streams;
  private final DurableState state;
  private final LogReplay replay;
  private final List<String> existingNames;
  private final Map<String, RecoveredStateLog> stateLogsByName = new TreeMap<>();

  /** Descriptions of the damage whose extent is unknown. */
  private final List<String> problems = new ArrayList<>();

  private final List<String> damagedStateLogNames = new ArrayList<>();
  private final List<CompactStream> streamsWithLongerFiles = new ArrayList<>();
  private boolean hasExtendedStream;

  /** The recovered state, all of it durable. */
  record Result(
      Manifest manifest,
      Map<Long, BlockBoundary> firstGapsByStreamId,
      RecoveredLog log,
      StreamTable streams,
      DurableState state,
      Map<String, RecoveredStateLog> stateLogsByName) {}

  private StartupReplay(StorageConfig config, Disk disk, List<String> existingNames) {
    this.config = config;
    this.disk = disk;
    this.streams = new StreamTable(config, disk);
    this.state = new DurableState(streams.getFlusher());
    this.replay = new LogReplay(config, disk, streams, state);
    this.existingNames = existingNames;
    existingNames.forEach(name -> state.getFileNames().reserveNumber(FileNames.parseNumber(name)));
  }

  /** {@code existingNames} are the directory's files, sorted. */
  static Result recover(
      StorageConfig config, Disk disk, List<String> existingNames, RandomGenerator random)
      throws IOException {
    StartupReplay first = new StartupReplay(config, disk, existingNames);
    Result result = first.readState(Map.of());
    if (!first.hasDamage() && !first.hasExtendedStream) {
      first.deleteOrphanFiles();
      return result;
    }
    boolean salvaged = !first.problems.isEmpty();
    first.writeCheckpoint(
        salvaged
            ? first.salvageState(result.manifest().getDiskId(), random)
            : advanceManifest(result));
    // Only a read of the new checkpoint rescans the files of the streams that it marks as damaged.
    while (true) {
      StartupReplay next = new StartupReplay(config, disk, disk.listFiles());
      result = next.readState(first.replay.getFirstGapsByStreamId());
      if (next.hasDamage()) {
        throw new IOException("a new checkpoint cannot be read back: " + next.problems);
      }
      if (!next.hasExtendedStream) {
        next.deleteOrphanFiles();
        return result;
      }
      next.writeCheckpoint(advanceManifest(result));
    }
  }

  private boolean hasDamage() {
    return !problems.isEmpty() || !replay.listIncompleteStreams().isEmpty();
  }

  private Result readState(Map<Long, BlockBoundary> firstGapsByStreamId) throws IOException {
    Manifest manifest = readManifest();
    state.getFileNames().reserveNumber(manifest.getNextFileNumber() - 1);
    for (StateFile file : manifest.getStateFilesList()) {
      state.getStateFiles().replace(file.getName(), file.getExtent(), List.of());
    }
    readCatalog(manifest);
    loadStreams(state.getCatalog().listStreams());
    RecoveredLog log =
        RecoveredLog.scan(
            config,
            disk,
            existingNames,
            manifest.getLogSalt(),
            manifest.getGroupNumber(),
            manifest.getEpoch(),
            replay::verifyRecord);
    if (log.countLostGroups() > 0) {
      problems.add(log.countLostGroups() + " groups of the write-ahead log are damaged");
    }
    log.replay(replay::replayRecord, state.getStateFiles()::onWritesLost);
    rescanLongerFiles();
    readGapMarkers();
    state.getFlusher().checkPartialSectors();
    replay
        .listIncompleteStreams()
        .forEach(
            stream ->
                LOGGER.error("{} is missing, too short or damaged", stream.getDataFileName()));
    readStateLogs();
    Map<Long, BlockBoundary> gapsByStreamId = new TreeMap<>(replay.getFirstGapsByStreamId());
    gapsByStreamId.putAll(firstGapsByStreamId);
    return new Result(manifest, gapsByStreamId, log, streams, state, stateLogsByName);
  }

  private Manifest readManifest() throws IOException {
    EntryFile.Contents contents = EntryFile.read(disk, FileNames.MANIFEST, EntryFile.WHOLE_FILE);
    if (!contents.entries().isEmpty()) {
      return Messages.parse(Manifest.parser(), contents.entries().getFirst().toByteArray());
    }
    problems.add("the manifest is missing or damaged");
    return Manifest.getDefaultInstance();
  }

  private void readCatalog(Manifest manifest) throws IOException {
    if (problems.isEmpty()) {
      FileExtent extent = manifest.getCatalog();
      String name = FileNames.getCatalogName(extent.getFileNumber());
      state.getCatalog().setExtent(extent);
      if (!EntryFile.scanEntries(
          disk, name, extent.getSizeBytes(), state.getCatalog()::loadEntry)) {
        problems.add(name + " is damaged");
      }
      return;
    }
    // Without a manifest, any catalog still supplies stream metadata and saves scanning.
    for (String name : listNamesByNumber()) {
      if (FileNames.CATALOG.matcher(name).matches()) {
        EntryFile.scanEntries(disk, name, EntryFile.WHOLE_FILE, state.getCatalog()::loadEntry);
      }
    }
  }

  /** Checks the sizes before replay writes to the files, which would hide missing bytes. */
  private void loadStreams(List<CompactStream> catalogStreams) throws IOException {
    List<String> names =
        new ComputedList<>(
            catalogStreams.size(), index -> catalogStreams.get(index).getDataFileName());
    long[] fileSizes = disk.readFileSizes(names);
    for (int i = 0; i < fileSizes.length; i++) {
      CompactStream stream = catalogStreams.get(i);
      streams.addUnloadedStream(stream);
      state.getFileNames().reserveNumber(stream.getFileNumber());
      if (fileSizes[i] < stream.getSizeBytes()) {
        boolean fileExists = Collections.binarySearch(existingNames, names.get(i)) >= 0;
        replay.salvageTruncatedStream(stream.createCatalogEntry(), fileExists);
      } else if (stream.isDamaged() && fileSizes[i] > stream.getSizeBytes()) {
        streamsWithLongerFiles.add(stream);
      }
    }
  }

  /**
   * An earlier start has shortened these streams, and an operator may have put their files back.
   */
  private void rescanLongerFiles() throws IOException {
    for (CompactStream checkpointed : streamsWithLongerFiles) {
      StoredStream stream = streams.getStream(checkpointed.getStreamId());
      // Otherwise the log has deleted the stream, or explains the longer file.
      if (stream != null && stream.getSizeBytes() == checkpointed.getSizeBytes()) {
        rescanFile(stream);
      }
    }
  }

  private void rescanFile(StoredStream stream) throws IOException {
    try {
      StoredStream extended = streams.extendFromFile(stream);
      if (extended != null) {
        LOGGER.info(
            "{} has regained {} bytes",
            stream.getDataFileName(),
            extended.getSizeBytes() - stream.getSizeBytes());
        state.markChanged(extended);
        hasExtendedStream = true;
      }
    } catch (UnreadableFileException e) {
      LOGGER.warn("Ignoring the bytes after the end of a damaged stream: {}", e.getMessage());
    }
  }

  private void readGapMarkers() {
    for (String name : existingNames) {
      Matcher matcher = FileNames.STREAM_GAP.matcher(name);
      if (matcher.matches() && isStreamFile(name)) {
        long streamId = HexFormat.fromHexDigitsToLong(matcher.group(1));
        replay.addMarkedGap(Objects.requireNonNull(streams.getStream(streamId)));
      }
    }
  }

  private void readStateLogs() throws IOException {
    stateLogsByName.putAll(state.getStateFiles().readLogs(disk));
    stateLogsByName.forEach(
        (name, log) -> {
          if (!log.intact()) {
            damagedStateLogNames.add(name);
            problems.add("state log " + name + " is damaged");
          }
        });
  }

  /**
   * Marks all streams damaged, and returns the manifest of an empty log. The intact state logs stay
   * as a lower bound, because they may be the last copy of the metadata.
   *
   * @param diskId 0 if the manifest is unreadable
   */
  private Manifest salvageState(long diskId, RandomGenerator random) throws IOException {
    if (diskId != 0) {
      LOGGER.error("Continuing with the intact part of the data directory, because {}", problems);
    } else if (existingNames.contains(FileNames.MANIFEST) || !listNamesByNumber().isEmpty()) {
      LOGGER.error("Taking a new disk ID and dropping all state logs, because {}", problems);
    }
    for (String name : damagedStateLogNames) {
      List<ByteString> intactEntries = new ArrayList<>();
      Objects.requireNonNull(stateLogsByName.get(name)).scanEntries(intactEntries::add);
      state.getStateFiles().salvageEntries(name, intactEntries);
    }
    if (diskId != 0) {
      state
          .getStateFiles()
          .replace(
              DAMAGE_LOG_NAME,
              FileExtent.getDefaultInstance(),
              List.of(ByteString.copyFromUtf8(problems.toString())));
    }
    state.getFlusher().flushNow();
    // Their deletion is still queued, and would otherwise remove a file after its adoption.
    for (StoredStream stream : state.getDeletedStreams()) {
      disk.delete(stream.getDataFileName());
    }
    for (String name : listNamesByNumber()) {
      Matcher matcher = FileNames.STREAM_DATA.matcher(name);
      if (matcher.matches()) {
        adoptDataFile(HexFormat.fromHexDigitsToLong(matcher.group(1)), FileNames.parseNumber(name));
      }
    }
    for (long streamId : streams.listStreamIds()) {
      StoredStream stream = Objects.requireNonNull(streams.getStream(streamId));
      state.markChanged(streams.salvageStream(stream.createCatalogEntry()));
    }
    state.getCatalog().setExtent(FileExtent.getDefaultInstance());
    return Manifest.newBuilder()
        .setDiskId(diskId != 0 ? diskId : random.nextLong(1, Long.MAX_VALUE))
        .setLogSalt(random.nextLong(1, Long.MAX_VALUE))
        .build();
  }

  private void adoptDataFile(long streamId, long fileNumber) {
    StoredStream known = streams.getStream(streamId);
    if (known == null || known.getFileNumber() < fileNumber) {
      streams.putStream(
          CatalogEntry.newBuilder().setStreamId(streamId).setFileNumber(fileNumber).build());
    }
  }

  private static Manifest advanceManifest(Result result) {
    return result.manifest().toBuilder()
        .setGroupNumber(result.log().getLastGroupNumber())
        .setEpoch(result.log().getNextEpoch())
        .build();
  }

  private void writeCheckpoint(Manifest header) throws IOException {
    state.getFlusher().flushNow();
    state.takeCheckpoint(header).write(disk, state.getCatalog(), state.getFileNames(), () -> true);
  }

  /** Deletes what interrupted checkpoints, replacements and deletions have left. */
  private void deleteOrphanFiles() throws IOException {
    Set<String> usedNames = new HashSet<>();
    usedNames.add(FileNames.getCatalogName(state.getCatalog().getExtent().getFileNumber()));
    for (StateFile file : state.getStateFiles().listFiles()) {
      usedNames.add(FileNames.getStateFileName(file.getName(), file.getExtent().getFileNumber()));
    }
    for (String name : existingNames) {
      if (!usedNames.contains(name) && !isStreamFile(name) && FileNames.parseNumber(name) > 0) {
        disk.delete(name);
      }
    }
  }

  private boolean isStreamFile(String name) {
    Matcher matcher = FileNames.STREAM_FILE.matcher(name);
    return matcher.matches()
        && streams.getFileNumber(HexFormat.fromHexDigitsToLong(matcher.group(1)))
            == Long.parseLong(matcher.group(2));
  }

  private List<String> listNamesByNumber() throws IOException {
    return disk.listFiles().stream()
        .filter(name -> FileNames.parseNumber(name) > 0)
        .sorted(Comparator.comparingLong(FileNames::parseNumber))
        .toList();
  }
}
