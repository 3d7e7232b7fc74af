package io.rangelog.broker.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rangelog.archive.ArchiveReader;
import io.rangelog.archive.ArchiveWriter;
import io.rangelog.archive.StoreClient;
import io.rangelog.archive.proto.ArchiveManifest;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.proto.ArchiveCheck;
import io.rangelog.broker.dataplane.common.ArchivedBlockReader;
import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.common.ReportSender;
import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.broker.dataplane.producerstate.ProducerStates;
import io.rangelog.broker.dataplane.producerstate.loss.ProducerSnapshots;
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.replica.ClosedStreamReplay;
import io.rangelog.broker.dataplane.replica.ReplicaStore;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.proto.ArchiveStatus;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.StreamClosure;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.broker.security.AccessControl;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.ShardIds;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.ObjectStoreQueue;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries out the archive commands of coordinators, on the data loop. */
public final class ArchiveService implements ArchivedBlockReader {
  private final DataContext context;
  private final ArchiveRuntime runtime;
  private final ArchiveStore store;
  private final ProducerStates producerStates;
  private final ReportSender reportSender;
  private final ArchiveProbe probe;
  private final ServedStreams servedStreams;
  private final JobQueue transfers;
  private final BackupJobs backupJobs;

  /** From each shard's latest assignment, whose scopes name archives without their cluster. */
  private final Map<Integer, ArchiveGenerations> generationsByShard = new HashMap<>();

  /** Keys wait for these, so they do not wait behind uploads. */
  private final JobQueue replays;

  public ArchiveService(
      DataContext context,
      ArchiveRuntime runtime,
      DeliveryService delivery,
      ReplicaStore replicas,
      ProducerStates producerStates,
      @Nullable AccessControl accessControl) {
    this.context = context;
    this.runtime = runtime;
    this.store = runtime.store();
    this.producerStates = producerStates;
    reportSender = new ReportSender(context);
    probe = new ArchiveProbe(context, store, runtime.probeIntervalNanos());
    servedStreams =
        new ServedStreams(
            context,
            runtime,
            probe,
            delivery,
            accessControl,
            reportSender::send,
            this::reportIfDamaged);
    transfers = new JobQueue(context.loop(), this::startTransfer, reportSender::send);
    replays = new JobQueue(context.loop(), this::startReplay, _ -> {});
    backupJobs = new BackupJobs(context, runtime.backups(), replicas, producerStates, reportSender);
    context.loop().scheduleRepeating(DataPlaneConfig.TICK_NANOS, this::onTick);
  }

  /** Any thread may call this. */
  public ArchiveCheck getCheck() {
    return probe.getCheck();
  }

  public void setBrokers(List<BrokerInfo> brokers) {
    probe.setBrokers(brokers);
  }

  public void onAssign(StreamDescriptor stream) {
    generationsByShard.put(ShardIds.getShard(stream.getStreamId()), getGenerations(stream));
  }

  public void onCommand(StreamCommand command) {
    switch (command.getArchive().getAction()) {
      case UPLOAD, VERIFY -> transfers.onCommand(command);
      case REPLAY, IMPORT_PRODUCERS -> replays.onCommand(command);
      case BACK_UP -> backupJobs.onCommand(command);
      case SERVE, SERVE_KEYS ->
          servedStreams.serveStream(command.getStream(), command.getArchive());
      case STOP_SERVING ->
          servedStreams.stopServing(
              new ArchiveRef(
                  command.getStream().getStreamId(), command.getArchive().getArchiveId()));
      case ACTION_UNSPECIFIED, UNRECOGNIZED -> {}
    }
  }

  @Override
  public void readBlocks(
      long streamId, long archiveId, long afterPosition, Consumer<List<Block>> callback) {
    readBlocks(
        generationsByShard.getOrDefault(
            ShardIds.getShard(streamId), new ArchiveGenerations(List.of())),
        new ArchiveRef(streamId, archiveId),
        afterPosition,
        callback);
  }

  private void readBlocks(
      ArchiveGenerations generations,
      ArchiveRef archive,
      long afterPosition,
      Consumer<List<Block>> callback) {
    EventLoop readLoop = runtime.readLoops().getFirst();
    ArchiveStore.deliverOutcome(
        ArchiveStore.runOnLoop(
            readLoop,
            () ->
                store
                    .openStream(readLoop, generations, archive)
                    .thenCompose(reader -> reader.readBlocks(reader.findRowGroup(afterPosition)))),
        context.loop(),
        blocks ->
            callback.accept(
                blocks.stream().filter(block -> block.getLastPosition() > afterPosition).toList()),
        failure -> {
          reportIfDamaged(archive, failure);
          callback.accept(List.of());
        });
  }

  private void onTick() {
    transfers.onTick();
    replays.onTick();
    backupJobs.onTick();
    servedStreams.onTick();
  }

  /** Has the coordinator check an archive whose read has failed. Any thread may call this. */
  private void reportIfDamaged(ArchiveRef archive, Throwable failure) {
    if (ArchiveStore.isDamage(failure) || probe.getCheck().getWorking()) {
      ArchiveStatus status =
          JobQueue.describeFailure(failure)
              .setStreamId(archive.streamId())
              .setArchiveId(archive.archiveId())
              .build();
      context.loop().execute(() -> reportSender.send(status));
    }
  }

  /** A copy of the store can serve the reads of a check, so no result counts without a proof. */
  private CompletableFuture<?> startTransfer(JobQueue.Job job) {
    CompletableFuture<?> transfer = runTransfer(job);
    return transfer
        .handle((_, _) -> true)
        .thenCompose(
            _ -> ArchiveStore.runOnLoop(context.loop(), () -> store.requireProof(context.loop())))
        .thenCompose(_ -> transfer);
  }

  private CompletableFuture<?> runTransfer(JobQueue.Job job) {
    StreamCommand.Archive command = job.getCommand().getArchive();
    ArchiveRef archive =
        new ArchiveRef(job.getCommand().getStream().getStreamId(), command.getArchiveId());
    StoreClient client = createCancellableClient(job);
    if (command.getAction() == StreamCommand.Archive.Action.VERIFY) {
      return ArchiveStore.runOnLoop(
          runtime.uploadLoop(),
          () ->
              store
                  .openStream(
                      runtime.uploadLoop(), getGenerations(job.getCommand().getStream()), archive)
                  .thenCompose(ArchiveReader::verifyObjects));
    }
    // Another process may encode other bytes, and a request of its predecessor may still arrive.
    if (command.getIncarnation() != context.identity().getIncarnation()) {
      return failedFuture(new IOException("the uploading broker has restarted"));
    }
    return ArchiveStore.runOnLoop(
        runtime.uploadLoop(), () -> uploadStream(client, archive, job.getCommand()));
  }

  private CompletableFuture<Object> uploadStream(
      StoreClient client, ArchiveRef archive, StreamCommand command) {
    StreamDescriptor stream = command.getStream();
    StreamClosure closure = command.getArchive().getClosure();
    CopyList.Copy copy =
        CopyList.Copy.newBuilder()
            .setStream(stream)
            .setClosure(closure)
            .setLastPosition(closure.getEndPosition())
            .setLastRecordPosition(command.getArchive().getLastRecordPosition())
            .setCommittedPosition(closure.getEndPosition())
            .build();
    ArchiveManifest header =
        ArchiveManifest.newBuilder()
            .setKey(store.getManifestKey(archive))
            .setObjectPrefix(
                store.getObjectPrefix(stream.getTopic().getName(), stream.getTopicId(), archive))
            .setStreamId(archive.streamId())
            .setStreamMetadata(copy.toByteString())
            .build();
    long endPosition = closure.getEndPosition();
    if (command.getArchive().getSourceArchiveId() == 0) {
      return ArchiveWriter.uploadStream(
              client,
              runtime.sizes(),
              header,
              position -> readLocalBlocks(archive.streamId(), position, endPosition),
              endPosition)
          .thenApply(manifest -> manifest);
    }
    ArchiveRef source =
        new ArchiveRef(archive.streamId(), command.getArchive().getSourceArchiveId());
    SourceArchiveReader reader =
        new SourceArchiveReader(
            store.openDamagedStream(runtime.uploadLoop(), stream, source), command.getArchive());
    return ArchiveWriter.uploadStream(
            client, runtime.sizes(), header, reader::readBlocks, endPosition)
        .<Object>thenApply(
            _ ->
                ArchiveStatus.newBuilder()
                    .setState(ArchiveStatus.State.SUCCEEDED)
                    .setUnreadable(reader.hasUnreadableObject())
                    .build())
        .exceptionally(
            failure -> {
              ArchiveStatus.Builder status = JobQueue.describeFailure(failure);
              reader
                  .findDamagedSpan()
                  .ifPresent(
                      span -> {
                        reportIfDamaged(source, failure);
                        status.setDamagedSpan(span).setUnreadable(reader.hasUnreadableObject());
                      });
              return status.build();
            });
  }

  static ArchiveGenerations getGenerations(StreamDescriptor stream) {
    return new ArchiveGenerations(stream.getArchiveGenerationsList());
  }

  private CompletableFuture<List<Block>> readLocalBlocks(
      long streamId, long afterPosition, long endPosition) {
    return new LocalBlockReader(
            context.storage(), context.config().maxReadBytes(), runtime.uploadLoop())
        .readDecompressibleBlocks(streamId, afterPosition, endPosition)
        .thenCompose(
            blocks ->
                blocks.isEmpty()
                    ? failedFuture(
                        new IOException(
                            "the local copy is unreadable after position " + afterPosition))
                    : completedFuture(blocks));
  }

  /**
   * An abandoned upload must stop before its objects are deleted, or it would leave some behind.
   */
  private StoreClient createCancellableClient(JobQueue.Job job) {
    StoreClient client = store.createClient(runtime.uploadLoop());
    return new StoreClient() {
      @Override
      public <T> CompletableFuture<T> submit(ObjectStoreQueue.Request<T> request) {
        return job.isCancelled(runtime.uploadLoop())
            ? failedFuture(new IOException("the coordinator has stopped repeating its command"))
            : client.submit(request);
      }
    };
  }

  private CompletableFuture<?> startReplay(JobQueue.Job job) {
    StreamDescriptor stream = job.getCommand().getStream();
    StreamCommand.Archive command = job.getCommand().getArchive();
    ProducerSnapshots table = producerStates.createSnapshots(stream.getTopicId()).orElse(null);
    if (table == null
        || ProducerImporter.isImported(command.getProducerImport(), table.getState())) {
      return completedFuture(false);
    }
    ArchiveGenerations generations = getGenerations(stream);
    if (command.hasProducerImport()) {
      return runtime
          .backups()
          .runTask(
              ShardIds.getShard(stream.getStreamId()),
              backup ->
                  new ProducerImporter(
                          context.loop(), backup, generations, table, this::reportIfDamaged)
                      .importState(command.getProducerImport()));
    }
    ProducerState state = table.getState();
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    new ClosedStreamReplay(
            state,
            generations.isInherited(stream.getStreamId()) ? table::addRecords : state::addBlock,
            command.getClosure(),
            (position, callback) ->
                readBlocks(
                    generations,
                    new ArchiveRef(stream.getStreamId(), command.getArchiveId()),
                    position,
                    blocks ->
                        callback.accept(
                            state.equals(producerStates.findState(stream.getTopicId()))
                                ? blocks
                                : List.of())),
            () -> finished.complete(true))
        .start();
    return finished;
  }
}
