package io.rangelog.localcluster;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How the brokers of a local cluster are launched.
 *
 * @param rackCount broker i is in rack i mod rackCount
 * @param basePort broker i listens on basePort + i; 0 selects free ports
 * @param coresPerBroker pins broker i to the i-th group of this many cores, wrapping around; 0
 *     disables pinning
 * @param jvmOptions follow, and so override, the default JVM options
 * @param brokerProperties further options of {@code broker run}, named without leading dashes
 */
public record LocalClusterSettings(
    int rackCount,
    int basePort,
    Duration fsyncDelay,
    int coresPerBroker,
    List<String> jvmOptions,
    Map<String, String> brokerProperties) {
  public LocalClusterSettings {
    if (rackCount < 1) {
      throw new IllegalArgumentException("the rack count must be at least 1, but is " + rackCount);
    }
    if (basePort < 0 || coresPerBroker < 0) {
      throw new IllegalArgumentException(
          "base port " + basePort + " and core count " + coresPerBroker + " must not be negative");
    }
    jvmOptions = List.copyOf(jvmOptions);
    brokerProperties = Collections.unmodifiableMap(new TreeMap<>(brokerProperties));
  }

  public static LocalClusterSettings createDefault() {
    return new LocalClusterSettings(3, 0, Duration.ZERO, 0, List.of(), Map.of());
  }

  public LocalClusterSettings withRackCount(int count) {
    return new LocalClusterSettings(
        count, basePort, fsyncDelay, coresPerBroker, jvmOptions, brokerProperties);
  }

  public LocalClusterSettings withFsyncDelay(Duration delay) {
    return new LocalClusterSettings(
        rackCount, basePort, delay, coresPerBroker, jvmOptions, brokerProperties);
  }

  public LocalClusterSettings withCoresPerBroker(int count) {
    return new LocalClusterSettings(
        rackCount, basePort, fsyncDelay, count, jvmOptions, brokerProperties);
  }

  public LocalClusterSettings withJvmOptions(List<String> options) {
    return new LocalClusterSettings(
        rackCount, basePort, fsyncDelay, coresPerBroker, options, brokerProperties);
  }

  public LocalClusterSettings withBrokerProperties(Map<String, String> properties) {
    return new LocalClusterSettings(
        rackCount, basePort, fsyncDelay, coresPerBroker, jvmOptions, properties);
  }
}
