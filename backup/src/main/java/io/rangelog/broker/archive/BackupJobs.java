package io.rangelog.broker.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.ReportSender;
import io.rangelog.broker.dataplane.producerstate.ProducerStates;
import io.rangelog.broker.dataplane.producerstate.loss.ProducerSnapshots;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.replica.ReplicaStore;
import io.rangelog.broker.dataplane.replica.StreamReplica;
import io.rangelog.broker.metadata.proto.ProducerSnapshot;
import io.rangelog.broker.proto.BackupJob;
import io.rangelog.broker.proto.ProducerStatePages;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Uploads the committed blocks and the producer tables that coordinators request for their backups.
 */
final class BackupJobs {
  /** The jobs of this many shards wait for the store at once. */
  static final int QUEUE_COUNT = 4;

  private final DataContext context;
  private final Backups backups;
  private final ReplicaStore replicas;
  private final ProducerStates producerStates;
  private final List<JobQueue> queues;

  /** These jobs only look for objects, so they do not wait behind uploads. */
  private final List<JobQueue> confirmationQueues;

  BackupJobs(
      DataContext context,
      Backups backups,
      ReplicaStore replicas,
      ProducerStates producerStates,
      ReportSender reportSender) {
    this.context = context;
    this.backups = backups;
    this.replicas = replicas;
    this.producerStates = producerStates;
    backups.setBrokerId(context.getBrokerId());
    queues = createQueues(this::startJob, reportSender);
    confirmationQueues = createQueues(this::startConfirmation, reportSender);
  }

  /** Cuts the open streams at once, because they may close while the job waits. */
  void onCommand(StreamCommand command) {
    int shard = command.getArchive().getBackup().getShard();
    StreamCommand.Builder prepared = command.toBuilder();
    // A status is routed by its stream ID.
    prepared.getStreamBuilder().setStreamId(ShardIds.createId(shard, 0));
    // Only the process that leads a stream knows of all its commits.
    if (command.getArchive().getIncarnation() == context.identity().getIncarnation()) {
      prepared
          .getArchiveBuilder()
          .getBackupBuilder()
          .getStreamsBuilderList()
          .forEach(this::cutIfOpen);
    }
    boolean isConfirmation = command.getArchive().getBackup().getRequiredKeysCount() > 0;
    (isConfirmation ? confirmationQueues : queues)
        .get(shard % QUEUE_COUNT)
        .onCommand(prepared.build());
  }

  void onTick() {
    queues.forEach(JobQueue::onTick);
    confirmationQueues.forEach(JobQueue::onTick);
  }

  private List<JobQueue> createQueues(
      Function<JobQueue.Job, CompletableFuture<?>> starter, ReportSender reportSender) {
    return Stream.generate(() -> new JobQueue(context.loop(), starter, reportSender::send))
        .limit(QUEUE_COUNT)
        .toList();
  }

  private CompletableFuture<BackupJob> startConfirmation(JobQueue.Job job) {
    BackupJob request = job.getCommand().getArchive().getBackup();
    return backups.runTask(
        request.getShard(),
        store ->
            AsyncSteps.runForEach(request.getRequiredKeysList(), 1, store::requireObject)
                .thenApply(_ -> request));
  }

  private void cutIfOpen(BackupJob.Stream.Builder stream) {
    StreamReplica replica =
        stream.hasThroughPosition() ? null : replicas.find(stream.getTail().getStreamId());
    if (replica != null && replica.getMetadata().hasMarkers()) {
      stream
          .setThroughPosition(replica.getCommittedPosition())
          .setMarkers(replica.getMetadata().getMarkers());
    }
  }

  private CompletableFuture<BackupJob> startJob(JobQueue.Job job) {
    BackupJob.Builder result = job.getCommand().getArchive().getBackup().toBuilder();
    return backups.runTask(
        result.getShard(),
        store -> {
          Upload upload = new Upload(job, store, result.getSeries());
          return AsyncSteps.runForEach(
                  result.getStreamsBuilderList(),
                  1,
                  stream ->
                      upload.addBlocks(
                          stream, stream.getTail().getAfterPosition(), new WireWriter()))
              .thenCompose(
                  _ ->
                      AsyncSteps.runForEach(
                          result.getProducerSnapshotsBuilderList(), 1, upload::addSnapshot))
              .thenCompose(_ -> upload.writer.flushObject())
              .thenApply(_ -> result.build());
        });
  }

  /** One running job, on the loop of the backups. */
  private final class Upload {
    private final JobQueue.Job job;
    private final EventLoop loop;
    private final ExtentWriter writer;
    private final int extentBytes;

    Upload(JobQueue.Job job, BackupStore store, long series) {
      this.job = job;
      this.loop = store.loop();
      this.writer = new ExtentWriter(store, series);
      this.extentBytes = backups.getExtentBytes();
    }

    /** A tail ends early if the copy lacks a block, or the coordinator has given up the job. */
    CompletableFuture<Void> addBlocks(
        BackupJob.Stream.Builder stream, long afterPosition, WireWriter buffer) {
      if (afterPosition >= stream.getThroughPosition() || job.isCancelled(loop)) {
        return completedFuture(null);
      }
      return new LocalBlockReader(context.storage(), context.config().maxReadBytes(), loop)
          .readBlocks(stream.getTail().getStreamId(), afterPosition, stream.getThroughPosition())
          .thenCompose(
              blocks -> {
                if (blocks.isEmpty() || blocks.getFirst().getPreviousPosition() != afterPosition) {
                  return completedFuture(null);
                }
                blocks.forEach(
                    block ->
                        buffer.writeBytes(
                            block.getArray(), block.getOffset(), block.getSizeBytes()));
                long position = blocks.getLast().getLastPosition();
                if (buffer.getSize() < extentBytes && position < stream.getThroughPosition()) {
                  return addBlocks(stream, position, buffer);
                }
                stream
                    .getTailBuilder()
                    .setLastRecordPosition(blocks.getLast().getLastRecordPosition());
                return writer
                    .addExtent(buffer.toByteArray())
                    .thenCompose(
                        extent -> {
                          stream
                              .getTailBuilder()
                              .addPartsBuilder()
                              .setExtent(extent)
                              .setLastPosition(position);
                          buffer.clear();
                          return addBlocks(stream, position, buffer);
                        });
              });
    }

    CompletableFuture<Void> addSnapshot(ProducerSnapshot.Builder snapshot) {
      ProducerSnapshot request = snapshot.build();
      snapshot.clearCoveredPositions();
      return callOnDataLoop(() -> producerStates.createSnapshots(request.getTopicId()))
          .thenCompose(
              table ->
                  table.isEmpty()
                      ? completedFuture(null)
                      : callOnDataLoop(() -> readCoverage(table.get().getState(), request))
                          .thenCompose(
                              coverage ->
                                  addPages(
                                      table.get(),
                                      snapshot.addAllCoveredPositions(coverage),
                                      ProducerStatePages.newBuilder())));
    }

    private CompletableFuture<Void> addPages(
        ProducerSnapshots table,
        ProducerSnapshot.Builder snapshot,
        ProducerStatePages.Builder pages) {
      return callOnDataLoop(table::exportPage)
          .thenCompose(
              page -> {
                pages.addPages(page.toByteString());
                if (!page.getIsLast() && pages.build().getSerializedSize() < extentBytes) {
                  return addPages(table, snapshot, pages);
                }
                return writer
                    .addExtent(pages.build().toByteArray())
                    .thenCompose(
                        extent -> {
                          snapshot.addExtents(extent);
                          return page.getIsLast()
                              ? completedFuture(null)
                              : addPages(table, snapshot, pages.clear());
                        });
              });
    }

    private <T> CompletableFuture<T> callOnDataLoop(Supplier<T> call) {
      return AsyncSteps.callOnLoop(context.loop(), call, loop);
    }
  }

  private static List<IntervalPosition> readCoverage(
      ProducerState state, ProducerSnapshot request) {
    return request.getCoveredPositionsList().stream()
        .map(
            keys ->
                keys.toBuilder()
                    .setPosition(
                        state.getCoveredThrough(HashInterval.fromProto(keys.getInterval()), 0))
                    .build())
        .toList();
  }
}
