package io.rangelog.client;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.ForcedProgress;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.Locations;
import io.rangelog.protocol.proto.Routes;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.StreamRoute;
import io.rangelog.protocol.proto.TopicList;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Brokers that speak the client protocol over shared state, without replication. */
final class FakeCluster {
  static final int SHARD_COUNT = 2;

  final List<String> addresses;
  int maxReplicaCount = Integer.MAX_VALUE;
  final Map<String, FakeTopic> topics = new LinkedHashMap<>();
  final List<ControlRequest> controlRequests = new ArrayList<>();
  final List<FakeProduceConnection> produceConnections = new ArrayList<>();
  final Set<Integer> fencedBrokerIndexes = new HashSet<>();
  boolean metadataAvailable = true;
  boolean sendsHints = true;

  /** The ID of each broker's process. */
  final Map<Integer, Long> processIds = new HashMap<>();

  long commitDelayNanos = 2_000_000;

  /** The time for which each produce request occupies its connection. */
  long requestCostNanos;

  /** The quota pause that each produce request causes. */
  int quotaPauseMillis;

  /** If not null, the answer for every record, none of which is then stored. */
  ProduceOutcome forcedOutcome;

  private final Map<Long, Integer> remainingOperationCounts = new HashMap<>();
  private long nextTopicId = 1;
  private long nextProcessId = 1;

  FakeCluster(List<String> addresses) {
    this.addresses = addresses;
  }

  void startBroker(int index, EventLoop loop, Network network) {
    processIds.put(index, nextProcessId++);
    network.listen(
        addresses.get(index),
        hello ->
            SharedConnection.admitSessions(
                hello,
                new Network.Accept(
                    loop,
                    connection ->
                        switch (hello.getKind()) {
                          case CLIENT_PRODUCE ->
                              new FakeProduceConnection(this, index, loop, connection, hello);
                          case CLIENT_CONSUME ->
                              new FakeConsumeConnection(this, index, loop, connection);
                          case CLIENT_FORWARDING -> createSilentHandler();
                          default -> createControlHandler(connection);
                        })));
  }

  /** Creates a topic whose lower half is led by the first broker, and upper half by the next. */
  FakeTopic createTopic(String name) {
    FakeTopic topic = new FakeTopic(nextTopicId++, name);
    topic.moveInterval(HashInterval.ALL.getLowerHalf(), 0);
    topic.moveInterval(HashInterval.ALL.getUpperHalf(), 1 % addresses.size());
    topics.put(name, topic);
    return topic;
  }

  FakeTopic findTopic(long topicId) {
    return topics.values().stream()
        .filter(topic -> topic.topicId == topicId)
        .findAny()
        .orElse(null);
  }

  /** Every broker is a replica. The route's stream ID carries the topic ID in its upper half. */
  StreamRoute createRoute(FakeTopic topic, FakeTopic.Stream stream) {
    StreamRoute.Builder route =
        StreamRoute.newBuilder().setStreamId(topic.topicId << 32 | stream.streamId());
    for (int i = 0; i < Math.min(addresses.size(), maxReplicaCount); i++) {
      int index = (stream.leaderIndex() + i) % addresses.size();
      route.addReplicas(
          BrokerEndpoint.newBuilder()
              .setBrokerId(index)
              .setAddress(addresses.get(index))
              .setRack("rack-" + index));
    }
    return route.build();
  }

  /** These brokers forward nothing, so a client's channel never opens. */
  private static ConnectionHandler createSilentHandler() {
    return new ConnectionHandler() {
      @Override
      public void onFrame(FrameType type, byte[] payload) {}

      @Override
      public void onClose(Failure failure) {}
    };
  }

  private ConnectionHandler createControlHandler(Connection connection) {
    return new ConnectionHandler() {
      @Override
      public void onFrame(FrameType type, byte[] payload) {
        ControlRequest request = Messages.parse(ControlRequest.parser(), payload);
        controlRequests.add(request);
        connection.send(
            FrameType.CONTROL_RESPONSE,
            answerRequest(request).setRequestId(request.getRequestId()).build());
      }

      @Override
      public void onClose(Failure failure) {}
    };
  }

  private ControlResponse.Builder answerRequest(ControlRequest request) {
    ControlResponse.Builder response = ControlResponse.newBuilder();
    FakeTopic topic =
        request.hasTopicId() ? findTopic(request.getTopicId()) : topics.get(request.getTopicName());
    if (!metadataAvailable) {
      return createFailure(StatusCode.UNAVAILABLE, "no coordinator");
    } else if (request.hasGetClusterStatus()) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        response
            .getClusterStatusBuilder()
            .addShards(ClusterStatus.Shard.newBuilder().setShard(shard));
      }
      return response;
    } else if (request.hasListTopics()) {
      return response.setTopicList(
          TopicList.newBuilder()
              .addAllNames(
                  topics.values().stream()
                      .filter(other -> other.topicId % SHARD_COUNT == request.getShard())
                      .map(other -> other.name)
                      .toList()));
    } else if (request.hasCreateTopic()) {
      return topic != null
          ? createFailure(StatusCode.TOPIC_ALREADY_EXISTS, "topic exists")
          : response.setTopicState(describeTopic(createTopic(request.getTopicName())));
    } else if (topic == null) {
      return createFailure(StatusCode.TOPIC_NOT_FOUND, "no such topic");
    } else if (request.hasGetRoutes()) {
      return response.setRoutes(createRoutes(topic));
    } else if (request.hasLocate()) {
      return response.setLocations(locatePositions(topic, request.getLocate().getPositionsList()));
    } else if (request.hasForceOperations()) {
      int remainingCount =
          remainingOperationCounts.merge(
              request.getIdempotencyKey(),
              request.getForceOperations().getCount(),
              (count, requestedCount) -> count - 1);
      return response.setForcedProgress(
          ForcedProgress.newBuilder().setRemainingCount(remainingCount));
    } else if (request.hasDeleteTopic()) {
      topics.remove(topic.name);
    }
    return response.setTopicState(describeTopic(topic));
  }

  private Routes.Builder createRoutes(FakeTopic topic) {
    Routes.Builder routes =
        Routes.newBuilder().setTopicId(topic.topicId).setLossEpoch(topic.lossEpoch);
    for (IntervalMap.Entry<FakeTopic.Run> entry : topic.activeRuns.getEntries()) {
      routes
          .addRunsBuilder()
          .setInterval(entry.interval().toProto())
          .setLeaderAddress(addresses.get(entry.value().stream().leaderIndex()));
    }
    return routes;
  }

  private Locations.Builder locatePositions(FakeTopic topic, List<IntervalPosition> positions) {
    Locations.Builder locations = Locations.newBuilder();
    for (IntervalPosition requested : positions) {
      long position = requested.getPosition() < 0 ? topic.floorPosition : requested.getPosition();
      for (IntervalMap.Entry<FakeTopic.Run> entry :
          topic.locateRuns(HashInterval.fromProto(requested.getInterval()), position)) {
        locations
            .addLocationsBuilder()
            .setInterval(entry.interval().toProto())
            .setPosition(position)
            .setExpired(position < topic.floorPosition)
            .setStreamIndex(locations.getStreamsCount());
        locations.addStreams(createRoute(topic, entry.value().stream()));
      }
    }
    return locations;
  }

  private static TopicState.Builder describeTopic(FakeTopic topic) {
    return TopicState.newBuilder().setName(topic.name).setTopicId(topic.topicId);
  }

  private static ControlResponse.Builder createFailure(StatusCode code, String message) {
    return ControlResponse.newBuilder()
        .setFailure(Failure.newBuilder().setCode(code).setMessage(message));
  }
}
