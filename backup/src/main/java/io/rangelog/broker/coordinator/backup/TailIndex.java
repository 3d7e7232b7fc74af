package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.protocol.MalformedDataException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Where a backup has the blocks of the streams that are not archived. */
final class TailIndex {
  /** A stream gains a part in each round in which it has records, however few. */
  static final int MAX_SMALL_PART_COUNT = 64;

  /** About 8 MB. Beyond it, larger parts are merged too, so their blocks are uploaded twice. */
  static final int MAX_PART_COUNT = 50_000;

  private static final int MAX_SMALL_PART_BYTES = 64 << 10;

  private final Map<Long, BackupTail> tailsByStreamId = new LinkedHashMap<>();

  static long getEndPosition(BackupTail tail) {
    return tail.getPartsCount() == 0
        ? tail.getAfterPosition()
        : tail.getPartsList().getLast().getLastPosition();
  }

  /** Returns the uncompressed size of the blocks. */
  static long computeSizeBytes(BackupTail tail) {
    return tail.getPartsList().stream()
        .mapToLong(part -> part.getExtent().getExtent().getUncompressedBytes())
        .sum();
  }

  /** An accepted loss may replace blocks with a filler, so a tail of another epoch is outdated. */
  static long getLossEpoch(ClosedStream stream) {
    return stream.runs().stream().anyMatch(Run::lost) ? stream.lossEpoch() : 0;
  }

  BackupTail getTail(long streamId) {
    return tailsByStreamId.getOrDefault(streamId, BackupTail.getDefaultInstance());
  }

  List<BackupTail> listTails() {
    return List.copyOf(tailsByStreamId.values());
  }

  private boolean isOverBudget() {
    return tailsByStreamId.values().stream().mapToLong(BackupTail::getPartsCount).sum()
        > MAX_PART_COUNT;
  }

  /** Returns the size up to which parts are merged. A merged one has about {@code extentBytes}. */
  int computeSmallPartBytes(int extentBytes) {
    return isOverBudget() ? Math.max(MAX_SMALL_PART_BYTES, extentBytes / 2) : MAX_SMALL_PART_BYTES;
  }

  /** Returns an empty tail that starts where the stream's usable one ends. */
  BackupTail createContinuation(long streamId, long lossEpoch) {
    BackupTail empty =
        BackupTail.newBuilder().setStreamId(streamId).setLossEpoch(lossEpoch).build();
    BackupTail usable =
        tailsByStreamId.merge(
            streamId, empty, (present, _) -> present.getLossEpoch() == lossEpoch ? present : empty);
    return empty.toBuilder().setAfterPosition(getEndPosition(usable)).build();
  }

  /**
   * Returns the last parts of a stream's tail if they should be uploaded again as one. Each is at
   * most as large as those after it together, so a block is uploaded a logarithmic number of times.
   */
  Optional<BackupTail> findSmallParts(long streamId, int smallPartBytes) {
    BackupTail tail = getTail(streamId);
    int startIndex = tail.getPartsCount();
    int smallCount = 0;
    long laterBytes = 0;
    for (int index = tail.getPartsCount() - 1;
        index >= 0 && laterBytes < (long) MAX_SMALL_PART_COUNT * smallPartBytes;
        index--) {
      int sizeBytes = tail.getParts(index).getExtent().getExtent().getUncompressedBytes();
      if (sizeBytes > smallPartBytes) {
        break;
      }
      startIndex = sizeBytes <= laterBytes ? index : startIndex;
      laterBytes += sizeBytes;
      smallCount++;
    }
    if (smallCount < MAX_SMALL_PART_COUNT || startIndex == tail.getPartsCount()) {
      return Optional.empty();
    }
    return Optional.of(
        BackupTail.newBuilder()
            .setStreamId(streamId)
            .setAfterPosition(startIndex == 0 ? 0 : tail.getParts(startIndex - 1).getLastPosition())
            .addAllParts(tail.getPartsList().subList(startIndex, tail.getPartsCount()))
            .build());
  }

  /** Takes a new upload of the parts from {@link #findSmallParts}, unless it has ended early. */
  void replaceParts(BackupTail upload) {
    BackupTail present = getTail(upload.getStreamId());
    if (getEndPosition(upload) >= getEndPosition(present)) {
      tailsByStreamId.put(
          upload.getStreamId(),
          present.toBuilder()
              .clearParts()
              .addAllParts(
                  present.getPartsList().stream()
                      .takeWhile(part -> part.getLastPosition() <= upload.getAfterPosition())
                      .toList())
              .mergeFrom(upload)
              .setAfterPosition(0)
              .build());
    }
  }

  /** Takes a tail that starts at position 0, or at the end of the present one. */
  void addTail(BackupTail tail) {
    BackupTail present = getTail(tail.getStreamId());
    if (tail.getAfterPosition() == 0) {
      tailsByStreamId.put(tail.getStreamId(), tail);
    } else if (tail.getAfterPosition() == getEndPosition(present)) {
      tailsByStreamId.put(
          tail.getStreamId(), present.toBuilder().mergeFrom(tail).setAfterPosition(0).build());
    } else {
      throw new MalformedDataException(
          "the backup of stream %016x has a gap".formatted(tail.getStreamId()));
    }
  }

  void removeTails(Predicate<BackupTail> isUnneeded) {
    tailsByStreamId.values().removeIf(isUnneeded);
  }

  /** Returns, for each tail, what {@code base} lacks of it. */
  List<BackupTail> listChanges(TailIndex base) {
    return tailsByStreamId.values().stream()
        .map(
            tail -> {
              BackupTail earlier = base.getTail(tail.getStreamId());
              int count = earlier.getPartsCount();
              boolean isContinuation =
                  count > 0
                      && count <= tail.getPartsCount()
                      && earlier.getParts(count - 1).equals(tail.getParts(count - 1));
              return isContinuation
                  ? tail.toBuilder()
                      .setAfterPosition(getEndPosition(earlier))
                      .clearParts()
                      .addAllParts(tail.getPartsList().subList(count, tail.getPartsCount()))
                      .build()
                  : tail;
            })
        .toList();
  }
}
