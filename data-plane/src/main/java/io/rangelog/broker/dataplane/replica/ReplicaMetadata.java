package io.rangelog.broker.dataplane.replica;

import com.google.protobuf.ByteString;
import io.rangelog.broker.metadata.proto.TopicRecord;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.OwnershipMarkers;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.StoredStream;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.Marker;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.Storage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The encoding of what a copy stores beside its blocks. */
final class ReplicaMetadata {
  private static final int FORMAT_VERSION = 1;

  private ReplicaMetadata() {}

  static StoredStream createMetadata(StreamDescriptor descriptor) {
    return StoredStream.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setStream(descriptor)
        .setMarkers(OwnershipMarkers.getDefaultInstance())
        .build();
  }

  /** Returns {@code metadata} with the open and end markers of {@code block}, if it lacks any. */
  static Optional<StoredStream> addMarkers(StoredStream metadata, Block block) {
    List<OwnershipMarkers.Entry> stored = metadata.getMarkers().getEntriesList();
    if (!metadata.hasMarkers()
        || (!stored.isEmpty() && stored.getLast().getPosition() >= block.getLastPosition())) {
      return Optional.empty();
    }
    List<OwnershipMarkers.Entry> added =
        block.readMarkers().stream()
            .filter(
                marker ->
                    marker.getKind() == Marker.Kind.OPEN || marker.getKind() == Marker.Kind.END)
            .map(
                marker ->
                    OwnershipMarkers.Entry.newBuilder()
                        .setPosition(block.getLastPosition())
                        .setMarker(marker.toBuilder().clearSuccessor())
                        .build())
            .toList();
    if (added.isEmpty()) {
      return Optional.empty();
    }
    StoredStream.Builder updated = metadata.toBuilder();
    updated.getMarkersBuilder().addAllEntries(added);
    return Optional.of(updated.build());
  }

  /** Returns {@code metadata} with {@code topic}, if that is later than the stored record. */
  static Optional<StoredStream> updateTopic(StoredStream metadata, TopicRecord topic) {
    TopicRecord stored = metadata.getStream().getTopic();
    if (topic.getSettingsVersion() <= stored.getSettingsVersion()
        && topic.getAppliedScopeChangeCount() <= stored.getAppliedScopeChangeCount()
        && topic.getRecoveryLog().getVersion() <= stored.getRecoveryLog().getVersion()) {
      return Optional.empty();
    }
    StoredStream.Builder updated = metadata.toBuilder();
    updated.getStreamBuilder().setTopic(topic);
    return Optional.of(updated.build());
  }

  /**
   * Returns {@code descriptor} with the stored recovery log. A repeated Close would otherwise
   * rewrite the metadata after each recovery in the topic.
   */
  static StreamDescriptor retainRecoveryLog(StoredStream metadata, StreamDescriptor descriptor) {
    TopicRecord stored = metadata.getStream().getTopic();
    if (!stored.hasRecoveryLog()) {
      return descriptor;
    }
    StreamDescriptor.Builder updated = descriptor.toBuilder();
    updated.getTopicBuilder().setRecoveryLog(stored.getRecoveryLog());
    return updated.build();
  }

  /**
   * Returns whether a rebuild needs a copy although the shard knows its stream as closed: it has a
   * lost run, or later settings than {@code settingsVersionsByTopicId}, which this updates.
   */
  static boolean hasRebuildEvidence(
      @Nullable RecoveredStream stream, Map<Long, Long> settingsVersionsByTopicId) {
    if (stream == null) {
      return false;
    }
    StoredStream metadata = parseMetadata(stream);
    long topicId = metadata.getStream().getTopicId();
    long settingsVersion = metadata.getStream().getTopic().getSettingsVersion();
    if (settingsVersion > settingsVersionsByTopicId.getOrDefault(topicId, 0L)) {
      settingsVersionsByTopicId.put(topicId, settingsVersion);
      return true;
    }
    return metadata.getClosure().getRunsList().stream().anyMatch(SealedRun::getLost);
  }

  static CopyList.Copy.Builder describeCopy(StreamReplica replica) {
    StoredStream metadata = replica.getMetadata();
    CopyList.Copy.Builder copy =
        CopyList.Copy.newBuilder()
            .setStream(metadata.getStream())
            .setLastPosition(replica.getLastUsablePosition())
            .setLastRecordPosition(replica.getLastRecordPosition())
            .setReplicatedPosition(replica.getReplicatedPosition())
            .setCommittedPosition(replica.getCommittedPosition())
            .setStoredCommittedPosition(metadata.getCommittedPosition());
    if (metadata.hasClosure()) {
      copy.setClosure(metadata.getClosure());
    } else if (metadata.hasMarkers() && !metadata.getDamaged()) {
      // The metadata of a damaged copy may be older than its blocks.
      copy.setMarkers(metadata.getMarkers());
    }
    return copy;
  }

  static StoredStream parseMetadata(RecoveredStream stream) {
    StoredStream metadata = Messages.parse(StoredStream.parser(), stream.metadata().toByteArray());
    if (metadata.getFormatVersion() != FORMAT_VERSION) {
      throw new MalformedDataException(
          "stream %016x has unsupported metadata version %d"
              .formatted(stream.streamId(), metadata.getFormatVersion()));
    }
    return metadata;
  }

  /**
   * Writes two messages, which parse as one. The first has the replica list and the topic, which
   * are most of the bytes and the same for many streams.
   */
  static void writeMetadata(Storage storage, StoredStream metadata) {
    StoredStream.Builder shared = StoredStream.newBuilder();
    shared.getStreamBuilder().addAllReplicas(metadata.getStream().getReplicasList());
    if (metadata.getStream().hasTopic()) {
      shared.getStreamBuilder().setTopic(metadata.getStream().getTopic());
    }
    StoredStream.Builder own = metadata.toBuilder();
    own.getStreamBuilder().clearReplicas().clearTopic();
    ByteString prefix = shared.build().toByteString();
    storage.putStreamMetadata(
        metadata.getStream().getStreamId(),
        prefix.concat(own.build().toByteString()).toByteArray(),
        prefix.size());
  }
}
