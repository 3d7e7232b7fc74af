package io.rangelog.cli.broker;

import io.rangelog.broker.BrokerConfig;
import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.cli.common.DirectoryConverter;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.runtime.HostAndPort;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.file.TextFiles;
import io.rangelog.server.process.ProcessLimits;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.PropertiesDefaultProvider;
import picocli.CommandLine.Spec;

/** The options of {@code broker run}. A flag overrides the same property of the file. */
final class BrokerOptions {
  private static final Set<String> WILDCARD_HOSTS = Set.of("0.0.0.0", "::");
  private static final int CORES_PER_IO_THREAD = 4;
  private static final int MAX_DEFAULT_IO_THREAD_COUNT = 3;
  private static final int MAX_IO_THREAD_COUNT = 16;
  private static final int MAX_DEFAULT_DELIVERY_THREAD_COUNT = 4;
  private static final int MAX_DELIVERY_THREAD_COUNT = 256;

  /** In a properties file, quotes and a trailing comment would be part of the value. */
  private static final Pattern QUOTE_OR_COMMENT =
      Pattern.compile("^[\"'\\p{Pi}]|[\"'\\p{Pf};]$|(^|\\h)[#!;]|#\\h|\\h//");

  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  @Option(
      names = "--id",
      paramLabel = "N",
      description = "The broker's ID, unique in the cluster (default: 0).")
  private int brokerId;

  @Option(names = "--rack", paramLabel = "NAME", description = "Failure domain (default: rack-0).")
  private String rack = "rack-0";

  @Option(
      names = "--machine-id",
      paramLabel = "NAME",
      description =
          "Equal for the brokers of one machine, which then hold no two replicas of a stream (default: the advertised host).")
  private String machineId = "";

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Address to bind (default: 127.0.0.1:7400).")
  private String listenAddress = "127.0.0.1:7400";

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Address that peers and clients connect to (default: the listen address).")
  private @Nullable String advertisedAddress;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT[,...]",
      description =
          "Brokers to ask for their cluster. For 'cluster init', all founders list the same ones (default: only this broker).")
  private @Nullable String seeds;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description =
          "Belong only to this cluster (default: that of the data directory or the seeds).")
  private @Nullable String clusterId;

  // Without a fallback value, the flag would invert "offline-upgrade = true" of the --config file.
  @Option(
      names = "--offline-upgrade",
      fallbackValue = "true",
      description =
          "Open data of feature version 0.2 or earlier, for good. Stop all brokers first (default: false).")
  private boolean offlineUpgrade;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      converter = DirectoryConverter.class,
      description = "The data directory, which is created if missing. Required.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--fsync-delay",
      paramLabel = "DURATION",
      description = "Added to every fsync, to simulate a slower disk (default: 0).")
  private Duration fsyncDelay = Duration.ZERO;

  @Option(
      names = "--fsync-delay-file",
      paramLabel = "FILE",
      description = "For fault tests: a file that is polled for a duration to replace the delay.")
  private @Nullable Path fsyncDelayFile;

  @Option(
      names = "--write-delay-per-mib",
      paramLabel = "DURATION",
      description = "Added to every write, per MiB, to simulate a slower disk (default: 0).")
  private Duration writeDelayPerMebibyte = Duration.ZERO;

  @Option(
      names = "--io-threads",
      paramLabel = "N",
      description =
          "Threads for the sockets of producers and replicas, and as many for the compression of"
              + " blocks (default: one per 4 cores, at most 3). With 0, the data thread does both.")
  private int ioThreadCount =
      Math.min(
          Runtime.getRuntime().availableProcessors() / CORES_PER_IO_THREAD,
          MAX_DEFAULT_IO_THREAD_COUNT);

  @Option(
      names = "--delivery-threads",
      paramLabel = "N",
      description = "Threads that serve consumers (default: one less than the cores, from 1 to 4).")
  private int deliveryThreadCount =
      Math.clamp(
          Runtime.getRuntime().availableProcessors() - 1, 1, MAX_DEFAULT_DELIVERY_THREAD_COUNT);

  @Option(
      names = "--stored-state-bytes",
      paramLabel = "BYTES",
      description =
          "Scales the limits on topics, ranges and producer IDs, up to the heap limit (default: an eighth of the heap, and at least 512 MiB or the whole heap).")
  private @Nullable Long storedStateBytes;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      description =
          "How long to warm up the JVM before joining the cluster, except after a crash (default: 3s).")
  private Duration warmUpDuration = Duration.ofSeconds(3);

  @Option(
      names = "--set",
      paramLabel = "SECTION.NAME=VALUE",
      description = "A tuning value, such as storage.tailCacheBytes=134217728. Repeatable.")
  private Map<String, String> flagTuningValues = new LinkedHashMap<>();

  private final Map<String, String> fileTuningValues = new LinkedHashMap<>();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A properties file with tuning values, and with these options without dashes.")
  void loadConfigFile(@Nullable Path file) {
    if (file == null) {
      return;
    }
    CommandSpec spec = Objects.requireNonNull(command);
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(TextFiles.readText(file, "file " + file)));
    } catch (IOException e) {
      throw new ParameterException(spec.commandLine(), "cannot read --config " + file + ": " + e);
    }
    // Picocli would expand ${...} in a default value.
    properties.replaceAll(
        (_, value) -> value.toString().replaceAll("^\\h+|\\h+$", "").replace("${", "$${"));
    for (String name : properties.stringPropertyNames()) {
      if (QUOTE_OR_COMMENT.matcher(properties.getProperty(name)).find()) {
        throw new ParameterException(
            spec.commandLine(),
            "property '%s' in %s has the value <%s>: write values without quotes or semicolons, and comments on lines of their own"
                .formatted(name, file, properties.getProperty(name)));
      }
      if (name.contains(".")) {
        fileTuningValues.put(name, properties.getProperty(name));
      } else if (!spec.optionsMap().containsKey("--" + name)) {
        throw new ParameterException(
            spec.commandLine(), "unknown property '" + name + "' in " + file);
      }
    }
    // Defaults are applied after all flags were parsed.
    spec.defaultValueProvider(new PropertiesDefaultProvider(properties));
  }

  MemoryBudgets createMemoryBudgets(ProcessLimits limits) {
    MemoryBudgets memory = limits.createMemoryBudgets();
    if (storedStateBytes == null) {
      // Release 0.2 allowed spans for all of -Xmx, and a lower limit would drop stored ones.
      return limits.isHeapSizeExplicit() ? memory.withSpanBaseBytes(memory.heapBytes()) : memory;
    }
    long sizeBytes = storedStateBytes;
    if (sizeBytes < memory.getBaseBytes() || sizeBytes > memory.heapBytes()) {
      throw new IllegalArgumentException(
          "stored-state-bytes must be from %d to the heap limit (-Xmx) of %d, but is %d"
              .formatted(memory.getBaseBytes(), memory.heapBytes(), sizeBytes));
    }
    return memory.withStoredStateBytes(sizeBytes);
  }

  BrokerConfig createBrokerConfig(MemoryBudgets memory) {
    HostAndPort listen = HostAndPort.parse(listenAddress);
    HostAndPort advertised =
        advertisedAddress == null ? listen : HostAndPort.parse(advertisedAddress);
    if (WILDCARD_HOSTS.contains(advertised.host())) {
      throw new IllegalArgumentException(
          "peers cannot connect to " + advertised + ": pass --advertise with a reachable address");
    }
    List<String> seedAddresses =
        seeds == null
            ? List.of(advertised.toString())
            : Stream.of(seeds.split(",", -1))
                .map(seed -> HostAndPort.parse(seed.strip()).toString())
                .toList();
    ClusterConfig cluster =
        ClusterConfig.createDefault(brokerId, rack, advertised.toString(), seedAddresses)
            .withMachineId(machineId)
            .withListenAddress(listen.toString())
            .withOfflineUpgrade(offlineUpgrade)
            .withClusterId(clusterId == null ? ClusterIds.NONE : ClusterIds.parseId(clusterId));
    Map<String, String> tuningValues = new LinkedHashMap<>(fileTuningValues);
    tuningValues.putAll(flagTuningValues);
    BrokerConfig defaults = BrokerConfig.createDefault(cluster);
    tuningValues.putIfAbsent("storage.tailCacheBytes", Long.toString(memory.getTailCacheBytes()));
    tuningValues.putIfAbsent(
        "storage.tailCacheHeapBytes", Long.toString(memory.getTailCacheHeapBytes()));
    tuningValues.putIfAbsent(
        "dataPlane.maxBufferedBytes", Long.toString(memory.getRecordBufferBytes()));
    tuningValues.putIfAbsent(
        "dataPlane.maxProducerCount", Integer.toString(memory.getMaxProducerCount()));
    tuningValues.putIfAbsent("dataPlane.maxSpanCount", Integer.toString(memory.getMaxSpanCount()));
    TuningBounds bounds = new TuningBounds(memory);
    long tailCacheBytes =
        TuningValues.applyValues(defaults, BrokerConfig.class, tuningValues, bounds)
            .storage()
            .tailCacheBytes();
    tuningValues.putIfAbsent(
        "dataPlane.chunkCacheBytes", Long.toString(memory.computeChunkCacheBytes(tailCacheBytes)));
    BrokerConfig config =
        TuningValues.applyValues(defaults, BrokerConfig.class, tuningValues, bounds);
    long maxChunkBytes = memory.computeMaxChunkCacheBytes(tailCacheBytes);
    if (config.dataPlane().chunkCacheBytes() > maxChunkBytes) {
      throw new IllegalArgumentException(
          "dataPlane.chunkCacheBytes must be at most %d, but is %d: %s"
              .formatted(
                  maxChunkBytes, config.dataPlane().chunkCacheBytes(), memory.describeSizes()));
    }
    return config;
  }

  Path getDataDirectory() {
    if (dataDirectory == null) {
      throw new IllegalArgumentException(
          "--data-dir, or data-dir in the --config file, is required");
    }
    if (dataDirectory.toString().isEmpty() || dataDirectory.startsWith("~")) {
      throw new IllegalArgumentException(
          "data-dir is '" + dataDirectory + "', but must name a directory, without '~'");
    }
    return dataDirectory;
  }

  Duration getWarmUpDuration() {
    return warmUpDuration;
  }

  Duration getFsyncDelay() {
    return fsyncDelay;
  }

  Optional<Path> getFsyncDelayFile() {
    return Optional.ofNullable(fsyncDelayFile);
  }

  Duration getWriteDelayPerMebibyte() {
    return writeDelayPerMebibyte;
  }

  int getIoThreadCount() {
    if (ioThreadCount < 0 || ioThreadCount > MAX_IO_THREAD_COUNT) {
      throw new IllegalArgumentException(
          "--io-threads must be from 0 to " + MAX_IO_THREAD_COUNT + ", but is " + ioThreadCount);
    }
    return ioThreadCount;
  }

  int getDeliveryThreadCount() {
    if (deliveryThreadCount < 1 || deliveryThreadCount > MAX_DELIVERY_THREAD_COUNT) {
      throw new IllegalArgumentException(
          "--delivery-threads must be from 1 to "
              + MAX_DELIVERY_THREAD_COUNT
              + ", but is "
              + deliveryThreadCount);
    }
    return deliveryThreadCount;
  }
}
