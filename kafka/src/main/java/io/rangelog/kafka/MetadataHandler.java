package io.rangelog.kafka;

import io.rangelog.client.RangelogException;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.runtime.HostAndPort;
import java.time.Duration;
import java.time.Instant;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntUnaryOperator;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.MetadataRequest;

/**
 * Answers Metadata requests. This listener names itself as the leader of every partition, unless it
 * makes a {@link ProducerReferral}, or has recently failed to store a batch of a requested topic.
 * It cannot tell whether its own broker is cut off, so it then names another.
 *
 * <p>All topics of a response have the same leader. KafkaJS remembers across retries which brokers,
 * not which partitions, have succeeded. If two topics swapped leaders, it would skip one's batch.
 * It can also combine two responses in one attempt, so for KafkaJS the leader always has the ID
 * {@link #LEADER_NODE_ID}, and only its address changes. Each of its requests then has either all
 * batches of a send, or none, which {@link ProduceHandler} refuses.
 */
record MetadataHandler(ListenerContext context, MetadataCache cache, ProducerReferral referral) {
  /** Keeps a response below 32 MiB. */
  static final int MAX_PARTITION_COUNT = 900_000;

  static final int LEADER_NODE_ID = Integer.MAX_VALUE;

  private static final Duration REDIRECT_PERIOD = Duration.ofSeconds(30);

  /** Creates each element when it is read, so that a response takes no heap per partition. */
  private static final class PartitionList extends AbstractList<MetadataResponsePartition> {
    private final int partitionCount;
    private final List<Integer> brokerIds;

    PartitionList(int partitionCount, int leaderId) {
      this.partitionCount = partitionCount;
      this.brokerIds = List.of(leaderId);
    }

    @Override
    public MetadataResponsePartition get(int index) {
      return new MetadataResponsePartition()
          .setPartitionIndex(Objects.checkIndex(index, partitionCount))
          .setLeaderId(brokerIds.getFirst())
          .setReplicaNodes(brokerIds)
          .setIsrNodes(brokerIds);
    }

    @Override
    public int size() {
      return partitionCount;
    }
  }

  MetadataResponseData describeCluster(MetadataRequest request, ClientSoftware software) {
    KafkaServerConfig config = context.config();
    ClusterStatus status = cache.readStatus(Deadline.createAfter(MetadataCache.REFRESH_TIMEOUT));
    // A client keeps this list for minutes, during which a stopped broker can return.
    List<ClusterStatus.Broker> peers =
        status.getBrokersList().stream()
            .filter(broker -> broker.getEndpoint().getBrokerId() != config.brokerId())
            .filter(broker -> broker.getMode() == BrokerMode.ACTIVE)
            .toList();
    Deadline refreshDeadline = Deadline.createAfter(MetadataCache.REFRESH_TIMEOUT);
    List<String> names =
        request.isAllTopics() ? cache.readTopicNames(refreshDeadline) : request.topics();
    int leaderBrokerId = selectLeader(names, status, peers);
    int leaderId = software.mayBeKafkaJs(request.version()) ? LEADER_NODE_ID : leaderBrokerId;
    IntUnaryOperator toNodeId = brokerId -> brokerId == leaderBrokerId ? leaderId : brokerId;
    MetadataResponseData response =
        new MetadataResponseData()
            .setClusterId(ClusterIds.formatId(status.getClusterId()))
            .setControllerId(toNodeId.applyAsInt(config.brokerId()));
    response
        .brokers()
        .add(describeBroker(toNodeId.applyAsInt(config.brokerId()), config.brokerAddress()));
    for (ClusterStatus.Broker peer : peers) {
      response
          .brokers()
          .add(
              describeBroker(
                  toNodeId.applyAsInt(peer.getEndpoint().getBrokerId()),
                  HostAndPort.parse(peer.getEndpoint().getAddress())));
    }
    int partitionCount = 0;
    for (String name : names.stream().distinct().toList()) {
      MetadataResponseTopic topic = describeTopic(name, leaderId, refreshDeadline);
      if (partitionCount + topic.partitions().size() > MAX_PARTITION_COUNT) {
        topic.setPartitions(List.of()).setErrorCode(Errors.MESSAGE_TOO_LARGE.code());
      }
      partitionCount += topic.partitions().size();
      response.topics().add(topic);
    }
    return response;
  }

  /**
   * The Java consumer hides the message of a refusal. It gets this listener as its coordinator, and
   * then reports that the node does not support joining a group.
   */
  FindCoordinatorResponseData findCoordinator(
      FindCoordinatorRequestData request, ClientSoftware software) {
    if (software != ClientSoftware.JAVA
        || request.keyType() != FindCoordinatorRequest.CoordinatorType.GROUP.id()) {
      return KafkaErrors.refuseCoordinator(request);
    }
    MetadataResponseBroker broker =
        describeBroker(context.config().brokerId(), context.config().brokerAddress());
    return new FindCoordinatorResponseData()
        .setNodeId(broker.nodeId())
        .setHost(broker.host())
        .setPort(broker.port());
  }

  long createProducerId(ClientSoftware software) {

    return cache.isLossUnacknowledged()
        ? ProducerIds.createDatedId(software.hasExactRetries(), Instant.now().getEpochSecond())
        : ProducerIds.createFingerprintedId(software.hasExactRetries());
  }

  private MetadataResponseBroker describeBroker(int nodeId, HostAndPort nativeAddress) {
    return new MetadataResponseBroker()
        .setNodeId(nodeId)
        .setHost(nativeAddress.host())
        .setPort(nativeAddress.port() + context.config().portOffset());
  }

  private MetadataResponseTopic describeTopic(String name, int leaderId, Deadline refreshDeadline) {
    MetadataResponseTopic topic = new MetadataResponseTopic().setName(name);
    try {
      return topic.setPartitions(
          new PartitionList(cache.readPartitionCount(name, refreshDeadline), leaderId));
    } catch (RangelogException | IllegalArgumentException e) {
      Errors error = KafkaErrors.convertFailure(e).error();
      return topic.setErrorCode(
          (switch (error) {
                case REQUEST_TIMED_OUT -> Errors.LEADER_NOT_AVAILABLE;
                case INVALID_REQUEST -> Errors.INVALID_TOPIC_EXCEPTION;
                default -> error;
              })
              .code());
    }
  }

  /** A broker that is cut off sees none of its peers alive. */
  private int selectLeader(
      List<String> topics, ClusterStatus status, List<ClusterStatus.Broker> peers) {
    if (peers.isEmpty()
        || topics.stream()
            .noneMatch(
                topic -> context.unavailableBatches().hasEventWithin(topic, REDIRECT_PERIOD))) {
      int localId = context.config().brokerId();
      List<Integer> activeIds =
          status.getBrokersList().stream()
              .filter(broker -> broker.getAlive() && broker.getMode() == BrokerMode.ACTIVE)
              .map(broker -> broker.getEndpoint().getBrokerId())
              .toList();
      return referral.referProducer(activeIds, localId, System.nanoTime()).orElse(localId);
    }
    List<ClusterStatus.Broker> livePeers =
        peers.stream().filter(ClusterStatus.Broker::getAlive).toList();
    List<ClusterStatus.Broker> candidates = livePeers.isEmpty() ? peers : livePeers;
    return candidates
        .get(ThreadLocalRandom.current().nextInt(candidates.size()))
        .getEndpoint()
        .getBrokerId();
  }
}
