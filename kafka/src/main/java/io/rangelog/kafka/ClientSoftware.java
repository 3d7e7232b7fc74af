package io.rangelog.kafka;

import org.apache.kafka.common.message.ApiVersionsRequestData;

/** The client library of a connection, as far as its ApiVersions request names a known one. */
enum ClientSoftware {
  JAVA,
  /** Includes its bindings, which replace the name. */
  LIBRDKAFKA,
  OTHER;

  static ClientSoftware fromRequest(ApiVersionsRequestData request) {
    String name = request.clientSoftwareName();
    if (name.equals("apache-kafka-java")) {
      return JAVA;
    }
    return name.startsWith("confluent-kafka-")
            || name.contains("rdkafka")
            || request.clientSoftwareVersion().contains("rdkafka")
        ? LIBRDKAFKA
        : OTHER;
  }

  /** KafkaJS does not name itself, and requests Metadata in version 6 since its release 1.12. */
  boolean mayBeKafkaJs(short metadataVersion) {
    return this == OTHER && metadataVersion == 6;
  }

  /**
   * The Java client 2.0 cannot be told from KafkaJS by its Metadata requests, but ignores a node's
   * new address while it is connected. It sends Produce in version 6, and KafkaJS in version 7.
   */
  boolean ignoresNewLeaderAddress(short produceVersion) {
    return this == OTHER && produceVersion == 6;
  }

  /** See {@link ProducerIds#hasExactRetries}. */
  boolean hasExactRetries() {
    return this != OTHER;
  }

  /**
   * Records have no offsets, so each must get a negative one. librdkafka adds a record's index to
   * the base offset even if that is -1.
   */
  long selectBaseOffset(int recordCount) {
    return this == LIBRDKAFKA ? -recordCount : -1;
  }
}
