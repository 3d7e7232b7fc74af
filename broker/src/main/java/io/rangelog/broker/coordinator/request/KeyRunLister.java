package io.rangelog.broker.coordinator.request;

import io.rangelog.broker.coordinator.archive.ArchiveRoutes;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.Location;
import io.rangelog.broker.metadata.LossSpans;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.KeyLocations;
import io.rangelog.protocol.proto.KeyRun;
import io.rangelog.protocol.proto.LocateKey;
import io.rangelog.protocol.proto.StreamRoute;
import java.util.List;
import java.util.Optional;

/** Lists the runs that may have records of one key, from the newest to the oldest. */
final class KeyRunLister {
  /** Each archived run makes some brokers prepare to serve it. */
  private static final int MAX_RUN_COUNT = 32;

  /** Returns the brokers that serve a stream. */
  interface RouteFinder {
    StreamRoute createRoute(long streamId, HashInterval interval);
  }

  private final ShardMetadata metadata;
  private final ArchiveRoutes archiveRoutes;
  private final RouteFinder routes;

  KeyRunLister(ShardMetadata metadata, ArchiveRoutes archiveRoutes, RouteFinder routes) {
    this.metadata = metadata;
    this.archiveRoutes = archiveRoutes;
    this.routes = routes;
  }

  /** The answer is final, so the leadership must have been confirmed after the request arrived. */
  KeyLocations listRuns(Topic topic, LocateKey request) {
    long hash = request.getKeyHash();
    IntervalMap.Entry<Long> floor = topic.getFloor(hash);
    KeyLocations.Builder response = KeyLocations.newBuilder();
    HashInterval interval = floor.interval();
    long position = request.getThroughPosition();
    for (int count = 0; position > floor.value(); count++) {
      if (count == MAX_RUN_COUNT) {
        response.setNextPosition(position);
        break;
      }
      Run run = topic.findRunBefore(hash, position);
      long endPosition = Math.max(floor.value(), run == null ? 0 : run.endPosition());
      if (endPosition < position) {
        // Retention has left a gap, in which other keys may still have a run.
        interval = selectPart(topic.locate(interval, endPosition), hash);
      }
      if (run == null || endPosition == floor.value()) {
        break;
      }
      interval = interval.intersect(run.interval());
      KeyRun keyRun =
          KeyRun.newBuilder()
              .setStreamId(run.streamId())
              .setAfterPosition(Math.max(run.startPosition(), floor.value()))
              .setThroughPosition(Math.min(run.endPosition(), position))
              .build();
      if (!tryAddRun(topic, run, keyRun, response)) {
        break;
      }
      position = run.startPosition();
    }
    return response.setInterval(interval.toProto()).build();
  }

  /** Returns false if no search can pass {@code run}. */
  private boolean tryAddRun(Topic topic, Run run, KeyRun keyRun, KeyLocations.Builder response) {
    if (run.lost() && topic.isEmptyLostRun(run)) {
      return true;
    }
    if (run.lost()) {
      // Producers may resend what the error reports, which is unsafe while the loss is pending.
      if (topic.getProducerScopes().isLossPending(run.interval(), run.startPosition())) {
        response.addLocationsBuilder().setRun(keyRun);
        response.setNextPosition(run.startPosition());
      } else {
        response
            .getLostRunBuilder()
            .setAfterPosition(new LossSpans(topic).getStartPosition(run))
            .setThroughPosition(run.endPosition());
      }
      return false;
    }
    ClosedStream closed = metadata.findClosedStream(run.streamId());
    if (closed != null && run.lastRecordPosition() <= keyRun.getAfterPosition()) {
      return true;
    }
    Optional<String> damage = archiveRoutes.findDamage(run.streamId());
    if (damage.isPresent()) {
      response.setArchiveDamage(damage.get());
      return false;
    }
    response
        .addLocationsBuilder()
        .setRun(keyRun)
        .setIsInArchive(closed != null && archiveRoutes.isServedFromArchive(closed))
        .addAllReplicaAddresses(
            routes.createRoute(run.streamId(), HashInterval.ALL).getReplicasList().stream()
                .map(BrokerEndpoint::getAddress)
                .toList());
    return true;
  }

  private static HashInterval selectPart(List<IntervalMap.Entry<Location>> entries, long hash) {
    return entries.stream()
        .map(IntervalMap.Entry::interval)
        .filter(interval -> interval.contains(hash))
        .findFirst()
        .orElseThrow();
  }
}
