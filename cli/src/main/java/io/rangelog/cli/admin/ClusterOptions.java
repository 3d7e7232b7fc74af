package io.rangelog.cli.admin;

import io.rangelog.cli.common.ClientOptions;
import io.rangelog.client.ClientConfig;
import io.rangelog.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects a cluster by its addresses, or by the directory of a local one. */
final class ClusterOptions {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Take the addresses and credentials from a local cluster's directory.")
  private @Nullable Path directory;

  @Mixin ClientOptions clientOptions = new ClientOptions();

  ClientConfig createConfig() throws IOException {
    if (directory == null) {
      return clientOptions.createConfigBuilder().build();
    }
    LocalCluster cluster = LocalCluster.open(directory);
    return clientOptions
        .createConfigBuilder(cluster.getBootstrap())
        .setSecurity(cluster.getCredentials().readClientSecurity())
        .setClusterId(cluster.findClusterId().orElse(""))
        .build();
  }
}
