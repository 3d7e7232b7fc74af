package io.rangelog.client.control;

import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.RestoreProgress;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Takes all shards through the steps of a restore from an archive. */
record ArchiveRestore(
    EventLoop loop,
    ControlClient control,
    int shardCount,
    CompletableFuture<RestoreProgress> future) {
  /** The first shard selects the source cluster for all. */
  void startRestore(RestoreFromArchive request) {
    RestoreFromArchive check =
        request.toBuilder().setStep(RestoreFromArchive.Step.CHECK).setReportsDamage(true).build();
    pollShard(
        0,
        check,
        progress ->
            runStep(check.toBuilder().setSourceClusterId(progress.getSourceClusterId()).build()));
  }

  private void runStep(RestoreFromArchive request) {
    List<RestoreProgress> results = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      pollShard(
          shard,
          request,
          progress -> {
            results.add(progress);
            if (results.size() == shardCount) {
              finishStep(request, results);
            }
          });
    }
  }

  private void finishStep(RestoreFromArchive request, List<RestoreProgress> results) {
    if (request.getStep() != RestoreFromArchive.Step.IMPORT_TOPICS) {
      runStep(request.toBuilder().setStepValue(request.getStepValue() + 1).build());
      return;
    }
    RestoreProgress oldest =
        results.stream()
            .min(Comparator.comparingLong(RestoreProgress::getPointTimeNanos))
            .orElseThrow();
    future.complete(
        oldest.toBuilder()
            .setHasDamagedRecords(results.stream().anyMatch(RestoreProgress::getHasDamagedRecords))
            .clearEarlierTopics()
            .addAllEarlierTopics(
                results.stream()
                    .flatMap(result -> result.getEarlierTopicsList().stream())
                    .sorted(Comparator.comparing(RestoreProgress.EarlierTopic::getName))
                    .toList())
            .setOtherTopicsTimeNanos(
                results.stream()
                    .mapToLong(
                        result ->
                            result.getEarlierTopicsCount() == 0
                                ? result.getPointTimeNanos()
                                : result.getOtherTopicsTimeNanos())
                    .min()
                    .orElseThrow())
            .clearOtherSourceUris()
            .addAllOtherSourceUris(
                results.stream()
                    .flatMap(result -> result.getOtherSourceUrisList().stream())
                    .distinct()
                    .sorted()
                    .toList())
            .setTopicCount(results.stream().mapToInt(RestoreProgress::getTopicCount).sum())
            .build());
  }

  private void pollShard(
      int shard, RestoreFromArchive request, Consumer<RestoreProgress> onFinished) {
    if (future.isDone()) {
      return;
    }
    control.sendRequest(
        ControlRequest.newBuilder().setShard(shard).setRestoreFromArchive(request),
        response -> {
          if (response.getRestoreProgress().getPending()) {
            loop.schedule(
                TimeUnit.MILLISECONDS.toNanos(100), () -> pollShard(shard, request, onFinished));
          } else {
            onFinished.accept(response.getRestoreProgress());
          }
        },
        future::completeExceptionally);
  }
}
