package io.rangelog.broker.coordinator.request;

import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.protocol.proto.ListUploads;
import io.rangelog.protocol.proto.UploadList;
import java.util.Comparator;

/** Names the Parquet objects that hold a topic's records. The archive also has given-up ones. */
final class UploadLister {
  private static final int PAGE_UPLOAD_COUNT = 10_000;

  private UploadLister() {}

  static UploadList listUploads(Topic topic, ListUploads request) {
    UploadList.Builder page = UploadList.newBuilder().setTopicId(topic.getTopicId());
    topic.getClosedStreams().stream()
        .filter(stream -> Long.compareUnsigned(stream.streamId(), request.getAfterStreamId()) > 0)
        // A restored tail is in the backup's format until it is uploaded.
        .filter(stream -> stream.isArchived() && !stream.getArchive().isRestoredTail())
        .sorted(Comparator.comparing(ClosedStream::streamId, Long::compareUnsigned))
        .limit(PAGE_UPLOAD_COUNT)
        .forEach(
            stream ->
                page.addUploadsBuilder()
                    .setStreamId(stream.streamId())
                    .setName(stream.getArchive().toString())
                    .setEndPosition(computeEndPosition(stream)));
    return page.build();
  }

  /** A restore ends the runs of a stream that was archived after the time of its topic. */
  private static long computeEndPosition(ClosedStream stream) {
    return stream.runs().stream()
        .filter(run -> !run.lost())
        .mapToLong(Run::endPosition)
        .max()
        .orElse(0);
  }
}
