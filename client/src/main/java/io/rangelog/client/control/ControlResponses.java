package io.rangelog.client.control;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Interval;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.KeyLocations;
import io.rangelog.protocol.proto.LocateKey;
import io.rangelog.protocol.proto.Locations;
import io.rangelog.protocol.proto.Routes;
import java.util.List;
import java.util.stream.Stream;

/** Inspects successful control responses before a state machine acts on them. */
final class ControlResponses {
  private ControlResponses() {}

  /** Throws {@link MalformedDataException} unless {@code response} answers {@code request}. */
  static void checkResponse(ControlRequest request, ControlResponse response) {
    boolean valid =
        switch (request.getBodyCase()) {
          case GET_CLUSTER_STATUS, INIT_CLUSTER -> response.hasClusterStatus();
          case LIST_TOPICS -> response.hasTopicList();
          case CREATE_TOPIC, ALTER_TOPIC, DELETE_TOPIC, DESCRIBE_TOPIC -> response.hasTopicState();
          case GET_ROUTES ->
              toSet(response.getRoutes().getRunsList().stream().map(Routes.Run::getInterval))
                  .equals(IntervalSet.ALL);
          case LOCATE -> answersLocate(request, response.getLocations());
          case LOCATE_KEY -> answersLocateKey(request.getLocateKey(), response);
          case FORCE_OPERATIONS -> response.hasForcedProgress();
          case LIST_SEALS -> response.hasSealList();
          case LIST_UPLOADS -> response.hasUploadList();
          case SET_BROKER_MODE -> response.hasBrokerMode();
          case DECLARE_BROKER_LOST -> response.hasBrokerLost();
          case RESTORE_CLUSTER -> response.getRestoreApplied();
          case RESTORE_FROM_ARCHIVE -> response.hasRestoreProgress();
          case ACKNOWLEDGE_LOSS -> response.hasLossAcknowledged();
          case FINALIZE_UPGRADE -> response.hasFeatureVersion();
          case GET_HEALTH -> response.hasHealth();
          case GROUP_REQUEST -> response.hasGroupResponse();
          default -> false;
        };
    if (!valid) {
      throw new MalformedDataException(
          response.getBodyCase() + " response is no valid answer to " + request.getBodyCase());
    }
  }

  static List<String> listAddresses(ControlResponse response) {
    Stream<BrokerEndpoint> endpoints =
        Stream.concat(
            response.getLocations().getStreamsList().stream()
                .flatMap(route -> route.getReplicasList().stream()),
            response.getClusterStatus().getBrokersList().stream()
                .filter(ClusterStatus.Broker::getAlive)
                .map(ClusterStatus.Broker::getEndpoint));
    return Stream.concat(
            endpoints.map(BrokerEndpoint::getAddress),
            response.getRoutes().getRunsList().stream().map(Routes.Run::getLeaderAddress))
        .toList();
  }

  private static boolean answersLocate(ControlRequest request, Locations locations) {
    for (Locations.Location location : locations.getLocationsList()) {
      int index = location.getStreamIndex();
      if (!location.getExpired()
          && !location.getLost()
          && (index < 0 || index >= locations.getStreamsCount())) {
        return false;
      }
    }
    return toSet(locations.getLocationsList().stream().map(Locations.Location::getInterval))
        .equals(
            toSet(
                request.getLocate().getPositionsList().stream()
                    .map(IntervalPosition::getInterval)));
  }

  /** A next page must be lower, so that a lookup ends. */
  private static boolean answersLocateKey(LocateKey request, ControlResponse response) {
    KeyLocations page = response.getKeyLocations();
    return response.hasKeyLocations()
        && HashInterval.fromProto(page.getInterval()).contains(request.getKeyHash())
        && page.getNextPosition() >= 0
        && page.getNextPosition() < request.getThroughPosition()
        && page.getLocationsList().stream()
            .allMatch(location -> location.getRun().getThroughPosition() > 0);
  }

  private static IntervalSet toSet(Stream<Interval> intervals) {
    return IntervalSet.fromProto(intervals.toList());
  }
}
