package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.proto.ArchiveStatus;
import io.rangelog.broker.proto.BackupJob;
import io.rangelog.broker.proto.StreamCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Repeats the commands of one round until each broker has answered, has failed or is silent. */
final class JobTracker {
  private static final int MAX_SILENT_INTERVAL_COUNT = 3;

  private static final class Job {
    final StreamCommand command;
    int silentIntervalCount;
    boolean hasStarted;

    Job(StreamCommand command) {
      this.command = command;
    }
  }

  private final CoordinatorContext services;
  private final Map<Integer, Job> jobsByBrokerId = new TreeMap<>();
  private final List<BackupJob> results = new ArrayList<>();
  private final CompletableFuture<List<BackupJob>> completion = new CompletableFuture<>();

  JobTracker(CoordinatorContext services) {
    this.services = services;
  }

  /** Returns the results of the jobs. That of a failed one is empty or missing. */
  CompletableFuture<List<BackupJob>> startJobs(
      long series, Map<Integer, BackupJob.Builder> requestsByBrokerId) {
    requestsByBrokerId.forEach(
        (brokerId, request) -> {
          StreamCommand.Builder command = StreamCommand.newBuilder();

          command
              .getArchiveBuilder()
              .setAction(StreamCommand.Archive.Action.BACK_UP)
              .setJobId(services.loop().getRandom().nextLong())
              .setIncarnation(services.brokers().getIncarnation(brokerId))
              .setBackup(request.setSeries(series).setShard(services.metadata().getShard()));
          jobsByBrokerId.put(brokerId, new Job(command.build()));
        });
    onInterval();
    return completion;
  }

  void onInterval() {
    jobsByBrokerId
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().silentIntervalCount++ >= MAX_SILENT_INTERVAL_COUNT
                    || !services.brokers().getView().isAlive(entry.getKey())
                    || (entry.getValue().hasStarted && hasFailingStore(entry.getKey())));
    jobsByBrokerId.forEach((brokerId, job) -> services.sender().sendCommand(brokerId, job.command));
    completeIfIdle();
  }

  void onStatus(int brokerId, ArchiveStatus status) {
    Job job = jobsByBrokerId.get(brokerId);
    if (job == null || job.command.getArchive().getJobId() != status.getJobId()) {
      return;
    }
    job.silentIntervalCount = 0;
    job.hasStarted = true;
    if (status.getState() != ArchiveStatus.State.RUNNING) {
      jobsByBrokerId.remove(brokerId);
      results.add(status.getBackup());
      completeIfIdle();
    }
  }

  /** Such a job may hang, and the shard's other topics must not wait for its timeout. */
  private boolean hasFailingStore(int brokerId) {
    return !services
        .brokers()
        .getView()
        .getLoad(brokerId)
        .checks()
        .getArchive()
        .getError()
        .isEmpty();
  }

  private void completeIfIdle() {
    if (jobsByBrokerId.isEmpty()) {
      completion.complete(results);
    }
  }
}
