package io.rangelog.cli.broker;

import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.kafka.KafkaServer;
import io.rangelog.kafka.KafkaServerConfig;
import io.rangelog.runtime.HostAndPort;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.netty.TlsContext;
import io.rangelog.server.KafkaListener;
import io.rangelog.server.LocalClients;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The Kafka option of {@code broker run}. */
final class KafkaOptions {
  // It lets Kafka producers send records. It is off because it opens another port, so turn it on
  // only for such producers (journal/kafka-listener.md).
  @Option(
      names = "--kafka-listen",
      paramLabel = "HOST:PORT",
      description =
          "Address at which Kafka producers send records (default: none). On all brokers, PORT must"
              + " differ from the port of --listen by the same number.")
  private @Nullable String listenAddress;

  Optional<KafkaListener> openListener(
      ClusterConfig cluster,
      SecurityOptions security,
      @Nullable TlsContext tls,
      MemoryBudgets memory,
      LocalClients clients)
      throws IOException {
    if (listenAddress == null) {
      return Optional.empty();
    }
    security.requireProtection(listenAddress);
    HostAndPort address = HostAndPort.parse(listenAddress);
    return Optional.of(
        new KafkaListener(
            new KafkaServer(
                new KafkaServerConfig(
                    new InetSocketAddress(address.host(), address.port()),
                    cluster.brokerId(),
                    HostAndPort.parse(cluster.advertisedAddress()),
                    address.port() - HostAndPort.parse(cluster.listenAddress()).port(),
                    tls,
                    memory,
                    clients::createConfig))));
  }
}
