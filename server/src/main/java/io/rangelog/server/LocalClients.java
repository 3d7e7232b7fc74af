package io.rangelog.server;

import io.rangelog.broker.Broker;
import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.protocol.ClusterIds;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Configures the clients through which a broker's listeners reach its cluster. */
public final class LocalClients {
  private final ClusterConfig cluster;
  private final @Nullable Path caFile;
  private volatile @Nullable Broker broker;

  /** {@code caFile} is null without TLS. */
  public LocalClients(ClusterConfig cluster, @Nullable Path caFile) {
    this.cluster = cluster;
    this.caFile = caFile;
  }

  /** Must precede the start of the listeners. */
  void setBroker(Broker startedBroker) {
    broker = startedBroker;
  }

  /**
   * The client presents only the caller's token, never the broker's certificate. It is restricted
   * to the broker's cluster, and the broker's peers can outvote its clock.
   */
  public ClientConfig.Builder createConfig(String token) {
    Broker startedBroker = Objects.requireNonNull(broker);
    long clusterId = startedBroker.getClusterId();
    boolean hasCluster = clusterId != ClusterIds.NONE;
    // A seed may belong to another cluster, which only a client with a cluster ID can tell.
    List<String> seeds = hasCluster ? cluster.seeds() : List.of();
    List<String> bootstrap =
        Stream.concat(Stream.of(cluster.advertisedAddress()), seeds.stream()).distinct().toList();
    return ClientConfig.createBuilder(bootstrap)
        .setClusterId(hasCluster ? ClusterIds.formatId(clusterId) : "")
        .setRack(cluster.rack())
        .setMaxTimeNanos(startedBroker::getMaxTimeNanos)
        .setSecurity(
            caFile == null
                ? ClientSecurity.PLAINTEXT
                : ClientSecurity.createTls(caFile).withToken(token));
  }
}
