package io.rangelog.cli.admin;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.version.FeatureVersion;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** Asks each live broker for its own status, for the facts that no other broker knows. */
final class BrokerStatuses {
  private static final int MAX_CONCURRENT_REQUESTS = 64;
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(3);

  private BrokerStatuses() {}

  /** Returns the answers by broker ID, without the brokers whose error is ignored. */
  static SortedMap<Integer, ClusterStatus> fetchStatuses(
      ClusterStatus status,
      Function<String, ClientConfig.Builder> configFactory,
      Predicate<ErrorCode> isIgnored) {
    SortedMap<Integer, ClusterStatus> statuses = new TreeMap<>();
    status.getBrokersList().stream()
        .filter(ClusterStatus.Broker::getAlive)
        .map(ClusterStatus.Broker::getEndpoint)
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_REQUESTS,
                endpoint -> fetchStatus(endpoint, configFactory, isIgnored)))
        .flatMap(Optional::stream)
        .forEach(entry -> statuses.put(entry.getKey(), entry.getValue()));
    return statuses;
  }

  /**
   * A broker reports any later release as its own. If {@code status} is from an older broker, this
   * replaces each release by what that broker says of itself, or by none.
   */
  static ClusterStatus correctReleases(
      ClusterStatus status, Function<String, ClientConfig.Builder> configFactory) {
    if (status.getBrokersList().stream()
        .anyMatch(broker -> broker.getRelease().equals(FeatureVersion.NEWEST.getRelease()))) {
      return status;
    }
    Map<Integer, ClusterStatus> statuses =
        fetchStatuses(
            status,
            address -> configFactory.apply(address).setRequestTimeout(RELEASE_TIMEOUT),
            _ -> true);
    ClusterStatus.Builder corrected = status.toBuilder();
    for (ClusterStatus.Broker.Builder broker : corrected.getBrokersBuilderList()) {
      int brokerId = broker.getEndpoint().getBrokerId();
      broker.setRelease(
          statuses
              .getOrDefault(brokerId, ClusterStatus.getDefaultInstance())
              .getBrokersList()
              .stream()
              .filter(reported -> reported.getEndpoint().getBrokerId() == brokerId)
              .map(ClusterStatus.Broker::getRelease)
              .findFirst()
              .orElse(""));
    }
    return corrected.build();
  }

  private static Optional<Map.Entry<Integer, ClusterStatus>> fetchStatus(
      BrokerEndpoint endpoint,
      Function<String, ClientConfig.Builder> configFactory,
      Predicate<ErrorCode> isIgnored) {
    try (RangelogClient client =
        RangelogClient.connect(configFactory.apply(endpoint.getAddress()).build())) {
      return Optional.of(Map.entry(endpoint.getBrokerId(), client.getAdmin().getClusterStatus()));
    } catch (RangelogException e) {
      if (!isIgnored.test(e.getCode())) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
