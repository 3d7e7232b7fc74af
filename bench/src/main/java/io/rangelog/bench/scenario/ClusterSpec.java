package io.rangelog.bench.scenario;

import java.time.Duration;
import java.util.List;
import java.util.Map;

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

  static ClusterSpec parse(JsonFields fields) {
    return new ClusterSpec(
        fields.readInt("brokers", 3, 1, 1000),
        fields.readInt("racks", 3, 1, 1000),
        fields.readDuration("fsyncDelay", Duration.ZERO),
        fields.readInt("coresPerBroker", 0, 0, 1024),
        fields.readBoolean("secure", false),
        fields.readStrings("jvmOptions", List.of()),
        fields.readProperties("properties"));
  }
}
