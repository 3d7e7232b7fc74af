package io.rangelog.broker.coordinator.history;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.sealing.AssignmentDriver;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Retention;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Change;
import java.util.List;

/** Proposes the deletion of expired streams, and commits the elapsed time that retention needs. */
public final class RetentionDriver {
  private static final int MAX_DELETIONS_PER_TOPIC = 1024;

  /** A coordinator change loses at most this fraction of a short retention. */
  private static final int CLOCK_COMMITS_PER_RETENTION = 8;

  private final CoordinatorContext services;
  private final AssignmentDriver assignments;
  private final StagingRetention staging;
  private int proposalCount;

  public RetentionDriver(CoordinatorContext services, AssignmentDriver assignments) {
    this.services = services;
    this.assignments = assignments;
    this.staging = new StagingRetention(services);
  }

  /** Returns the bytes of the topic's open streams, as their leaders last reported them. */
  public long getOpenSizeBytes(Topic topic) {
    return topic.getOpenStreams().stream().mapToLong(this::getSizeBytes).sum();
  }

  public void onInterval() {
    if (proposalCount > 0 || services.metadata().getTopics().isEmpty()) {
      return;
    }
    long elapsedNanos = services.getElapsedNanos();
    long wallClockNanos = services.loop().getWallClockNanos();
    long commitIntervalNanos = services.config().maintenance().clockCommitIntervalNanos();
    for (Topic topic : services.metadata().getTopics()) {
      commitIntervalNanos =
          Math.min(commitIntervalNanos, topic.getRetentionNanos() / CLOCK_COMMITS_PER_RETENTION);
      List<ClosedStream> expiredStreams =
          Retention.findExpiredStreams(
              topic, elapsedNanos, wallClockNanos, this::getSizeBytes, MAX_DELETIONS_PER_TOPIC);
      for (ClosedStream stream : staging.selectDeletableStreams(topic, expiredStreams)) {
        propose(
            Change.newBuilder()
                .setExpireStream(
                    Change.ExpireStream.newBuilder()
                        .setStreamId(stream.streamId())
                        .setNewerSizeBytes(
                            Retention.computeNewerSizeBytes(topic, stream, this::getSizeBytes))));
      }
    }
    if (elapsedNanos - services.metadata().getElapsedNanos() >= commitIntervalNanos) {
      propose(Change.newBuilder().setAdvanceClock(Change.AdvanceClock.getDefaultInstance()));
    }
  }

  private long getSizeBytes(OpenStream stream) {
    return assignments.getStatus(stream).getSizeBytes();
  }

  private void propose(Change.Builder change) {
    proposalCount++;
    services.proposer().propose(change, () -> proposalCount--);
  }
}
