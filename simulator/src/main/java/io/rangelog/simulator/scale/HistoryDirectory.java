package io.rangelog.simulator.scale;

import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.SnapshotDecoder;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.proto.StoredStream;
import io.rangelog.consensus.proto.SnapshotHeader;
import io.rangelog.consensus.proto.StoredRecord;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.file.FileDisk;
import io.rangelog.runtime.netty.NettyRuntime;
import io.rangelog.storage.StateLog;
import io.rangelog.storage.Storage;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.engine.LogStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Gives a real data directory what broker 0 of a {@link SyntheticHistory} holds: the shard's
 * snapshot, and its share of the closed streams with one record each.
 */
final class HistoryDirectory {
  private static final String RAFT_LOG_PREFIX = "raft-shard-0-";

  private HistoryDirectory() {}

  /**
   * Replaces the topics of a stopped, sole broker with one shard, and returns the count of streams.
   *
   * @param minStreamCount is reached with copies of other brokers' streams
   * @throws IllegalArgumentException if the directory has streams, or no such broker
   */
  static int writeHistory(Path dataDirectory, byte[] snapshot, int minStreamCount)
      throws IOException {
    if (!Files.isDirectory(dataDirectory)) {
      throw new IllegalArgumentException(dataDirectory + " is not a data directory");
    }
    CompletableFuture<Integer> result = new CompletableFuture<>();
    try (FileDisk disk = new FileDisk(dataDirectory, Duration.ZERO, result::completeExceptionally);
        NettyRuntime runtime = new NettyRuntime("history", result::completeExceptionally)) {
      EventLoop loop = runtime.createLoop("data");
      Storage storage = LogStorage.open(StorageConfig.createDefault(), disk, loop);
      List<String> logNames =
          storage.getRecoveredStateLogNames().stream()
              .filter(name -> name.startsWith("raft-shard-"))
              .toList();
      if (!storage.getRecoveredStreams().isEmpty()
          || logNames.size() != 1
          || !logNames.getFirst().startsWith(RAFT_LOG_PREFIX)) {
        throw new IllegalArgumentException(
            dataDirectory + " must belong to a broker with one shard and no topic");
      }
      loop.execute(
          () -> {
            int streamCount = writeStreams(storage, snapshot, minStreamCount);
            // A restart finds a week of streams in a checkpoint, and not in the write-ahead log.
            long delayNanos = StorageConfig.createDefault().checkpointIntervalNanos() * 2;
            replaceSnapshot(
                storage.openStateLog(logNames.getFirst(), loop),
                snapshot,
                () -> loop.schedule(delayNanos, () -> result.complete(streamCount)));
          });
      return result.join();
    }
  }

  private static void replaceSnapshot(StateLog log, byte[] snapshot, Runnable onDurable) {
    List<StoredRecord> records =
        log.takeRecoveredEntries().stream()
            .map(entry -> Messages.parse(StoredRecord.parser(), entry))
            .toList();
    StoredRecord last = records.getLast();
    long lastIndex = last.getFirstIndex() + last.getEntriesCount() - 1;
    StoredRecord record =
        last.toBuilder()
            .clearEntries()
            .setCommitIndex(lastIndex)
            .setFirstIndex(lastIndex + 1)
            .setSnapshot(
                SnapshotHeader.newBuilder()
                    .setIndex(lastIndex)
                    .setTerm(last.getTerm())
                    .setMembership(records.getFirst().getEntries(0).getMembership()))
            .build();
    log.replace(List.of(record.toByteArray(), snapshot), onDurable);
  }

  private static int writeStreams(Storage storage, byte[] snapshot, int minStreamCount) {
    SnapshotDecoder decoder = new SnapshotDecoder(0, snapshot);
    while (decoder.decodeNext()) {}
    Topic topic = decoder.getMetadata().getTopics().iterator().next();
    Predicate<ClosedStream> isOwn = stream -> ReplicaId.getBrokerIds(stream.replicas()).contains(0);
    List<ClosedStream> streams =
        new ArrayList<>(topic.getClosedStreams().stream().filter(isOwn).toList());
    topic.getClosedStreams().stream()
        .filter(isOwn.negate())
        .limit(Math.max(0, minStreamCount - streams.size()))
        .forEach(streams::add);
    WireWriter record = new WireWriter();
    RecordView.write(record, new byte[] {1}, new byte[] {2}, new byte[0]);
    for (ClosedStream stream : streams) {
      storage.putStreamMetadata(stream.streamId(), createMetadata(stream).toByteArray());
      BlockBuilder block = new BlockBuilder(stream.streamId());
      block.addRecord(
          stream.runs().getFirst().interval().first(), record.getArray(), 0, record.getSize());
      storage.append(block.buildRecordBlock(stream.endPosition(), List.of()));
    }
    return streams.size();
  }

  private static StoredStream createMetadata(ClosedStream stream) {
    StoredStream.Builder metadata = StoredStream.newBuilder().setFormatVersion(1);
    metadata.getStreamBuilder().setStreamId(stream.streamId()).setTopicId(stream.topicId());
    for (ReplicaId replica : stream.replicas()) {
      metadata
          .getStreamBuilder()
          .addReplicasBuilder()
          .setDiskId(replica.diskId())
          .getEndpointBuilder()
          .setBrokerId(replica.brokerId());
    }
    metadata.getClosureBuilder().setEndPosition(stream.endPosition());
    for (Run run : stream.runs()) {
      metadata
          .getClosureBuilder()
          .addRunsBuilder()
          .setInterval(run.interval().toProto())
          .setStartPosition(run.startPosition())
          .setEndPosition(run.endPosition());
    }
    return metadata.build();
  }
}
