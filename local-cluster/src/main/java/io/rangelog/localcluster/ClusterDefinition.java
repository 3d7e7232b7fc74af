package io.rangelog.localcluster;

import io.rangelog.protocol.ClusterIds;
import io.rangelog.runtime.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The contents of {@code cluster.json}.
 *
 * @param seedCount fixed when the cluster is created, because the founders must agree on the seeds
 * @param addresses indexed by broker ID
 * @param clusterId drawn with the directory, so that its brokers never join another cluster on the
 *     same ports. Null in a directory of version 1, until its brokers have reported their ID
 * @param isFormed whether the brokers have formed their cluster, after which they never form
 *     another
 */
record ClusterDefinition(
    int version,
    LocalClusterSettings settings,
    int seedCount,
    List<String> addresses,
    @Nullable String clusterId,
    boolean isFormed) {
  private static final int VERSION = 2;
  private static final int MAX_SEED_COUNT = 3;

  static ClusterDefinition createEmpty(LocalClusterSettings settings) {
    String clusterId = ClusterIds.formatId(new SecureRandom().nextLong(1, Long.MAX_VALUE));
    return new ClusterDefinition(VERSION, settings, 0, List.of(), clusterId, false);
  }

  static ClusterDefinition readFile(Path file) throws IOException {
    ClusterDefinition definition;
    try {
      ObjectNode fields = JsonMapper.shared().readValue(Files.readAllBytes(file), ObjectNode.class);
      if (fields.path("version").asInt(0) == 1) {
        fields.put("version", VERSION).put("isFormed", true);
      }
      definition = JsonMapper.shared().treeToValue(fields, ClusterDefinition.class);
    } catch (JacksonException e) {
      throw new IOException(file + " is invalid: " + e.getOriginalMessage(), e);
    }
    if (definition.version != VERSION) {
      throw new IOException(file + " has version " + definition.version + ", not " + VERSION);
    }
    return definition;
  }

  void writeFile(Path file) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(
        temporaryFile,
        JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  ClusterDefinition withSettings(LocalClusterSettings newSettings) {
    if (!addresses.isEmpty()
        && (newSettings.rackCount() != settings.rackCount()
            || newSettings.basePort() != settings.basePort())) {
      throw new IllegalArgumentException(
          String.format(
              "the cluster was created with %d racks and %s, which cannot be changed",
              settings.rackCount(),
              settings.basePort() == 0 ? "no base port" : "base port " + settings.basePort()));
    }
    return new ClusterDefinition(version, newSettings, seedCount, addresses, clusterId, isFormed);
  }

  ClusterDefinition withFormedCluster(long id) {
    return new ClusterDefinition(
        version, settings, seedCount, addresses, ClusterIds.formatId(id), true);
  }

  long parseClusterId() {
    return clusterId == null ? ClusterIds.NONE : ClusterIds.parseId(clusterId);
  }

  /** Adds brokers until there are at least {@code brokerCount}. */
  ClusterDefinition withBrokerCount(int brokerCount) throws IOException {
    List<String> newAddresses = new ArrayList<>(addresses);
    while (newAddresses.size() < brokerCount) {
      newAddresses.add(
          settings.basePort() == 0
              ? LoopbackAddresses.findFreeAddress(newAddresses)
              : new HostAndPort(LoopbackAddresses.HOST, settings.basePort() + newAddresses.size())
                  .toString());
    }
    int newSeedCount = seedCount == 0 ? Math.min(MAX_SEED_COUNT, brokerCount) : seedCount;
    return new ClusterDefinition(
        version, settings, newSeedCount, newAddresses, clusterId, isFormed);
  }

  List<String> listKafkaAddresses() {
    return addresses.stream()
        .map(address -> LoopbackAddresses.getKafkaAddress(address, settings.basePort()))
        .toList();
  }
}
