package io.rangelog.cli.common;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.RangelogClient;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that connects to a cluster. */
public final class ClientOptions {
  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT[,...]",
      defaultValue = "${env:RANGELOG_BOOTSTRAP}",
      description = "Addresses of one or more brokers (default: RANGELOG_BOOTSTRAP).")
  private @Nullable String bootstrap;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long a record (default: 60s) or a request (default: 30s) is retried.")
  private @Nullable Duration timeout;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      defaultValue = "${env:RANGELOG_CLUSTER_ID}",
      description = "Use only brokers of this cluster (default: RANGELOG_CLUSTER_ID, or any).")
  private @Nullable String clusterId;

  @Mixin private final ClientSecurityOptions security = new ClientSecurityOptions();

  public RangelogClient connectClient() {
    return RangelogClient.connect(createConfigBuilder().build());
  }

  public ClientConfig.Builder createConfigBuilder() {
    if (bootstrap == null || bootstrap.isBlank()) {
      throw new IllegalArgumentException(
          "no broker address: pass --bootstrap HOST:PORT or set RANGELOG_BOOTSTRAP");
    }
    return createConfigBuilder(bootstrap);
  }

  public ClientConfig.Builder createConfigBuilder(String addresses) {
    ClientConfig.Builder builder =
        ClientConfig.createBuilder(addresses)
            .setSecurity(security.createSecurity())
            .setClusterId(Objects.requireNonNullElse(clusterId, ""));
    return timeout == null ? builder : builder.setSendTimeout(timeout).setRequestTimeout(timeout);
  }
}
