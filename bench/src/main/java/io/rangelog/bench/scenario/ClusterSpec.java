package io.rangelog.bench.scenario;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The shape of the local cluster at the start of the run.
 *
 * @param coresPerBroker the count of cores that each broker is pinned to, or 0 for no pinning
 * @param secure whether the brokers require TLS and tokens
 */
public record ClusterSpec(
    int brokerCount,
    int rackCount,
    Duration fsyncDelay,
    int coresPerBroker,
    boolean secure,
    List<String> jvmOptions,
    Map<String, String> brokerProperties) {

  static final class Json {
    int brokers = 3;
    int racks = 3;
    Duration fsyncDelay = Duration.ZERO;
    int coresPerBroker;
    boolean secure;
    List<String> jvmOptions = List.of();
    @Nullable JsonNode properties;

    ClusterSpec createSpec(FieldChecker fields) {
      return new ClusterSpec(
          fields.requireInteger("brokers", brokers, 1, 1000),
          fields.requireInteger("racks", racks, 1, 1000),
          fsyncDelay,
          fields.requireInteger("coresPerBroker", coresPerBroker, 0, 1024),
          secure,
          jvmOptions,
          fields.flattenProperties("properties", properties));
    }
  }
}
