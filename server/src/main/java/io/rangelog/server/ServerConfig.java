package io.rangelog.server;

import io.rangelog.broker.BrokerConfig;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.netty.ClientLimits;
import io.rangelog.runtime.netty.TlsContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The validated settings of a broker process. */
public record ServerConfig(
    BrokerConfig broker,
    MemoryBudgets memory,
    Path dataDirectory,
    DiskDelays diskDelays,
    Security security,
    Optional<Archive> archive,
    int ioThreadCount,
    int deliveryThreadCount,
    Duration warmUpDuration) {
  /**
   * Delays that benchmarks and tests add to the disk. {@code fsyncDelayFile} changes one at run
   * time.
   */
  public record DiskDelays(
      Duration fsyncDelay, Optional<Path> fsyncDelayFile, Duration writeDelayPerMebibyte) {}

  /** The first three components are null without TLS, and {@code tokensFile} without tokens. */
  public record Security(
      @Nullable TlsContext tls,
      @Nullable FileWatcher tlsWatcher,
      @Nullable Path caFile,
      @Nullable Path tokensFile,
      ClientLimits clientLimits) {}

  /** {@code sourceOpener} returns the store at the URI of a restore's source. */
  public record Archive(
      ObjectStore store,
      Function<String, ObjectStore> sourceOpener,
      Duration backupRetention,
      int maxRequestCount) {}
}
