package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.Topic;
import java.util.List;
import java.util.stream.Stream;

/** Finds the archived streams that only the brokers {@code stoppedIds} can serve. */
record StopFindings(
    CoordinatorContext services, ArchiveVerifier verifier, List<Integer> stoppedIds) {
  List<ClosedStream> listDependentStreams(Topic topic) {
    List<Integer> readerIds = new ArchiveBrokers(services).listReaderIds();
    // With a remaining reader, no pass over the whole history is needed.
    Stream<ClosedStream> candidates =
        stoppedIds.containsAll(readerIds)
            ? topic.getClosedStreams().stream().filter(ClosedStream::isArchived)
            : verifier.listDamagedStreams().stream()
                .filter(stream -> stream.topicId() == topic.getTopicId());
    return candidates
        .filter(stream -> !stream.runs().isEmpty())
        .filter(
            stream -> {
              List<Integer> holderIds = services.brokers().listHolderIds(stream);
              boolean hasServer =
                  !holderIds.isEmpty() || (!readerIds.isEmpty() && !verifier.isDamaged(stream));
              return hasServer && stoppedIds.containsAll(holderIds);
            })
        .toList();
  }
}
