package io.rangelog.broker.archive;

import io.rangelog.broker.proto.ArchiveStatus;
import io.rangelog.broker.proto.BackupJob;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs commanded jobs one at a time, which bounds their memory. A job is dropped once its command
 * is no longer repeated. Only the data loop uses this.
 */
final class JobQueue {
  /** Outlasts the election of a new coordinator. */
  static final long COMMAND_TIMEOUT_NANOS = 10_000_000_000L;

  /** A job, until its command times out. */
  static final class Job {
    private final StreamCommand command;
    private final ArchiveStatus.Builder status;
    private volatile long deadlineNanos;

    private Job(StreamCommand command) {
      this.command = command;
      this.status =
          ArchiveStatus.newBuilder()
              .setStreamId(command.getStream().getStreamId())
              .setArchiveId(command.getArchive().getArchiveId())
              .setJobId(command.getArchive().getJobId());
    }

    StreamCommand getCommand() {
      return command;
    }

    /** Any thread may call this. */
    boolean isCancelled(EventLoop loop) {
      return loop.getMonotonicNanos() > deadlineNanos;
    }
  }

  private record Key(long streamId, long jobId) {}

  private final EventLoop loop;
  private final Function<Job, CompletableFuture<?>> starter;
  private final Consumer<ArchiveStatus> reporter;
  private final Map<Key, Job> jobsByKey = new LinkedHashMap<>();
  private final ArrayDeque<Job> waitingJobs = new ArrayDeque<>();
  private boolean running;

  JobQueue(
      EventLoop loop,
      Function<Job, CompletableFuture<?>> starter,
      Consumer<ArchiveStatus> reporter) {
    this.loop = loop;
    this.starter = starter;
    this.reporter = reporter;
  }

  void onCommand(StreamCommand command) {
    Job job =
        jobsByKey.computeIfAbsent(
            new Key(command.getStream().getStreamId(), command.getArchive().getJobId()),
            _ -> {
              waitingJobs.add(new Job(command));
              return waitingJobs.getLast();
            });
    job.deadlineNanos = loop.getMonotonicNanos() + COMMAND_TIMEOUT_NANOS;
    reporter.accept(job.status.build());
    startNextJob();
  }

  void onTick() {
    jobsByKey.values().removeIf(job -> job.isCancelled(loop));
    waitingJobs.removeIf(
        job -> !jobsByKey.containsKey(new Key(job.status.getStreamId(), job.status.getJobId())));
  }

  private void startNextJob() {
    if (running || waitingJobs.isEmpty()) {
      return;
    }
    running = true;
    Job job = waitingJobs.remove();
    ArchiveStore.deliverOutcome(
        starter.apply(job),
        loop,
        result -> {
          if (result instanceof BackupJob backup) {
            job.status.setBackup(backup);
          }
          finishJob(
              job,
              result instanceof ArchiveStatus outcome
                  ? outcome.toBuilder()
                  : ArchiveStatus.newBuilder().setState(ArchiveStatus.State.SUCCEEDED));
        },
        failure -> finishJob(job, describeFailure(failure)));
  }

  /** Returns a status without the IDs of its archive and job. */
  static ArchiveStatus.Builder describeFailure(Throwable failure) {
    return ArchiveStatus.newBuilder()
        .setState(
            ArchiveStore.isDamage(failure)
                ? ArchiveStatus.State.DAMAGED
                : ArchiveStatus.State.FAILED)
        .setUnreadable(ArchiveStore.isUnreadable(failure))
        .setError(ArchiveStore.describeFailure(failure));
  }

  private void finishJob(Job job, ArchiveStatus.Builder outcome) {
    reporter.accept(job.status.mergeFrom(outcome.build()).build());
    running = false;
    startNextJob();
  }
}
