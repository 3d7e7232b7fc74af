package io.rangelog.storage.engine;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Messages;
import io.rangelog.storage.proto.CatalogEntry;
import io.rangelog.storage.proto.FileExtent;
import io.rangelog.storage.stream.CompactStream;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The streams as of the last checkpoint. Its file is a log of changes, so a checkpoint costs the
 * streams that changed, and a restart reads no data file. One thread uses it at a time.
 */
final class StreamCatalog {
  /** The file is rewritten when it has this many entries more than twice the live ones. */
  private static final int SLACK_ENTRY_COUNT = 64;

  /** A full table starts again, which costs memory for some duplicates and nothing else. */
  private static final int MAX_SHARED_PREFIX_COUNT = 1 << 14;

  private final FileNames fileNames;
  private final Long2ObjectHashMap<CompactStream> entries = new Long2ObjectHashMap<>();
  private final Map<ByteString, ByteString> sharedPrefixes = new HashMap<>();
  private FileExtent extent = FileExtent.getDefaultInstance();
  private long fileEntryCount;

  StreamCatalog(FileNames fileNames) {
    this.fileNames = fileNames;
  }

  FileExtent getExtent() {
    return extent;
  }

  List<CompactStream> listStreams() {
    // Inserting them in hash order into another such map would take quadratic time.
    return entries.keySet().stream()
        .mapToLong(Long::longValue)
        .sorted()
        .mapToObj(entries::get)
        .toList();
  }

  @Nullable CompactStream findStream(long streamId) {
    return entries.get(streamId);
  }

  @Nullable CatalogEntry getEntry(long streamId) {
    CompactStream stream = findStream(streamId);
    return stream == null ? null : stream.createCatalogEntry();
  }

  void loadEntry(ByteString fileEntry) {
    apply(Messages.parse(CatalogEntry.parser(), fileEntry.toByteArray()));
  }

  /** With an empty {@code fileExtent}, changes go to a new file. */
  void setExtent(FileExtent fileExtent) {
    extent = fileExtent;
  }

  /** Applies {@code changes}, and returns the write that makes the file match the new extent. */
  EntryFile.Append applyChanges(Collection<CatalogEntry> changes) {
    changes.forEach(this::apply);
    List<ByteString> fileEntries = changes.stream().map(CatalogEntry::toByteString).toList();
    if (extent.getSizeBytes() == 0 || fileEntryCount > 2L * entries.size() + SLACK_ENTRY_COUNT) {
      extent = FileExtent.newBuilder().setFileNumber(fileNames.allocateNumber()).build();
      fileEntryCount = entries.size();
      List<CompactStream> streams = listStreams();
      fileEntries =
          new ComputedList<>(
              streams.size(), index -> streams.get(index).createCatalogEntry().toByteString());
    }
    EntryFile.Append append =
        new EntryFile.Append(
            FileNames.getCatalogName(extent.getFileNumber()), extent.getSizeBytes(), fileEntries);
    extent = extent.toBuilder().setSizeBytes(append.getEndOffset()).build();
    return append;
  }

  private void apply(CatalogEntry entry) {
    fileEntryCount++;
    if (entry.getDeleted()) {
      entries.remove(entry.getStreamId());
    } else {
      entries.put(entry.getStreamId(), new CompactStream(entry, this::internPrefix));
    }
  }

  private ByteString internPrefix(ByteString prefix) {
    if (sharedPrefixes.size() == MAX_SHARED_PREFIX_COUNT) {
      sharedPrefixes.clear();
    }
    return sharedPrefixes.computeIfAbsent(prefix, Function.identity());
  }
}
