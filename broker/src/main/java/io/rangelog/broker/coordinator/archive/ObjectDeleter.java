package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.proto.ArchiveChange;
import io.rangelog.broker.metadata.proto.ArchiveDeletion;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Deletes the objects whose abandonment or expiry is committed. */
final class ObjectDeleter {
  private static final int MAX_CONCURRENT_DELETION_COUNT = 4;

  private final CoordinatorContext services;
  private final ArchiveStore store;
  private final Set<ArchiveRef> runningDeletions = new HashSet<>();
  private String error = "";

  ObjectDeleter(CoordinatorContext services, ArchiveStore store) {
    this.services = services;
    this.store = store;
  }

  /** Returns why the latest deletion has failed, if it has. */
  Optional<String> findError() {
    return Optional.of(error).filter(text -> !text.isEmpty());
  }

  /**
   * The delay lets an abandoned upload end first. It bears only on whether objects are left over.
   */
  void startDeletions() {
    long maxElapsedNanos =
        services.getElapsedNanos() - services.config().maintenance().repairDelayNanos();
    for (ArchiveDeletion deletion : services.metadata().getArchiveLedger().getDeletions()) {
      if (runningDeletions.size() == MAX_CONCURRENT_DELETION_COUNT
          || deletion.getElapsedNanos() > maxElapsedNanos) {
        return;
      }
      ArchiveRef archive = new ArchiveRef(deletion.getStreamId(), deletion.getArchiveId());
      if (runningDeletions.add(archive)) {
        ArchiveStore.deliverOutcome(
            store.deleteArchive(
                services.loop(), deletion.getTopicName(), deletion.getTopicId(), archive),
            services.loop(),
            _ -> finishDeletion(archive),
            failure -> {
              error = "expired objects cannot be deleted: " + ArchiveStore.describeFailure(failure);
              runningDeletions.remove(archive);
            });
      }
    }
  }

  private void finishDeletion(ArchiveRef archive) {
    error = "";
    services
        .proposer()
        .propose(
            ArchiveProposals.createChange(
                archive,
                ArchiveChange.newBuilder()
                    .setFinishDeletion(ArchiveChange.FinishDeletion.getDefaultInstance())),
            () -> {
              runningDeletions.remove(archive);
              startDeletions();
            });
  }
}
