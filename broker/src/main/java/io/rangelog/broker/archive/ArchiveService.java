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
import io.rangelog.broker.dataplane.producerstate.table.ProducerState;
import io.rangelog.broker.dataplane.replica.ClosedStreamReplay;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.proto.ArchiveStatus;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.StreamClosure;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.broker.security.AccessControl;
import io.rangelog.protocol.Block;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.ObjectStoreQueue;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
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

  /** Keys wait for these, so they do not wait behind uploads. */
  private final JobQueue replays;

  public ArchiveService(
      DataContext context,
      ArchiveRuntime runtime,
      DeliveryService delivery,
      ProducerStates producerStates,
      @Nullable AccessControl accessControl) {
    this.context = context;
    this.runtime = runtime;
    this.store = runtime.store();
    this.producerStates = producerStates;
    reportSender = new ReportSender(context);
    probe = new ArchiveProbe(context, store, runtime.probeIntervalNanos());
    servedStreams =
        new ServedStreams(context, runtime, probe, delivery, accessControl, this::reportIfDamaged);
    transfers = new JobQueue(context.loop(), this::startTransfer, reportSender::send);
    replays = new JobQueue(context.loop(), this::startReplay, _ -> {});
    context.loop().scheduleRepeating(DataPlaneConfig.TICK_NANOS, this::onTick);
  }

  /** Any thread may call this. */
  public ArchiveCheck getCheck() {
    return probe.getCheck();
  }

  public void setBrokers(List<BrokerInfo> brokers) {
    probe.setBrokers(brokers);
  }

  public void onCommand(StreamCommand command) {
    switch (command.getArchive().getAction()) {
      case UPLOAD, VERIFY -> transfers.onCommand(command);
      case REPLAY -> replays.onCommand(command);
      case SERVE, SERVE_KEYS ->
          servedStreams.serveStream(command.getStream(), command.getArchive());
      case ACTION_UNSPECIFIED, UNRECOGNIZED -> {}
    }
  }

  @Override
  public void readBlocks(
      long streamId, long archiveId, long afterPosition, Consumer<List<Block>> callback) {
    ArchiveRef archive = new ArchiveRef(streamId, archiveId);
    EventLoop readLoop = runtime.readLoops().getFirst();
    ArchiveStore.deliverOutcome(
        runOnLoop(
            readLoop,
            () ->
                store
                    .openStream(readLoop, archive)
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
    servedStreams.onTick();
  }

  /** Any thread may call this. */
  private void reportIfDamaged(ArchiveRef archive, Throwable failure) {
    if (ArchiveStore.isDamage(failure)) {
      ArchiveStatus status =
          ArchiveStatus.newBuilder()
              .setStreamId(archive.streamId())
              .setArchiveId(archive.archiveId())
              .setState(ArchiveStatus.State.DAMAGED)
              .build();
      context.loop().execute(() -> reportSender.send(status));
    }
  }

  /** No result counts if the store has been exchanged since the last probe. */
  private CompletableFuture<?> startTransfer(JobQueue.Job job) {
    CompletableFuture<?> transfer = runTransfer(job);
    return transfer
        .handle((_, _) -> true)
        .thenCompose(
            _ ->
                runOnLoop(
                    context.loop(),
                    () -> store.requireMarkers(context.loop(), List.of(context.getBrokerId()))))
        .thenCompose(_ -> transfer);
  }

  private CompletableFuture<?> runTransfer(JobQueue.Job job) {
    StreamCommand.Archive command = job.getCommand().getArchive();
    ArchiveRef archive =
        new ArchiveRef(job.getCommand().getStream().getStreamId(), command.getArchiveId());
    StoreClient client = createCancellableClient(job);
    if (command.getAction() == StreamCommand.Archive.Action.VERIFY) {
      return runOnLoop(
          runtime.uploadLoop(),
          () ->
              ArchiveReader.openStream(client, store.getManifestKey(archive))
                  .thenCompose(ArchiveReader::verifyObjects));
    }
    // Another process may encode other bytes, and a request of its predecessor may still arrive.
    if (command.getIncarnation() != context.identity().getIncarnation()) {
      return failedFuture(new IOException("the uploading broker has restarted"));
    }
    return runOnLoop(runtime.uploadLoop(), () -> uploadStream(client, archive, job.getCommand()));
  }

  private CompletableFuture<ArchiveManifest> uploadStream(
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
    return ArchiveWriter.uploadStream(
        client,
        runtime.sizes(),
        header,
        position -> readLocalBlocks(archive.streamId(), position, closure.getEndPosition()),
        closure.getEndPosition());
  }

  private CompletableFuture<List<Block>> readLocalBlocks(
      long streamId, long afterPosition, long endPosition) {
    CompletableFuture<List<Block>> read = new CompletableFuture<>();
    context
        .storage()
        .read(
            streamId,
            afterPosition,
            endPosition,
            context.config().maxReadBytes(),
            runtime.uploadLoop(),
            read::complete);
    return read.thenCompose(
        blocks ->
            blocks.isEmpty()
                ? failedFuture(
                    new IOException("the local copy is unreadable after position " + afterPosition))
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
    ProducerState state = producerStates.findState(stream.getTopicId());
    if (state == null) {
      return completedFuture(false);
    }
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    new ClosedStreamReplay(
            state,
            command.getClosure(),
            (position, callback) ->
                readBlocks(
                    stream.getStreamId(),
                    command.getArchiveId(),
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

  private static <T> CompletableFuture<T> runOnLoop(
      EventLoop loop, Supplier<CompletableFuture<T>> task) {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    CompletableFuture<T> result = start.thenCompose(_ -> task.get());
    loop.execute(() -> start.complete(true));
    return result;
  }
}
