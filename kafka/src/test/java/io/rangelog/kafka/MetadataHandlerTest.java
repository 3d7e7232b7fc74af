package io.rangelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Admin;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class MetadataHandlerTest {
  private static final short VERSION = 8;
  private static final int PARTITION_COUNT = 4096;
  private static final TopicState TOPIC_STATE =
      TopicState.newBuilder()
          .setSettings(TopicSettings.newBuilder().setKafkaPartitionCount(PARTITION_COUNT))
          .build();
  private static final ClusterStatus STATUS =
      ClusterStatus.newBuilder()
          .addBrokers(createBroker(0).setAlive(true))
          .addBrokers(createBroker(1))
          .addBrokers(createBroker(2).setAlive(true))
          .build();

  private short version = VERSION;
  private Function<Object, CompletableFuture<?>> answerCall = CompletableFuture::completedFuture;
  private final ListenerContext listener = ProduceFixture.createListener();
  private final MetadataHandler handler =
      new MetadataHandler(
          listener,
          new MetadataCache(
              (Admin)
                  Proxy.newProxyInstance(
                      Admin.class.getClassLoader(),
                      new Class<?>[] {Admin.class},
                      (_, method, _) ->
                          answerCall.apply(
                              method.getName().equals("describeTopicAsync")
                                  ? TOPIC_STATE
                                  : STATUS))),
          new ProducerReferral());

  @Test
  void previousAnswerReplacesOneThatDoesNotArrive() {
    MetadataResponseData previous = describeTopics(List.of("parcels"));

    answerCall = _ -> CompletableFuture.failedFuture(new RangelogException(ErrorCode.TIMEOUT, ""));
    assertThat(describeTopics(List.of("parcels"))).isEqualTo(previous);
    answerCall = _ -> new CompletableFuture<>();
    assertThat(describeTopics(List.of("parcels"))).isEqualTo(previous);
  }

  @Test
  void deletedTopicLeavesTheCache() {
    describeTopics(List.of("parcels"));

    failTopicCalls(ErrorCode.TOPIC_NOT_FOUND);
    assertThat(describeTopic("parcels").errorCode())
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    failTopicCalls(ErrorCode.TIMEOUT);
    assertThat(describeTopic("parcels").errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
  }

  @Test
  void liveBrokerLeadsAnUnavailableTopic() {
    listener.unavailableBatches().addEvent("parcels");

    assertThat(describeTopic("parcels").partitions().getFirst().leaderId()).isEqualTo(2);
    assertThat(describeTopic("invoices").partitions().getFirst().leaderId()).isZero();
  }

  @Test
  void allTopicsOfAResponseHaveOneLeader() {
    listener.unavailableBatches().addEvent("parcels");

    assertThat(describeTopics(List.of("invoices", "parcels", "refunds")).topics())
        .extracting(topic -> topic.partitions().getFirst().leaderId())
        .containsExactly(2, 2, 2);
  }

  @Test
  void leaderOfKafkaJsKeepsItsNodeIdAndChangesItsAddress() {
    version = 6;
    listener.unavailableBatches().addEvent("parcels");

    MetadataResponseData local = describeTopics(List.of("invoices"));
    MetadataResponseData redirect = describeTopics(List.of("parcels"));

    int leaderId = local.topics().find("invoices").partitions().getFirst().leaderId();
    assertThat(redirect.topics().find("parcels").partitions().getFirst().leaderId())
        .isEqualTo(leaderId);
    assertThat(local.brokers().find(leaderId).port()).isEqualTo(9400);
    assertThat(redirect.brokers().find(leaderId).port()).isEqualTo(9402);
    assertThat(redirect.brokers())
        .extracting(broker -> broker.port())
        .containsExactly(9400, 9401, 9402);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void producerIdIsDatedOnlyWhileALossIsUnacknowledged(boolean isUnacknowledged) {
    Health health =
        Health.newBuilder()
            .addShards(Health.Shard.newBuilder().setLossUnacknowledged(isUnacknowledged))
            .build();
    answerCall = _ -> CompletableFuture.completedFuture(health);

    long producerId = handler.createProducerId(ClientSoftware.JAVA);

    assertThat(ProducerIds.hasExactRetries(producerId)).isTrue();
    assertThat(ProducerIds.formatFirstUse(producerId).isEmpty()).isEqualTo(!isUnacknowledged);
  }

  @Test
  void topicsBeyondTheSizeLimitGetAnError() {
    MetadataResponseData response =
        describeTopics(IntStream.range(0, 2340).mapToObj(index -> "topic-" + index).toList());

    assertThat(response.size(new ObjectSerializationCache(), VERSION)).isLessThan(32 << 20);
    assertThat(response.topics().find("topic-0").partitions()).hasSize(PARTITION_COUNT);
    assertThat(response.topics().find("topic-2339").errorCode())
        .isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
  }

  private void failTopicCalls(ErrorCode code) {
    answerCall =
        answer ->
            answer instanceof TopicState
                ? CompletableFuture.failedFuture(new RangelogException(code, ""))
                : CompletableFuture.completedFuture(answer);
  }

  private MetadataResponseTopic describeTopic(String name) {
    return describeTopics(List.of(name)).topics().find(name);
  }

  private MetadataResponseData describeTopics(List<String> names) {
    return handler.describeCluster(
        new MetadataRequest.Builder(names, false).build(version), ClientSoftware.OTHER);
  }

  private static ClusterStatus.Broker.Builder createBroker(int brokerId) {
    return ClusterStatus.Broker.newBuilder()
        .setMode(BrokerMode.ACTIVE)
        .setEndpoint(
            BrokerEndpoint.newBuilder()
                .setBrokerId(brokerId)
                .setAddress("127.0.0.1:" + (7400 + brokerId)));
  }
}
