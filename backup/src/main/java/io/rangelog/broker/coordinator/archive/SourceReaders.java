package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.proto.ArchiveStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The brokers that have failed to reach the store of a restore's source. Their gossip describes
 * only their own store. Each repeats a check of the archive that it failed to read, until that
 * succeeds.
 */
final class SourceReaders {
  private static final long CHECK_INTERVAL_NANOS = 5_000_000_000L;

  private record Failure(ArchiveRef archive, String error, long nextCheckNanos) {}

  private final CoordinatorContext services;
  private final CheckJobs checks;
  private final Map<Integer, Failure> failuresByBrokerId = new TreeMap<>();

  SourceReaders(CoordinatorContext services, CheckJobs checks) {
    this.services = services;
    this.checks = checks;
  }

  void onReadFailed(int brokerId, ClosedStream stream, ArchiveStatus status) {
    if (isFaultOfStore(status) && needsSource(stream)) {
      failuresByBrokerId.putIfAbsent(
          brokerId, new Failure(stream.getArchive(), status.getError(), Long.MIN_VALUE));
    }
  }

  /** Returns those of {@code brokerIds} that can read {@code stream}, or all if none can. */
  List<Integer> filterReaderIds(ClosedStream stream, List<Integer> brokerIds) {
    if (failuresByBrokerId.isEmpty() || !needsSource(stream)) {
      return brokerIds;
    }
    List<Integer> readerIds =
        brokerIds.stream().filter(id -> !failuresByBrokerId.containsKey(id)).toList();
    return readerIds.isEmpty() ? brokerIds : readerIds;
  }

  List<Integer> listFailingIds() {
    return List.copyOf(failuresByBrokerId.keySet());
  }

  Optional<String> findError() {
    return failuresByBrokerId.values().stream()
        .findFirst()
        .map(
            failure ->
                "the archive of 'cluster restore --from' is unreachable: " + failure.error());
  }

  void onInterval() {
    ArchiveBrokers brokers = new ArchiveBrokers(services);
    failuresByBrokerId
        .entrySet()
        .removeIf(
            entry -> !brokers.isWorking(entry.getKey()) || !isNamed(entry.getValue().archive()));
    failuresByBrokerId.forEach(
        (brokerId, failure) -> {
          if (services.getElapsedNanos() >= failure.nextCheckNanos()
              && !checks.isRunning(failure.archive())) {
            checks.startCheck(failure.archive(), List.of(brokerId), this::onCheckEnded);
          }
        });
  }

  private void onCheckEnded(int brokerId, ArchiveStatus status) {
    long nextCheckNanos = services.getElapsedNanos() + CHECK_INTERVAL_NANOS;
    failuresByBrokerId.computeIfPresent(
        brokerId,
        (_, failure) ->
            isFaultOfStore(status)
                ? new Failure(failure.archive(), status.getError(), nextCheckNanos)
                : null);
  }

  private static boolean isFaultOfStore(ArchiveStatus status) {
    return status.getState() == ArchiveStatus.State.FAILED && !status.getUnreadable();
  }

  private boolean needsSource(ClosedStream stream) {
    ArchiveRef archive = stream.getArchive();
    return archive.isRestoredTail()
        || services
            .metadata()
            .getArchiveLedger()
            .getGenerations()
            .findWriter(archive.getGeneration())
            .isPresent();
  }

  private boolean isNamed(ArchiveRef archive) {
    ClosedStream stream = services.metadata().findClosedStream(archive.streamId());
    return stream != null && stream.archiveId() == archive.archiveId();
  }
}
