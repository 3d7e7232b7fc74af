package io.rangelog.broker.coordinator.archive;

import io.rangelog.archive.proto.ArchiveManifest;
import io.rangelog.archive.proto.RowGroupEntry;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.protocol.Messages;

/**
 * What a rebuild takes from a manifest.
 *
 * @param copy the stream as its uploader described it; empty for a restored tail
 * @param sizeBytes of the row groups with records, including the markers between those
 */
record ManifestSummary(CopyList.Copy copy, long sizeBytes) {
  static ManifestSummary fromManifest(ArchiveManifest manifest) {
    return new ManifestSummary(
        Messages.parse(CopyList.Copy.parser(), manifest.getStreamMetadata().toByteArray()),
        manifest.getRowGroupsList().stream().mapToLong(ManifestSummary::getSizeBytes).sum());
  }

  private static long getSizeBytes(RowGroupEntry entry) {
    return entry.getRecordCount() > 0
        ? entry.getBlockBytes()
        : entry.getRawBlocks().getUncompressedBytes();
  }
}
