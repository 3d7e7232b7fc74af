package io.rangelog.archive;

import io.rangelog.archive.proto.ArchiveManifest;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.Arrays;

/**
 * The copy of a manifest in the last object of its stream. It is followed by its int32 size, and
 * then by the Parquet footer.
 */
final class EmbeddedManifests {
  private static final int MAGIC_BYTES = 4;

  private EmbeddedManifests() {}

  /** {@code manifest} lacks the last object, whose size and checksum are not known yet. */
  static byte[] encodeSection(ArchiveManifest manifest) {
    byte[] bytes =
        Manifests.encodeManifest(
            manifest.toBuilder()
                .setFormatVersion(Manifests.FORMAT_VERSION)
                .addObjects(ArchiveManifest.DataObject.getDefaultInstance())
                .build());
    return new WireWriter().writeBytes(bytes).writeInt(bytes.length).toByteArray();
  }

  /** Throws {@code MalformedDataException} unless {@code object} has an intact copy. */
  static ArchiveManifest decodeObject(String manifestKey, byte[] object) {
    int footerOffset = findSectionStart(object, object.length - MAGIC_BYTES);
    int offset = findSectionStart(object, footerOffset);
    return Manifests.decodeManifest(
        manifestKey, Arrays.copyOfRange(object, offset, footerOffset - Integer.BYTES));
  }

  /** Returns the start of the section whose int32 size ends at {@code endOffset}. */
  private static int findSectionStart(byte[] object, int endOffset) {
    int sizeOffset = endOffset - Integer.BYTES;
    FormatChecks.checkFormat(sizeOffset >= 0, "object is too short for a manifest");
    int sizeBytes = new WireReader(object, sizeOffset, Integer.BYTES).readInt();
    FormatChecks.checkFormat(
        sizeBytes >= 0 && sizeBytes <= sizeOffset, "object has no copy of its manifest");
    return sizeOffset - sizeBytes;
  }
}
