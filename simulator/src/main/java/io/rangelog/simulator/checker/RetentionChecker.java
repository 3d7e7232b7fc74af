package io.rangelog.simulator.checker;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.Locations;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.BlockModel;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Occurrence;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.observation.Tile;
import io.rangelog.simulator.observation.TopicView;
import java.util.List;

/**
 * I2: a stream is removed only when its records are older than retention in elapsed time. Locating
 * a cursor skips no record, and refuses it only if a removed stream had a record above it.
 */
final class RetentionChecker implements ClusterListener {
  private static final long EARLIEST_POSITION = -1;

  private final ClusterModel model;

  RetentionChecker(ClusterModel model) {
    this.model = model;
  }

  @Override
  public void onStreamRemoval(StreamModel stream) {
    long retentionNanos = model.getTopic(stream.getTopicId()).retentionNanos();
    for (BlockModel block : stream.getBlocksAfter(0)) {
      long ageNanos = model.getNowNanos() - block.appendNanos();
      if (ageNanos < retentionNanos && block.occurrences().stream().anyMatch(Occurrence::isValid)) {
        throw new Violation(
            Property.I2,
            "%s was removed with a record of age %d ns, below retention %d ns",
            stream,
            ageNanos,
            retentionNanos);
      }
    }
  }

  @Override
  public void onTopicDeletion(TopicView topic) {
    if (!model.getHistory().hasDeletionRequest(topic.name())) {
      throw new Violation(Property.I2, "%s was deleted without a request", topic.name());
    }
  }

  @Override
  public void onControlResponse(ControlRequest request, ControlResponse response) {
    if (!response.hasLocations()) {
      return;
    }
    List<StreamModel> streams = model.findStreams(findTopicId(request));
    for (IntervalPosition requested : request.getLocate().getPositionsList()) {
      HashInterval requestedInterval = HashInterval.fromProto(requested.getInterval());
      for (Locations.Location location : response.getLocations().getLocationsList()) {
        HashInterval interval = HashInterval.fromProto(location.getInterval());
        if (!interval.overlaps(requestedInterval)) {
          continue;
        }
        if (location.getExpired()) {
          checkRefusal(streams, requested.getPosition());
        } else {
          checkSkip(
              streams,
              interval.intersect(requestedInterval),
              requested.getPosition(),
              location.getPosition());
        }
      }
    }
  }

  private long findTopicId(ControlRequest request) {
    // The name may have passed to a new topic since the coordinator's last applied command.
    if (request.getTopicId() != 0) {
      return request.getTopicId();
    }
    return model.getTopics().stream()
        .filter(topic -> topic.name().equals(request.getTopicName()))
        .mapToLong(TopicView::topicId)
        .findFirst()
        .orElse(request.getTopicId());
  }

  /** An accepted loss seals a stream's segments above the end of its surviving blocks. */
  private boolean mayHaveLostRecordsAfter(StreamModel stream, long position) {
    return model.getHistory().isLossAccepted()
        && stream.getMetadata().tiles().stream()
            .anyMatch(tile -> tile.endPosition() > Math.max(position, stream.getEndPosition()));
  }

  private void checkRefusal(List<StreamModel> streams, long position) {
    for (StreamModel stream : streams) {
      if (position != EARLIEST_POSITION
          && stream.isRemoved()
          && (!stream.findOccurrences(HashInterval.ALL, position, Tile.OPEN_END).isEmpty()
              || mayHaveLostRecordsAfter(stream, position))) {
        return;
      }
    }
    throw new Violation(
        Property.I2, "position %d was refused, but no record after it was deleted", position);
  }

  private void checkSkip(
      List<StreamModel> streams, HashInterval interval, long position, long locatedPosition) {
    for (StreamModel stream : streams) {
      for (Occurrence skipped : stream.findOccurrences(interval, position, locatedPosition)) {
        if (skipped.isValid()
            && !(position == EARLIEST_POSITION
                && skipped.record().mayBeExpired(model.getNowNanos()))) {
          throw new Violation(
              Property.I2,
              "position %d was located at %d, past %s",
              position,
              locatedPosition,
              skipped);
        }
      }
    }
  }
}
