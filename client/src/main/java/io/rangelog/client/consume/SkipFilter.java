package io.rangelog.client.consume;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.proto.RecordSkip;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Recognizes the records that an operator has skipped. Immutable. */
final class SkipFilter {
  static final SkipFilter NONE = new SkipFilter(List.of(), Timeline.INITIAL);

  private final Map<ByteString, List<RecordSkip>> skipsByKey;

  /** Ignores the {@code skips} of other timelines than the consumer's {@code timeline}. */
  SkipFilter(List<RecordSkip> skips, Timeline timeline) {
    skipsByKey =
        skips.stream()
            .filter(skip -> Timeline.fromBytes(skip.getTimeline()).equals(timeline))
            .collect(Collectors.groupingBy(RecordSkip::getKey));
  }

  boolean skipsRecord(RecordView record, long position) {
    if (skipsByKey.isEmpty()) {
      return false;
    }
    ByteString key =
        UnsafeByteOperations.unsafeWrap(
            record.getArray(), record.getKeyOffset(), record.getKeyLength());
    List<RecordSkip> skips = skipsByKey.get(key);
    return skips != null
        && skips.stream()
            .anyMatch(
                skip -> skip.getFirstPosition() <= position && position <= skip.getLastPosition());
  }
}
