package io.rangelog.broker.coordinator.request;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.cluster.replicaset.ReplicaSet;
import io.rangelog.broker.cluster.replicaset.ReplicaSets;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.Responses;
import io.rangelog.broker.coordinator.archive.ArchiveRoutes;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.Location;
import io.rangelog.broker.metadata.LossSpans;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.Locate;
import io.rangelog.protocol.proto.Locations;
import io.rangelog.protocol.proto.Routes;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.StreamRoute;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Answers GetRoutes, Locate and LocateKey. Their answers are hints that replicas verify, so they
 * are sent at once. Only the final ones wait for the leadership to be confirmed: the topic ID of a
 * name, a missing topic, an unknown history ID, an expired position and the runs of a key.
 */
public final class RouteRequests {
  /** Keeps a response below the frame limit. */
  private static final int MAX_LOCATION_COUNT = 1 << 18;

  private record CachedRoutes(
      long topicChangeCount, long endpointChangeCount, ControlResponse response) {}

  private final CoordinatorContext services;
  private final ArchiveRoutes archiveRoutes;
  private final Map<Long, CachedRoutes> routesByTopicId = new HashMap<>();

  public RouteRequests(CoordinatorContext services, ArchiveRoutes archiveRoutes) {
    this.archiveRoutes = archiveRoutes;
    this.services = services;
  }

  public void onRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    Topic topic = Responses.findTopic(services.metadata(), request);
    if (topic != null && topic.getArchivedStreamCount() > 0 && isKeyRead(request.getLocate())) {
      locateKey(topic, request, responder);
    } else {
      sendResponse(request, responder);
    }
  }

  private static boolean isKeyRead(Locate request) {
    return !request.getPositionsOnly()
        && request.getPositionsCount() == 1
        && request.getPositions(0).getInterval().getFirst()
            == request.getPositions(0).getInterval().getLast();
  }

  private void locateKey(Topic topic, ControlRequest request, Consumer<ControlResponse> responder) {
    IntervalPosition start = request.getLocate().getPositions(0);
    HashInterval key = HashInterval.fromProto(start.getInterval());
    long lossEpoch = topic.getLossEpoch();
    archiveRoutes.skipStreams(
        topic,
        key.first(),
        start.getPosition(),
        position -> {
          ControlRequest.Builder advanced = request.toBuilder();
          // A skipped stream may have been given up or deleted meanwhile.
          if (topic.getLossEpoch() == lossEpoch
              && !topic.locate(key, position).getFirst().value().expired()) {
            advanced.getLocateBuilder().getPositionsBuilder(0).setPosition(position);
          }
          sendResponse(advanced.build(), responder);
        });
  }

  private void sendResponse(ControlRequest request, Consumer<ControlResponse> responder) {
    if (request.hasLocateKey()) {
      services.proposer().confirmLeadership(() -> responder.accept(createResponse(request)));
      return;
    }
    ControlResponse response = createResponse(request);
    if ((request.hasGetRoutes() && request.hasTopicName())
        || request.getGetRoutes().getNeedsCurrentTimeline()
        || hasUnknownHistoryId(request)
        || response.getFailure().getCode() == StatusCode.TOPIC_NOT_FOUND
        || response.getLocations().getLocationsList().stream()
            .anyMatch(Locations.Location::getExpired)) {
      services.proposer().confirmLeadership(() -> responder.accept(createResponse(request)));
    } else {
      responder.accept(response);
    }
  }

  public void onTopicDeleted(long topicId) {
    routesByTopicId.remove(topicId);
  }

  private boolean hasUnknownHistoryId(ControlRequest request) {
    Topic topic = Responses.findTopic(services.metadata(), request);
    return topic != null
        && !services
            .metadata()
            .getTimeline(topic)
            .history()
            .containsId(request.getLocate().getHistoryId());
  }

  private ControlResponse createResponse(ControlRequest request) {
    Topic topic = Responses.findTopic(services.metadata(), request);
    if (topic == null) {
      return Responses.createTopicNotFound(request);
    }
    if (request.hasLocateKey()) {
      KeyRunLister lister = new KeyRunLister(services.metadata(), archiveRoutes, this::createRoute);
      return ControlResponse.newBuilder()
          .setKeyLocations(lister.listRuns(topic, request.getLocateKey()))
          .build();
    }
    return request.hasLocate()
        ? locate(topic, request.getLocate())
        : getRoutes(topic, request.hasTopicName());
  }

  private ControlResponse getRoutes(Topic topic, boolean isLookupByName) {
    long endpointChangeCount = services.brokers().getEndpointChangeCount();
    CachedRoutes cached = routesByTopicId.get(topic.getTopicId());
    if (cached == null
        || cached.topicChangeCount != topic.getChangeCount()
        || cached.endpointChangeCount != endpointChangeCount) {
      cached = new CachedRoutes(topic.getChangeCount(), endpointChangeCount, computeRoutes(topic));
      routesByTopicId.put(topic.getTopicId(), cached);
    }
    if (!cached.response.hasRoutes()) {
      return cached.response;
    }
    ControlResponse.Builder response = cached.response.toBuilder();
    response.getRoutesBuilder().setClockNanos(services.loop().getWallClockNanos());
    if (isLookupByName) {
      response
          .getRoutesBuilder()
          .getPredecessorsBuilder()
          .addAllTopicIds(services.metadata().listPredecessorIds(topic.getName()));
    }
    return response.build();
  }

  private ControlResponse computeRoutes(Topic topic) {
    record Destination(String leaderAddress, int replicaSetId) {}
    ReplicaSets sets = services.brokers().getView().getReplicaSets();
    IntervalMap<Destination> destinations = new IntervalMap<>();
    for (IntervalMap.Entry<OpenStream> run : topic.getServingStreams()) {
      int leaderId = run.value().getLeaderId();
      List<BrokerEndpoint> endpoints = services.brokers().getEndpoints(List.of(leaderId));
      if (endpoints.isEmpty()) {
        return Responses.createFailure(
            StatusCode.UNAVAILABLE, "the address of broker " + leaderId + " is not known yet");
      }
      int setId =
          sets.findSetOfStream(run.value().getBrokerIds())
              .map(ReplicaSet::id)
              .orElse(ReplicaSet.NO_ID);
      destinations.put(run.interval(), new Destination(endpoints.getFirst().getAddress(), setId));
    }
    Routes.Builder routes =
        Routes.newBuilder()
            .setTopicId(topic.getTopicId())
            .setTopicName(topic.getName())
            .setLossEpoch(topic.getLossEpoch())
            .setTimeline(services.metadata().getTimeline(topic).toBytes());
    for (IntervalMap.Entry<Destination> run : destinations.getEntries()) {
      routes.addRuns(
          Routes.Run.newBuilder()
              .setInterval(run.interval().toProto())
              .setLeaderAddress(run.value().leaderAddress())
              .setReplicaSetId(run.value().replicaSetId()));
    }
    return ControlResponse.newBuilder().setRoutes(routes).build();
  }

  private ControlResponse locate(Topic topic, Locate request) {
    Timeline timeline = services.metadata().getTimeline(topic);

    boolean needsCuts = request.getHistoryId() != timeline.history().id();
    Locations.Builder response =
        Locations.newBuilder()
            .setTimeline((needsCuts ? timeline : timeline.removeCuts()).toBytes());
    Map<Long, Integer> streamIndexes = new HashMap<>();
    for (IntervalPosition requested : request.getPositionsList()) {
      HashInterval interval = HashInterval.fromProto(requested.getInterval());
      for (IntervalMap.Entry<Location> entry :
          archiveRoutes.locateRecords(topic, interval, requested.getPosition())) {
        Location location = entry.value();
        // No replica serves a lost run, so the consumer of a pending one locates it again.
        boolean isLost =
            location.lost()
                && !topic.getProducerScopes().isLossPending(entry.interval(), location.position());
        if (!location.expired()
            && !isLost
            && streamIndexes.putIfAbsent(location.streamId(), streamIndexes.size()) == null) {
          Optional<String> damage = archiveRoutes.findDamage(location.streamId());
          if (damage.isPresent()) {
            return Responses.createFailure(
                StatusCode.ARCHIVE_DAMAGED,
                "archived records of topic '%s' cannot be read: %s"
                    .formatted(topic.getName(), damage.get()));
          }
          response.addStreams(createRoute(location.streamId(), entry.interval()));
        }
        response.addLocations(
            Locations.Location.newBuilder()
                .setInterval(entry.interval().toProto())
                .setPosition(location.position())
                .setStreamIndex(streamIndexes.getOrDefault(location.streamId(), 0))
                .setExpired(location.expired())
                .setLost(isLost));
      }
      if (response.getLocationsCount() > MAX_LOCATION_COUNT) {
        return Responses.createFailure(
            StatusCode.INVALID_ARGUMENT,
            "Locate yields more than "
                + MAX_LOCATION_COUNT
                + " locations; request fewer intervals");
      }
    }
    if (response.getStreamsList().stream().anyMatch(route -> route.getReplicasCount() == 0)) {
      return Responses.createFailure(
          StatusCode.UNAVAILABLE, "the addresses of a stream's replicas are not known yet");
    }
    if (response.getLocationsList().stream().anyMatch(Locations.Location::getLost)) {
      LossSpans spans = new LossSpans(topic);
      topic
          .getLostRuns()
          .forEach(run -> response.addLostRuns(TopicDescriber.describeLostRun(spans, run)));
    }
    return ControlResponse.newBuilder().setLocations(response).build();
  }

  private StreamRoute createRoute(long streamId, HashInterval interval) {
    OpenStream openStream = services.metadata().findOpenStream(streamId);
    if (openStream != null) {
      return services.brokers().createRoute(openStream);
    }
    ClosedStream stream = requireNonNull(services.metadata().findClosedStream(streamId));
    List<Integer> readerIds = archiveRoutes.prepareReaders(stream, interval);
    List<Integer> brokerIds = readerIds.isEmpty() ? rankReplicas(stream) : readerIds;
    return StreamRoute.newBuilder()
        .setStreamId(streamId)
        .addAllReplicas(services.brokers().getEndpoints(brokerIds))
        .build();
  }

  /** Returns the brokers that are most likely to serve the stream first. */
  private List<Integer> rankReplicas(ClosedStream stream) {
    return stream.replicas().stream()
        .sorted(
            Comparator.<ReplicaId, Boolean>comparing(
                    replica -> !services.brokers().getView().isAlive(replica.brokerId()))
                .thenComparing(replica -> !stream.completeReplicas().contains(replica)))
        .map(ReplicaId::brokerId)
        .toList();
  }
}
