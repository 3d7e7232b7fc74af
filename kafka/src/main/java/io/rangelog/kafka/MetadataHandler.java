package io.rangelog.kafka;

import io.rangelog.client.Admin;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.TopicDefaults;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.runtime.HostAndPort;
import java.util.List;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;

/** Answers Metadata requests. This listener names itself as the leader of every partition. */
record MetadataHandler(KafkaServerConfig config, Admin admin) {
  MetadataResponseData describeCluster(MetadataRequest request) {
    ClusterStatus status = admin.getClusterStatus();
    MetadataResponseData response =
        new MetadataResponseData()
            .setClusterId(ClusterIds.formatId(status.getClusterId()))
            .setControllerId(config.brokerId());
    response.brokers().add(describeBroker(config.brokerId(), config.brokerAddress()));
    for (ClusterStatus.Broker broker : status.getBrokersList()) {
      int brokerId = broker.getEndpoint().getBrokerId();
      // A client keeps this list for minutes, during which a stopped broker can return.
      if (brokerId != config.brokerId() && broker.getMode() == BrokerMode.ACTIVE) {
        response
            .brokers()
            .add(describeBroker(brokerId, HostAndPort.parse(broker.getEndpoint().getAddress())));
      }
    }
    (request.isAllTopics() ? admin.listTopics() : request.topics())
        .stream().distinct().forEach(name -> response.topics().add(describeTopic(name)));
    return response;
  }

  private MetadataResponseBroker describeBroker(int brokerId, HostAndPort nativeAddress) {
    return new MetadataResponseBroker()
        .setNodeId(brokerId)
        .setHost(nativeAddress.host())
        .setPort(nativeAddress.port() + config.portOffset());
  }

  private MetadataResponseTopic describeTopic(String name) {
    MetadataResponseTopic topic = new MetadataResponseTopic().setName(name);
    try {
      int partitionCount =
          TopicDefaults.getKafkaPartitionCount(
              admin.describeTopic(name, /* includeRanges= */ false).getSettings());
      List<Integer> brokerIds = List.of(config.brokerId());
      for (int index = 0; index < partitionCount; index++) {
        topic
            .partitions()
            .add(
                new MetadataResponsePartition()
                    .setPartitionIndex(index)
                    .setLeaderId(config.brokerId())
                    .setReplicaNodes(brokerIds)
                    .setIsrNodes(brokerIds));
      }
    } catch (RangelogException | IllegalArgumentException e) {
      Errors error = KafkaErrors.convertFailure(e).error();
      topic.setErrorCode(
          (switch (error) {
                case REQUEST_TIMED_OUT -> Errors.LEADER_NOT_AVAILABLE;
                case INVALID_REQUEST -> Errors.INVALID_TOPIC_EXCEPTION;
                default -> error;
              })
              .code());
    }
    return topic;
  }
}
