package io.rangelog.broker.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.BackupTail;
import org.junit.jupiter.api.Test;

class TailIndexTest {
  private static final int EXTENT_BYTES = 1 << 20;
  private static final int STREAM_COUNT = 300;

  /** A position is a byte of its stream. */
  @Test
  void indexOfStreamsAboveTheSmallPartSizeStaysNearItsBudget() {
    TailIndex index = new TailIndex();
    for (int round = 0; round < 600; round++) {
      int smallPartBytes = index.computeSmallPartBytes(EXTENT_BYTES);
      for (long streamId = 1; streamId <= STREAM_COUNT; streamId++) {
        long endPosition = TailIndex.getEndPosition(index.getTail(streamId)) + 70_000;
        index
            .findSmallParts(streamId, smallPartBytes)
            .ifPresent(
                parts -> index.replaceParts(createUpload(parts, TailIndex.getEndPosition(parts))));
        index.addTail(createUpload(index.createContinuation(streamId, 0), endPosition));
      }
    }

    assertThat(index.listTails().stream().mapToInt(BackupTail::getPartsCount).sum())
        .isLessThan(TailIndex.MAX_PART_COUNT * 3 / 2);
  }

  private static BackupTail createUpload(BackupTail request, long endPosition) {
    BackupTail.Builder upload = request.toBuilder().clearParts();
    for (long position = request.getAfterPosition();
        position < endPosition;
        position += EXTENT_BYTES) {
      int sizeBytes = (int) Math.min(EXTENT_BYTES, endPosition - position);
      upload
          .addPartsBuilder()
          .setLastPosition(position + sizeBytes)
          .getExtentBuilder()
          .getExtentBuilder()
          .setUncompressedBytes(sizeBytes);
    }
    return upload.build();
  }
}
