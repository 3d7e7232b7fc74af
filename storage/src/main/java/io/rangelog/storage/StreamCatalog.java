package io.rangelog.storage;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Messages;
import io.rangelog.storage.proto.CatalogEntry;
import io.rangelog.storage.proto.FileExtent;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The streams as of the last checkpoint. Its file is a log of changes, so a checkpoint costs the
 * streams that changed, and a restart reads no data file. One thread uses it at a time.
 */
final class StreamCatalog {
  /** The file is rewritten when it has this many entries more than twice the live ones. */
  private static final int SLACK_ENTRY_COUNT = 64;

  private final FileNames fileNames;
  private final Map<Long, CatalogEntry> entries = new TreeMap<>();
  private FileExtent extent = FileExtent.getDefaultInstance();
  private long fileEntryCount;

  StreamCatalog(FileNames fileNames) {
    this.fileNames = fileNames;
  }

  FileExtent getExtent() {
    return extent;
  }

  Collection<CatalogEntry> getEntries() {
    return entries.values();
  }

  @Nullable CatalogEntry getEntry(long streamId) {
    return entries.get(streamId);
  }

  /** Applies the entries of a file. With an empty {@code fileExtent}, changes go to a new file. */
  void load(List<ByteString> fileEntries, FileExtent fileExtent) {
    fileEntries.forEach(entry -> apply(Messages.parse(CatalogEntry.parser(), entry.toByteArray())));
    extent = fileExtent;
  }

  /** Applies {@code changes}, and returns the write that makes the file match the new extent. */
  EntryFile.Append applyChanges(Collection<CatalogEntry> changes) {
    changes.forEach(this::apply);
    if (extent.getSizeBytes() == 0 || fileEntryCount > 2L * entries.size() + SLACK_ENTRY_COUNT) {
      extent = FileExtent.newBuilder().setFileNumber(fileNames.allocateNumber()).build();
      fileEntryCount = entries.size();
      changes = entries.values();
    }
    EntryFile.Append append =
        new EntryFile.Append(
            FileNames.getCatalogName(extent.getFileNumber()),
            extent.getSizeBytes(),
            changes.stream().map(CatalogEntry::toByteString).toList());
    extent = extent.toBuilder().setSizeBytes(append.getEndOffset()).build();
    return append;
  }

  private void apply(CatalogEntry entry) {
    fileEntryCount++;
    if (entry.getDeleted()) {
      entries.remove(entry.getStreamId());
    } else {
      entries.put(entry.getStreamId(), entry);
    }
  }
}
