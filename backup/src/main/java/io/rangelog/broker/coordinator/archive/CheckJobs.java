package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.proto.ArchiveStatus;
import io.rangelog.broker.proto.StreamCommand;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Has brokers read the objects of archives, and repeats each command until its job has ended. */
final class CheckJobs {
  private static final int MAX_CHECKS_PER_BROKER = 4;

  private static final class Job {
    final int brokerId;
    final long jobId;
    final BiConsumer<Integer, ArchiveStatus> callback;
    long replyNanos;

    Job(int brokerId, long jobId, BiConsumer<Integer, ArchiveStatus> callback, long replyNanos) {
      this.brokerId = brokerId;
      this.jobId = jobId;
      this.callback = callback;
      this.replyNanos = replyNanos;
    }
  }

  private final CoordinatorContext services;
  private final ArchiveBrokers brokers;
  private final Map<ArchiveRef, Job> jobsByArchive = new LinkedHashMap<>();
  private final Map<Integer, Integer> countsByBrokerId = new HashMap<>();

  CheckJobs(CoordinatorContext services) {
    this.services = services;
    this.brokers = new ArchiveBrokers(services);
  }

  boolean isRunning(ArchiveRef archive) {
    return jobsByArchive.containsKey(archive);
  }

  boolean hasFreeSlot(int brokerId) {
    return getJobCount(brokerId) < MAX_CHECKS_PER_BROKER;
  }

  /**
   * Starts a job on the least busy of {@code brokerIds}. {@code callback} receives that broker's ID
   * and its final status, unless the stream is deleted first.
   */
  void startCheck(
      ArchiveRef archive, List<Integer> brokerIds, BiConsumer<Integer, ArchiveStatus> callback) {
    int minCount = brokerIds.stream().mapToInt(this::getJobCount).min().orElseThrow();
    int brokerId =
        brokers.selectRandomId(
            brokerIds.stream().filter(id -> getJobCount(id) == minCount).toList());
    Job job =
        new Job(
            brokerId, services.loop().getRandom().nextLong(), callback, services.getElapsedNanos());
    jobsByArchive.put(archive, job);
    countsByBrokerId.merge(brokerId, 1, Integer::sum);
    sendCommand(archive, job);
  }

  void onInterval() {
    long minReplyNanos =
        services.getElapsedNanos() - services.config().seal().prepareTimeoutNanos();
    new LinkedHashMap<>(jobsByArchive)
        .forEach(
            (archive, job) -> {
              if (job.replyNanos >= minReplyNanos && brokers.isWorking(job.brokerId)) {
                sendCommand(archive, job);
              } else {
                finishJob(
                    archive,
                    job,
                    ArchiveStatus.newBuilder()
                        .setState(ArchiveStatus.State.FAILED)
                        .setError("it is silent, or its archive fails")
                        .build());
              }
            });
  }

  void onStatus(ArchiveStatus status) {
    ArchiveRef archive = new ArchiveRef(status.getStreamId(), status.getArchiveId());
    Job job = jobsByArchive.get(archive);
    if (job == null || job.jobId != status.getJobId()) {
      return;
    }
    if (status.getState() == ArchiveStatus.State.RUNNING) {
      job.replyNanos = services.getElapsedNanos();
    } else {
      finishJob(archive, job, status);
    }
  }

  private int getJobCount(int brokerId) {
    return countsByBrokerId.getOrDefault(brokerId, 0);
  }

  private void finishJob(ArchiveRef archive, Job job, ArchiveStatus status) {
    removeJob(archive, job);
    job.callback.accept(job.brokerId, status);
  }

  private void removeJob(ArchiveRef archive, Job job) {
    jobsByArchive.remove(archive);
    countsByBrokerId.merge(job.brokerId, -1, Integer::sum);
  }

  private void sendCommand(ArchiveRef archive, Job job) {
    ClosedStream stream = services.metadata().findClosedStream(archive.streamId());
    if (stream == null) {
      removeJob(archive, job);
      return;
    }
    services
        .sender()
        .sendArchiveCommand(
            job.brokerId,
            stream,
            StreamCommand.Archive.newBuilder()
                .setAction(StreamCommand.Archive.Action.VERIFY)
                .setArchiveId(archive.archiveId())
                .setJobId(job.jobId));
  }
}
