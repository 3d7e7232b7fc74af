package io.rangelog.archive;

import io.rangelog.archive.proto.ArchiveManifest;
import io.rangelog.archive.proto.ArchiveManifestOrBuilder;
import io.rangelog.archive.proto.KeyFilterEntry;
import io.rangelog.archive.proto.RowGroupEntry;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.Locale;

/** Encodes and checks manifests. */
final class Manifests {
  static final int FORMAT_VERSION = 1;

  private Manifests() {}

  static byte[] encodeManifest(ArchiveManifest manifest) {
    byte[] body = manifest.toByteArray();
    return new WireWriter()
        .writeInt(FormatChecks.computeChecksum(body, 0, body.length))
        .writeBytes(body)
        .toByteArray();
  }

  static ArchiveManifest decodeManifest(String key, byte[] bytes) {
    int bodyBytes = bytes.length - Integer.BYTES;
    FormatChecks.checkFormat(
        bodyBytes > 0
            && new WireReader(bytes).readInt()
                == FormatChecks.computeChecksum(bytes, Integer.BYTES, bodyBytes),
        "manifest " + key + " has a checksum mismatch");
    ArchiveManifest manifest =
        Messages.parse(ArchiveManifest.parser(), bytes, Integer.BYTES, bodyBytes);
    FormatChecks.checkFormat(
        manifest.getFormatVersion() == FORMAT_VERSION,
        "manifest %s has format version %d, expected %d"
            .formatted(key, manifest.getFormatVersion(), FORMAT_VERSION));
    FormatChecks.checkFormat(
        manifest.getKey().equals(key), "object " + key + " is the manifest " + manifest.getKey());
    checkStructure(manifest);
    return manifest;
  }

  static String getObjectKey(ArchiveManifestOrBuilder manifest, int objectIndex) {
    return manifest.getObjectPrefix() + String.format(Locale.ROOT, "%05d.parquet", objectIndex);
  }

  /** Returns whether the stream's blocks are in the objects of a backup, which have no indexes. */
  static boolean isInBackup(ArchiveManifest manifest) {
    return manifest.getObjectsCount() > 0 && !manifest.getObjects(0).getBackupKey().isEmpty();
  }

  private static void checkStructure(ArchiveManifest manifest) {
    long position = 0;
    for (RowGroupEntry entry : manifest.getRowGroupsList()) {
      FormatChecks.checkFormat(
          entry.getAfterPosition() == position && entry.getLastPosition() > position,
          "the row groups of a manifest are not consecutive");
      FormatChecks.checkSize(entry.getBlockBytes(), "row group");
      FormatChecks.checkFormat(
          entry.hasRawBlocks() == isInBackup(manifest)
              && Integer.compareUnsigned(entry.getObjectIndex(), manifest.getObjectsCount()) < 0,
          "a row group of a manifest is in no object of its kind");
      position = entry.getLastPosition();
    }
    long filteredCount = 0;
    for (KeyFilterEntry filter : manifest.getKeyFiltersList()) {
      FormatChecks.checkFormat(filter.getPartitionCount() > 0, "key filter has no partition");
      filter.getSectionBytesList().forEach(size -> FormatChecks.checkSize(size, "filter section"));
      filteredCount += filter.getSectionBytesCount();
    }
    FormatChecks.checkFormat(
        filteredCount == (isInBackup(manifest) ? 0 : manifest.getRowGroupsCount()),
        "the key filters of a manifest do not cover its row groups");
  }
}
