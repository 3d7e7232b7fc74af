package io.rangelog.kafka;

import io.rangelog.client.Admin;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.TopicDefaults;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;

/** Answers CreateTopics, CreatePartitions and DescribeConfigs requests. */
record TopicHandler(Admin admin) {
  CreateTopicsResponseData createTopics(CreateTopicsRequestData request) {
    CreateTopicsResponseData response = new CreateTopicsResponseData();
    for (CreatableTopic topic : request.topics()) {
      ApiError error = ApiError.NONE;
      try {
        TopicSettings settings = convertSettings(topic);
        if (request.validateOnly()) {
          throw new InvalidRequestException("validateOnly is not supported");
        }
        admin.createTopic(topic.name(), /* rangeCount= */ 0, settings);
      } catch (RuntimeException e) {
        error = KafkaErrors.convertFailure(e);
      }
      response
          .topics()
          .add(
              new CreatableTopicResult()
                  .setName(topic.name())
                  .setErrorCode(error.error().code())
                  .setErrorMessage(error.message()));
    }
    return response;
  }

  /**
   * MirrorMaker copies no partition that the target lacks, so it needs this to copy all records.
   */
  CreatePartitionsResponseData createPartitions(CreatePartitionsRequestData request) {
    CreatePartitionsResponseData response = new CreatePartitionsResponseData();
    for (CreatePartitionsTopic topic : request.topics()) {
      ApiError error = ApiError.NONE;
      try {
        int partitionCount = TopicDefaults.getKafkaPartitionCount(readSettings(topic.name()));
        if (topic.count() <= partitionCount) {
          throw new InvalidPartitionsException(
              "the topic already has " + partitionCount + " partitions");
        }
        if (request.validateOnly()) {
          throw new InvalidRequestException("validateOnly is not supported");
        }
        // A concurrent request may have raised the count further.
        admin.alterTopic(
            topic.name(),
            TopicSettings.newBuilder()
                .setKafkaPartitionCount(topic.count())
                .setKeepsHigherPartitionCount(true)
                .build());
      } catch (RuntimeException e) {
        error = KafkaErrors.convertFailure(e);
      }
      response
          .results()
          .add(
              new CreatePartitionsTopicResult()
                  .setName(topic.name())
                  .setErrorCode(error.error().code())
                  .setErrorMessage(error.message()));
    }
    return response;
  }

  /** Only topics have settings. */
  DescribeConfigsResponseData describeConfigs(DescribeConfigsRequestData request) {
    DescribeConfigsResponseData response = new DescribeConfigsResponseData();
    for (DescribeConfigsResource resource : request.resources()) {
      DescribeConfigsResult result =
          new DescribeConfigsResult()
              .setResourceType(resource.resourceType())
              .setResourceName(resource.resourceName());
      try {
        if (resource.resourceType() == ConfigResource.Type.TOPIC.id()) {
          result.setConfigs(listConfigs(resource));
        }
      } catch (RuntimeException e) {
        ApiError error = KafkaErrors.convertFailure(e);
        result.setErrorCode(error.error().code()).setErrorMessage(error.message());
      }
      response.results().add(result);
    }
    return response;
  }

  private TopicSettings readSettings(String topic) {
    return admin.describeTopic(topic, /* includeRanges= */ false).getSettings();
  }

  private List<DescribeConfigsResourceResult> listConfigs(DescribeConfigsResource resource) {
    TopicSettings settings = readSettings(resource.resourceName());
    long partitionBytes =
        Math.ceilDiv(settings.getRetentionBytes(), TopicDefaults.getKafkaPartitionCount(settings));
    Map<String, Object> values =
        new TreeMap<>(
            Map.of(
                TopicConfig.CLEANUP_POLICY_CONFIG,
                TopicConfig.CLEANUP_POLICY_DELETE,
                TopicConfig.RETENTION_MS_CONFIG,
                settings.getRetentionMillis(),
                TopicConfig.RETENTION_BYTES_CONFIG,
                partitionBytes == 0 ? -1 : partitionBytes,
                TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
                Limits.MAX_RECORD_BYTES));
    List<String> names = resource.configurationKeys();
    return values.entrySet().stream()
        .filter(entry -> names == null || names.isEmpty() || names.contains(entry.getKey()))
        .map(
            entry ->
                new DescribeConfigsResourceResult()
                    .setName(entry.getKey())
                    .setValue(entry.getValue().toString())
                    .setConfigSource(DescribeConfigsResponse.ConfigSource.TOPIC_CONFIG.id()))
        .toList();
  }

  /** Ignores the replication factor and the settings that tune Kafka's storage. */
  private static TopicSettings convertSettings(CreatableTopic topic) {
    TopicSettings.Builder settings = TopicSettings.newBuilder();
    int partitionCount =
        topic.numPartitions() == CreateTopicsRequest.NO_NUM_PARTITIONS
            ? Math.max(1, topic.assignments().size())
            : topic.numPartitions();
    if (partitionCount != 1) {
      settings.setKafkaPartitionCount(partitionCount);
    }
    for (CreatableTopicConfig config : topic.configs()) {
      String value = String.valueOf(config.value()).strip();
      try {
        switch (config.name()) {
          case TopicConfig.CLEANUP_POLICY_CONFIG -> {
            if (!value.equals(TopicConfig.CLEANUP_POLICY_DELETE)) {
              throw new InvalidConfigurationException(
                  "cleanup.policy must be delete, because Rangelog does not compact topics");
            }
          }
          case TopicConfig.RETENTION_MS_CONFIG ->
              settings.setRetentionMillis(
                  value.equals("-1")
                      ? Limits.MAX_RETENTION_MILLIS
                      : Math.min(Long.parseLong(value), Limits.MAX_RETENTION_MILLIS));
          // Kafka's limit applies to each partition, and its 0 is the smallest limit.
          case TopicConfig.RETENTION_BYTES_CONFIG ->
              settings.setRetentionBytes(
                  value.equals("-1")
                      ? 0
                      : Long.parseLong(value) == 0
                          ? 1
                          : Math.multiplyExact(Long.parseLong(value), partitionCount));
          default -> {}
        }
      } catch (NumberFormatException | ArithmeticException e) {
        throw new InvalidConfigurationException(
            config.name() + " is not an integer, or is too large", e);
      }
    }
    return settings.build();
  }
}
