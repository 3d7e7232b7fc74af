package io.rangelog.broker.coordinator.history;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.proto.ReplicaStatus;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Repeats Close for each disk's newest closed copy of an altered topic, until that copy stores the
 * present settings. A rebuild from closed copies alone would otherwise apply an outdated retention.
 */
public final class SettingsDriver {
  private record Update(
      long settingsVersion,
      Map<ReplicaId, Long> streamIdsByReplica,
      Map<ReplicaId, Long> pendingStreamIdsByReplica) {}

  private final CoordinatorContext services;
  private final Map<Long, Update> updatesByTopicId = new LinkedHashMap<>();

  public SettingsDriver(CoordinatorContext services) {
    this.services = services;
  }

  public void onReplicaStatus(ClosedStream stream, ReplicaId sender, ReplicaStatus status) {
    Update update = updatesByTopicId.get(stream.topicId());
    if (update != null && status.getSettingsVersion() >= update.settingsVersion()) {
      update.pendingStreamIdsByReplica().remove(sender, stream.streamId());
    }
  }

  public void onInterval() {
    updatesByTopicId.keySet().removeIf(topicId -> services.metadata().findTopic(topicId) == null);
    for (Topic topic : services.metadata().getTopics()) {
      if (topic.getSettingsVersion() == 0) {
        continue;
      }
      Update update = updatesByTopicId.get(topic.getTopicId());
      if (update == null
          || update.settingsVersion() != topic.getSettingsVersion()
          || hasRemovedCopy(update)) {
        update = createUpdate(topic);
        updatesByTopicId.put(topic.getTopicId(), update);
      }
      update.pendingStreamIdsByReplica().forEach(this::sendCloseIfListed);
    }
  }

  /** Skips the streams without records, which are deleted at any age. */
  private static Update createUpdate(Topic topic) {
    Map<ReplicaId, Long> streamIdsByReplica = new LinkedHashMap<>();
    for (ClosedStream stream : topic.listStreamsWithCopies()) {
      if (stream.computeLastRecordPosition() > 0) {
        stream.replicas().forEach(replica -> streamIdsByReplica.put(replica, stream.streamId()));
      }
    }
    return new Update(
        topic.getSettingsVersion(), streamIdsByReplica, new LinkedHashMap<>(streamIdsByReplica));
  }

  /** Returns whether a selected copy has left its disk, whose older copies may be outdated. */
  private boolean hasRemovedCopy(Update update) {
    return update.streamIdsByReplica().entrySet().stream()
        .anyMatch(copy -> findListingStream(copy.getKey(), copy.getValue()) == null);
  }

  private @Nullable ClosedStream findListingStream(ReplicaId replica, long streamId) {
    ClosedStream stream = services.metadata().findClosedStream(streamId);
    return stream != null && stream.replicas().contains(replica) ? stream : null;
  }

  private void sendCloseIfListed(ReplicaId replica, long streamId) {
    ClosedStream stream = findListingStream(replica, streamId);
    if (stream != null
        && services.brokers().getView().isAlive(replica.brokerId())
        && services.brokers().getCurrentReplica(replica).equals(replica)) {
      services.sender().sendClose(replica.brokerId(), stream);
    }
  }
}
