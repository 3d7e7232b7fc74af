package io.rangelog.broker.archive;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.delivery.BlockSource;
import io.rangelog.broker.dataplane.delivery.DeliveryService;
import io.rangelog.broker.dataplane.delivery.Ownership;
import io.rangelog.broker.dataplane.delivery.StreamView;
import io.rangelog.broker.metadata.ArchiveRef;
import io.rangelog.broker.proto.ArchiveStatus;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.StreamClosure;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.broker.security.AccessControl;
import io.rangelog.protocol.IntervalSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The archived streams to which coordinators have routed consumers. Only the data loop uses this.
 */
final class ServedStreams {
  private static final Logger LOG = LoggerFactory.getLogger(ServedStreams.class);

  /** A consumer that returns later is redirected, and its next lookup repeats the command. */
  private static final long IDLE_TIMEOUT_NANOS = JobQueue.COMMAND_TIMEOUT_NANOS;

  /** No Delete reaches a broker without a copy, so it asks whether its streams still exist. */
  private static final long REPORT_INTERVAL_NANOS = 1_000_000_000;

  private record Entry(StreamCommand.Archive command, ArchiveSource source) {}

  private final DataContext context;
  private final ArchiveRuntime runtime;
  private final List<ReadLoop> readLoops;

  private final RecentResults recentResults;
  private final ArchiveProbe probe;
  private final DeliveryService delivery;
  private final @Nullable AccessControl accessControl;
  private final Consumer<ArchiveStatus> statusSender;
  private final BiConsumer<ArchiveRef, Throwable> failureListener;
  private final Map<Long, Entry> entriesByStreamId = new LinkedHashMap<>();

  /** {@code failureListener} is called on a read loop. */
  ServedStreams(
      DataContext context,
      ArchiveRuntime runtime,
      ArchiveProbe probe,
      DeliveryService delivery,
      @Nullable AccessControl accessControl,
      Consumer<ArchiveStatus> statusSender,
      BiConsumer<ArchiveRef, Throwable> failureListener) {
    this.context = context;
    this.runtime = runtime;
    // One row group is fetched while another is decoded.
    this.readLoops =
        runtime.readLoops().stream()
            .map(loop -> new ReadLoop(loop, runtime.ownSizes().rowGroupBytes() * 5L / 2))
            .toList();

    this.recentResults =
        new RecentResults((long) runtime.ownSizes().rowGroupBytes() * readLoops.size());
    this.probe = probe;
    this.delivery = delivery;
    this.accessControl = accessControl;
    this.statusSender = statusSender;
    this.failureListener = failureListener;
    context.loop().scheduleRepeating(REPORT_INTERVAL_NANOS, this::reportStreams);
  }

  void serveStream(StreamDescriptor stream, StreamCommand.Archive command) {
    long streamId = stream.getStreamId();
    if (accessControl != null) {
      accessControl.addStream(streamId, stream.getTopicId());
    }
    Entry entry = entriesByStreamId.get(streamId);
    if (entry == null || !entry.command().equals(command)) {
      entry = publishStream(stream, command);
      entriesByStreamId.put(streamId, entry);
    }
    entry.source().markUsed(context.loop());
  }

  void onTick() {
    long minUseNanos = context.loop().getMonotonicNanos() - IDLE_TIMEOUT_NANOS;
    List<Long> idleStreamIds =
        entriesByStreamId.entrySet().stream()
            .filter(entry -> entry.getValue().source().getLastUseNanos() < minUseNanos)
            .map(Map.Entry::getKey)
            .toList();
    idleStreamIds.forEach(this::removeStream);
  }

  void stopServing(ArchiveRef archive) {
    Entry entry = entriesByStreamId.get(archive.streamId());
    if (entry != null && entry.command().getArchiveId() == archive.archiveId()) {
      removeStream(archive.streamId());
    }
  }

  private void reportStreams() {
    entriesByStreamId.forEach(
        (streamId, entry) ->
            statusSender.accept(
                ArchiveStatus.newBuilder()
                    .setStreamId(streamId)
                    .setArchiveId(entry.command().getArchiveId())
                    .setJobId(streamId)
                    .setIsServed(true)
                    .build()));
  }

  private void removeStream(long streamId) {
    entriesByStreamId.remove(streamId);
    recentResults.removeStream(streamId);
    delivery.overrideView(streamId, null);
    if (accessControl != null && context.storage().findStream(streamId) == null) {
      accessControl.removeStream(streamId);
    }
  }

  private Entry publishStream(StreamDescriptor stream, StreamCommand.Archive command) {
    ArchiveRef archive = new ArchiveRef(stream.getStreamId(), command.getArchiveId());
    StreamClosure closure = command.getClosure();
    AtomicBoolean hasFailed = new AtomicBoolean();
    ArchiveSource source =
        new ArchiveSource(
            runtime,
            readLoops,
            recentResults,
            ArchiveService.getGenerations(stream),
            archive,
            IntervalSet.fromProto(
                closure.getRunsList().stream().map(SealedRun::getInterval).toList()),
            failure -> {
              if (!hasFailed.getAndSet(true)) {
                LOG.warn(
                    "Archive {} cannot be read: {}",
                    archive,
                    ArchiveStore.describeFailure(failure));
              }
              failureListener.accept(archive, failure);
            });
    if (command.getAction() == StreamCommand.Archive.Action.SERVE_KEYS) {
      BlockSource keySource =
          new KeyReadSource(
              source,
              delivery.getLocalSource(),
              () -> probe.getCheck().getWorking() && !hasFailed.get(),
              () -> hasFailed.set(true));
      delivery.overrideView(
          archive.streamId(),
          local -> local.complete() ? local.withRemoteSource(keySource) : local);
    } else {
      StreamView view =
          new StreamView(
              stream.getTopicId(),
              Ownership.fromSealedRuns(closure.getRunsList()),
              closure.getEndPosition(),
              /* complete= */ true,
              /* advancing= */ true,
              source);
      delivery.overrideView(archive.streamId(), _ -> view);
    }
    return new Entry(command, source);
  }
}
