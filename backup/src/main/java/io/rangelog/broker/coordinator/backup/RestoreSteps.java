package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.BackupStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.Responses;
import io.rangelog.broker.metadata.ArchiveGenerations;
import io.rangelog.broker.metadata.ArchiveLedger;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.BackupChange;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.RestoreSource;
import io.rangelog.broker.proto.ImportRecord;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.RestoreProgress;
import io.rangelog.protocol.proto.StatusCode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries out the steps of {@code cluster restore --from} on one shard. Each may be repeated. */
public final class RestoreSteps {
  private final CoordinatorContext services;
  private final ShardContext<?> context;
  private final Backups backups;
  private final ShardMetadata metadata;
  private final Consumer<Boolean> lockListener;

  // The point that was last requested.
  private RestoreFromArchive loadedRequest = RestoreFromArchive.getDefaultInstance();
  private @Nullable CompletableFuture<RestorePlan> load;
  private TopicChecks topicChecks = new TopicChecks();
  private long lastUseNanos;

  private @Nullable CompletableFuture<?> topicImport;
  private @Nullable CompletableFuture<Boolean> recheck;

  /**
   * {@code lockListener} gets true before the first change is proposed, and false after the last.
   */
  public RestoreSteps(
      CoordinatorContext services,
      ShardContext<?> context,
      Backups backups,
      Consumer<Boolean> lockListener) {
    this.services = services;
    this.context = context;
    this.backups = backups;
    this.metadata = services.metadata();
    this.lockListener = lockListener;
  }

  public void onRequest(RestoreFromArchive request, Consumer<ControlResponse> responder) {
    if (request.getSourceClusterId() != ClusterIds.NONE) {
      runStep(
          request.toBuilder().clearStep().clearReportsDamage().build(),
          request.getStep(),
          responder);
      return;
    }
    awaitResult(
        backups.runTask(
            metadata.getShard(),
            store -> store.selectSource(request).listClusterIds().thenApply(this::selectClusterId)),
        responder,
        clusterId ->
            onRequest(request.toBuilder().setSourceClusterId(clusterId).build(), responder));
  }

  private long selectClusterId(List<Long> clusterIds) {
    List<Long> otherIds =
        clusterIds.stream()
            .filter(id -> id != ClusterIds.NONE && id != backups.getArchive().getClusterId())
            .toList();
    if (otherIds.size() != 1) {
      throw new IllegalArgumentException(
          otherIds.isEmpty()
              ? "the archive has no backup of a cluster with another ID"
              : "the archive has backups of the clusters %s; select one with --source-cluster"
                  .formatted(otherIds.stream().map(ClusterIds::formatId).toList()));
    }
    return otherIds.getFirst();
  }

  private Optional<RestoreSource> findSource() {
    ArchiveLedger ledger = metadata.getArchiveLedger();
    return ledger
        .findRunningRestore()
        .or(() -> ledger.getGenerations().findSource(ledger.getGeneration()));
  }

  private void runStep(
      RestoreFromArchive request,
      RestoreFromArchive.Step step,
      Consumer<ControlResponse> responder) {
    RestoreSource source = findSource().orElse(null);
    if (source == null) {
      startRestore(request, step, responder);
    } else if (!source.getRequest().equals(request)) {
      refuseRequest(
          "this cluster is restored from another source or with other options; start a new cluster",
          responder);
    } else if (metadata.getArchiveLedger().findRunningRestore().isEmpty()) {
      reportResult(source, step, responder);
    } else {
      awaitLoad(
          loadPoint(request, selector -> selector.checkSource(source)),
          responder,
          plan -> continueRestore(plan, step, responder));
    }
  }

  /** The operator may have repaired or accepted the damage that the restore has found. */
  private void reportResult(
      RestoreSource source, RestoreFromArchive.Step step, Consumer<ControlResponse> responder) {
    DamageRecheck damage = new DamageRecheck(metadata, backups);
    if (!source.getHasDamagedRecords() || damage.hasRecordedDamage()) {
      recheck = null;
      responder.accept(createResponse(describeResult(source)));
      return;
    }
    if (step != RestoreFromArchive.Step.IMPORT_TOPICS) {
      // A client returns only the result of the last step. An earlier command's check is outdated.
      recheck = null;
      responder.accept(createResponse(describeResult(source).clearHasDamagedRecords()));
      return;
    }
    CompletableFuture<Boolean> check = recheck == null ? damage.checkImportedStreams() : recheck;
    if (!check.isDone()) {
      recheck = check;
      responder.accept(createResponse(RestoreProgress.newBuilder().setPending(true)));
      return;
    }
    recheck = null;
    awaitResult(
        check,
        responder,
        isDamaged -> {
          RestoreProgress.Builder result = describeResult(source).setHasDamagedRecords(isDamaged);
          damage.findFirstLossPosition().ifPresent(position -> limitTimes(result, position));
          responder.accept(createResponse(result));
        });
  }

  /** Lowers the times of {@code result} to before the records that follow {@code lossPosition}. */
  private static void limitTimes(RestoreProgress.Builder result, long lossPosition) {
    long maxNanos = Math.max(0, lossPosition - ShardImporter.CLOCK_MARGIN_NANOS);
    result
        .setPointTimeNanos(Math.min(result.getPointTimeNanos(), maxNanos))
        .setOtherTopicsTimeNanos(Math.min(result.getOtherTopicsTimeNanos(), maxNanos))
        .getEarlierTopicsBuilderList()
        .forEach(topic -> topic.setPointTimeNanos(Math.min(topic.getPointTimeNanos(), maxNanos)));
  }

  private RestoreProgress.Builder describeResult(RestoreSource source) {
    RestoreProgress.Builder result =
        createProgress(source).setTopicCount(metadata.getTopics().size());
    for (RestoreSource.EarlierPoint point : source.getEarlierPointsList()) {
      for (long topicId : point.getTopicIdsList()) {
        Topic topic = metadata.findTopic(topicId);
        if (topic != null) {
          result
              .addEarlierTopicsBuilder()
              .setName(topic.getName())
              .setPointTimeNanos(point.getTimeNanos());
        }
      }
      for (String name : point.getOmittedTopicNamesList()) {
        result
            .addEarlierTopicsBuilder()
            .setName(name)
            .setPointTimeNanos(point.getTimeNanos())
            .setIsOmitted(true);
      }
    }
    ArchiveGenerations generations = metadata.getArchiveLedger().getGenerations();
    return result.addAllOtherSourceUris(
        metadata.getTopics().stream()
            .flatMap(topic -> topic.getClosedStreams().stream())
            .filter(ClosedStream::isArchived)
            .flatMap(stream -> ArchiveChecks.listSources(generations, stream.getArchive()).stream())
            .map(RestoreFromArchive::getUri)
            .filter(uri -> !uri.equals(source.getRequest().getUri()))
            .distinct()
            .toList());
  }

  private void startRestore(
      RestoreFromArchive request,
      RestoreFromArchive.Step step,
      Consumer<ControlResponse> responder) {
    if (!metadata.isUnused()) {
      refuseRequest("this cluster has or had a topic; start a new cluster", responder);
    } else if (request.getSourceClusterId() == backups.getArchive().getClusterId()) {
      refuseRequest(
          "this cluster has the ID of the source; start a new cluster without the setting cluster-id",
          responder);
    } else if (step != RestoreFromArchive.Step.CHECK && step != RestoreFromArchive.Step.LOCK) {
      responder.accept(
          Responses.createFailure(StatusCode.UNAVAILABLE, "the coordinator knows of no restore"));
    } else {
      if (step == RestoreFromArchive.Step.CHECK
          && services.getElapsedNanos() - lastUseNanos
              > services.config().seal().prepareTimeoutNanos()) {
        // An earlier command has left it, and a running source has later points.
        discardLoad();
      }
      awaitLoad(
          loadPoint(request, PointSelector::selectPoints),
          responder,
          plan -> {
            RestoreSource source = plan.source();
            Optional<String> mismatch = findMismatch(request, plan.loaded().point());
            if (mismatch.isPresent()) {
              refuseRequest(mismatch.get(), responder);
            } else if (step == RestoreFromArchive.Step.CHECK) {
              responder.accept(createResponse(createProgress(source)));
            } else {
              lockShard(source, () -> runStep(request, step, responder));
            }
          });
    }
  }

  private void lockShard(RestoreSource source, Runnable onApplied) {
    if (findSource().isPresent()) {
      onApplied.run();
      return;
    }
    lockListener.accept(true);
    services
        .proposer()
        .propose(
            Change.newBuilder().setBackup(BackupChange.newBuilder().setStartRestore(source)),
            () -> {
              Optional<RestoreSource> running = metadata.getArchiveLedger().findRunningRestore();
              if (!running.equals(Optional.of(source))) {
                load = null;
              }
              lockListener.accept(running.isPresent());
              onApplied.run();
            });
  }

  private void continueRestore(
      RestorePlan plan, RestoreFromArchive.Step step, Consumer<ControlResponse> responder) {
    RestoreSource source = plan.source();
    RestoreProgress.Builder progress = createProgress(source);
    if (metadata.getArchiveLedger().findRunningRestore().isEmpty()) {
      runStep(source.getRequest(), step, responder);
    } else if (hasAnonymousProducers(plan) && !context.recordAnonymousProducers()) {
      responder.accept(createResponse(progress.setPending(true)));
    } else if (step == RestoreFromArchive.Step.LOCK) {
      // The brokers of a new cluster may not have marked their store yet.
      ArchiveStore.deliverOutcome(
          recordImport(source),
          services.loop(),
          _ -> responder.accept(createResponse(progress)),
          failure ->
              responder.accept(
                  Responses.createFailure(
                      StatusCode.UNAVAILABLE,
                      "the restore waits for this cluster's archive: "
                          + ArchiveStore.describeFailure(failure))));
    } else if (step == RestoreFromArchive.Step.IMPORT_GROUPS) {
      context.importGroups(
          plan.loaded().point().getGroups(), () -> responder.accept(createResponse(progress)));
    } else if (step != RestoreFromArchive.Step.IMPORT_TOPICS) {
      responder.accept(createResponse(progress));
    } else if (topicImport != null && topicImport.isCompletedExceptionally()) {
      reportInterruption(ArchiveStore.describeFailure(topicImport.exceptionNow()), responder);
      topicImport = null;
    } else {
      if (topicImport == null) {
        topicImport = new ShardImporter(services, backups, plan).importTopics();
        ArchiveStore.deliverOutcome(
            topicImport,
            services.loop(),
            _ -> {
              load = null;
              lockListener.accept(false);
            },
            _ -> {});
      }
      responder.accept(createResponse(progress.setPending(true)));
    }
  }

  /**
   * Withdraws the points of the empty shard, before any shard can write a point with topics. The
   * listing may be answered after the restore, so the log limits the numbers that count.
   */
  private CompletableFuture<?> recordImport(RestoreSource source) {
    Set<Long> numbers = new TreeSet<>(metadata.getArchiveLedger().getLiveSeries().keySet());
    long minLaterNumber =
        numbers.stream().reduce(ShardIds.getLocalId(metadata.getLastStreamId()), Math::max);
    return backups.runTask(
        metadata.getShard(),
        store ->
            store
                .listSeries()
                .thenCompose(
                    published -> {
                      published.stream()
                          .map(BackupStore.Series::number)
                          .filter(number -> number < minLaterNumber)
                          .forEach(numbers::add);
                      return store.writeImportRecord(
                          ImportRecord.newBuilder()
                              .setRequest(source.getRequest())
                              .addAllEarlierSeries(numbers)
                              .build());
                    }));
  }

  private Optional<String> findMismatch(RestoreFromArchive request, RestorePoint point) {
    if (point.getShardCount() != context.getShardCount()) {
      return Optional.of(
          "the source has %d shards, and this cluster has %d; start a new cluster with cluster.shardCount=%1$d"
              .formatted(point.getShardCount(), context.getShardCount()));
    }
    List<RestorePoint.Namespace> present = backups.listNamespaces();
    return point.getNamespacesList().stream()
        .filter(expected -> !request.getIgnoreNamespaces() && isNamespaceMissing(expected, present))
        .findFirst()
        .map(
            expected ->
                "%s had %s in the source, but not here, so resent records would be stored twice; %s, or pass --ignore-namespaces"
                    .formatted(
                        expected.getTokenName().isEmpty()
                            ? "each client"
                            : "token '" + expected.getTokenName() + "'",
                        expected.getNamespace().isEmpty()
                            ? "producer IDs without a namespace"
                            : "the producer namespace " + expected.getNamespace(),
                        expected.getTokenName().isEmpty()
                            ? "first create each producer's token with --no-isolation"
                            : "install the source's tokens file"));
  }

  /** Brokers must then refuse later tokens with a namespace, as after a switch to tokens. */
  private static boolean hasAnonymousProducers(RestorePlan plan) {
    RestorePoint point = plan.loaded().point();
    return !plan.source().getRequest().getIgnoreNamespaces()
        && (point.getHadAnonymousProducers()
            || point.getNamespacesList().contains(RestorePoint.Namespace.getDefaultInstance()));
  }

  /** A source without tokens has one entry without a name. */
  static boolean isNamespaceMissing(
      RestorePoint.Namespace expected, List<RestorePoint.Namespace> present) {
    if (expected.getTokenName().isEmpty()) {
      // Without a producing token, nothing shows that the source's producers will get no namespace.
      return present.isEmpty() || present.stream().anyMatch(each -> !each.getNamespace().isEmpty());
    }
    List<RestorePoint.Namespace> sameName =
        present.stream()
            .filter(each -> each.getTokenName().equals(expected.getTokenName()))
            .toList();
    return (sameName.isEmpty() ? present : sameName)
        .stream().noneMatch(each -> each.getNamespace().equals(expected.getNamespace()));
  }

  /** Repeated requests share one load, which may take longer than each of them. */
  private CompletableFuture<RestorePlan> loadPoint(
      RestoreFromArchive request, Function<PointSelector, CompletableFuture<RestorePlan>> task) {
    if (!request.equals(loadedRequest)) {
      discardLoad();
      loadedRequest = request;
    }
    if (load == null) {
      TopicChecks checks = topicChecks;

      load =
          backups.runTask(
              metadata.getShard(),
              store -> task.apply(new PointSelector(store.selectSource(request), request, checks)));
    }
    lastUseNanos = services.getElapsedNanos();
    return load;
  }

  private void discardLoad() {
    load = null;
    topicChecks = new TopicChecks();
  }

  /** Reading every tail can outlast the client's timeout, so the client polls meanwhile. */
  private void awaitLoad(
      CompletableFuture<RestorePlan> future,
      Consumer<ControlResponse> responder,
      Consumer<RestorePlan> onLoaded) {
    if (!future.isDone()) {
      responder.accept(createResponse(RestoreProgress.newBuilder().setPending(true)));
      return;
    }
    if (future.isCompletedExceptionally()) {
      load = null;
    }
    awaitResult(future, responder, onLoaded);
  }

  private <T> void awaitResult(
      CompletableFuture<T> future, Consumer<ControlResponse> responder, Consumer<T> onResult) {
    ArchiveStore.deliverOutcome(
        future,
        services.loop(),
        onResult,
        failure -> {
          String reason = ArchiveStore.describeFailure(failure);
          if (ArchiveStore.isTransient(failure)) {
            // The client repeats its request.
            responder.accept(
                Responses.createFailure(StatusCode.UNAVAILABLE, "cannot restore yet: " + reason));
          } else if (ArchiveStore.isOutage(failure)) {
            // Each repetition by the client would be answered as pending, so it would never end.
            reportInterruption(reason, responder);
          } else {
            refuseRequest(reason, responder);
          }
        });
  }

  private static void reportInterruption(String reason, Consumer<ControlResponse> responder) {
    responder.accept(
        Responses.createFailure(
            StatusCode.ACCEPTANCE_TIMEOUT,
            "the restore is interrupted; repeat the command: " + reason));
  }

  private static void refuseRequest(String reason, Consumer<ControlResponse> responder) {
    responder.accept(
        Responses.createFailure(StatusCode.INVALID_ARGUMENT, "cannot restore: " + reason));
  }

  private static RestoreProgress.Builder createProgress(RestoreSource source) {
    return RestoreProgress.newBuilder()
        .setSourceClusterId(source.getRequest().getSourceClusterId())
        .setPointTimeNanos(RestorePlan.getOldestTimeNanos(source))
        .setOtherTopicsTimeNanos(source.getPointTimeNanos())
        .setHasDamagedRecords(source.getHasDamagedRecords());
  }

  private static ControlResponse createResponse(RestoreProgress.Builder progress) {
    return ControlResponse.newBuilder().setRestoreProgress(progress).build();
  }
}
