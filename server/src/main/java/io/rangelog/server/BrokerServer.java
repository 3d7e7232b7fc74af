package io.rangelog.server;

import io.rangelog.archive.ArchiveSizes;
import io.rangelog.broker.Broker;
import io.rangelog.broker.BrokerConfig;
import io.rangelog.broker.BrokerRuntime;
import io.rangelog.broker.archive.ArchiveRuntime;
import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.broker.cluster.MembershipException;
import io.rangelog.broker.cluster.UnreadableRangeResolver;
import io.rangelog.broker.security.TokenTable;
import io.rangelog.client.assembly.SharedClientThreads;
import io.rangelog.gateway.http.Route;
import io.rangelog.protocol.Tokens;
import io.rangelog.protocol.outbox.DelegatedToken;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.UnreadableFileException;
import io.rangelog.runtime.file.FileDisk;
import io.rangelog.runtime.file.StateDirectory;
import io.rangelog.runtime.file.ThreadedObjectStoreQueue;
import io.rangelog.runtime.netty.NettyRuntime;
import io.rangelog.server.monitoring.DelayMonitor;
import io.rangelog.server.monitoring.MetricSource;
import io.rangelog.server.monitoring.MonitoringRoutes;
import io.rangelog.server.process.HeapHeadroom;
import io.rangelog.server.process.HeapMonitor;
import io.rangelog.server.process.JitWarmUp;
import io.rangelog.server.process.LoggingConfigurator;
import io.rangelog.server.process.NetworkWarmUp;
import io.rangelog.server.process.SignalHook;
import io.rangelog.server.process.ThreadPriorities;
import io.rangelog.server.process.ZstdLibrary;
import io.rangelog.storage.engine.LogStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a broker with its listeners as the current process. */
public final class BrokerServer {
  private static final int USAGE_EXIT_CODE = 2;
  private static final int FATAL_ERROR_EXIT_CODE = 70;
  private static final long DRAIN_TIMEOUT_SECONDS = 30;
  private static final long STOP_RECORD_TIMEOUT_SECONDS = 2;

  private final ServerConfig config;
  private final List<Listener> listeners = new ArrayList<>();

  private BrokerServer(ServerConfig config) {
    this.config = config;
  }

  /** Blocks until a signal or a fatal error ends the process. */
  public static void run(ServerConfig config, List<Listener.Factory> listenerFactories)
      throws IOException, InterruptedException {
    ServerConfig.Security security = config.security();
    Path tokensFile = security.tokensFile();
    TokenTable tokens = tokensFile == null ? null : TokensFile.readTokens(tokensFile);
    StateDirectory.requireSafeLocation(config.dataDirectory());
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> haltProcess(error));
    ServerConfig.DiskDelays delays = config.diskDelays();
    BrokerServer server = new BrokerServer(config);
    try (FileDisk disk =
            new FileDisk(config.dataDirectory(), delays.fsyncDelay(), BrokerServer::haltProcess);
        NettyRuntime runtime =
            new NettyRuntime(
                "broker", BrokerServer::haltProcess, security.tls(), security.clientLimits())) {
      LocalClients clients = new LocalClients(config.broker().cluster(), security.caFile());
      for (Listener.Factory factory : listenerFactories) {
        factory.openListener(clients).ifPresent(server.listeners::add);
      }
      disk.setWriteDelayPerMebibyte(delays.writeDelayPerMebibyte());
      delays
          .fsyncDelayFile()
          .ifPresent(file -> DurationFile.startPolling(file, disk::setFsyncDelay));
      server.runBroker(disk, runtime, clients, tokens);
    } finally {
      server.listeners.forEach(Listener::close);
      LoggingConfigurator.stopLogging();
    }
  }

  private void runBroker(
      FileDisk disk, NettyRuntime runtime, LocalClients clients, @Nullable TokenTable fileTokens)
      throws IOException, InterruptedException {
    LoggingConfigurator.useServerLevel();
    MemoryBudgets memory = config.memory();
    ClusterConfig cluster = config.broker().cluster();
    List<EventLoop> ioLoops =
        IntStream.range(0, config.ioThreadCount())
            .mapToObj(index -> runtime.createLoop("io-" + index))
            .toList();
    BrokerRuntime brokerRuntime =
        new BrokerRuntime(
            runtime.createLoop("control"),
            ioLoops.isEmpty()
                ? runtime.createLoop("data")
                : runtime.createHostedLoop("data", ioLoops.getLast()),
            ioLoops,
            IntStream.range(0, config.ioThreadCount())
                .mapToObj(index -> runtime.createLoop("compress-" + index))
                .toList(),
            IntStream.range(0, config.deliveryThreadCount())
                .mapToObj(index -> runtime.createLoop("delivery-" + index))
                .toList(),
            runtime.getNetwork(),
            disk,
            config
                .archive()
                .map(archive -> createArchiveRuntime(archive, runtime, memory))
                .orElse(null));
    NamespaceFile namespaces = new NamespaceFile(config.dataDirectory());
    TokenTable tokens = namespaces.selectStartTokens(fileTokens);
    LogStorage storage = openStorage(config.broker(), brokerRuntime);
    ZstdLibrary.loadLibrary(List.of(StateDirectory.getStateHome(), config.dataDirectory()));
    warmUpUnlessCrashed(storage);
    Broker broker =
        Broker.startWithStorage(config.broker(), brokerRuntime, storage, memory, tokens);
    HeapHeadroom.applySoftLimit(memory);
    HeapMonitor.startMonitoring(memory.sharedHeap());
    ThreadPriorities.startUpdating();
    BooleanSupplier hasRefusedFile = startWatchingFiles(broker, namespaces, tokens);
    broker.setRefusedFileCheck(hasRefusedFile);
    LoggerFactory.getLogger(BrokerServer.class)
        .info(
            "Broker {} in rack {} listens on {}, with PID {} and data directory {}",
            cluster.brokerId(),
            cluster.rack(),
            cluster.listenAddress(),
            ProcessHandle.current().pid(),
            config.dataDirectory());
    clients.setBroker(broker);
    startOutboxDrainer(broker, clients, tokens != null);
    for (Listener listener : listeners) {
      if (listener instanceof HttpListener http) {
        broker.publishHttpPort(http.gateway().getPort());
      }
    }
    startListeners(broker, hasRefusedFile);
    try (SignalHook _ = new SignalHook(() -> drainBroker(broker, runtime, storage))) {
      new CountDownLatch(1).await();
    }
  }

  private void startOutboxDrainer(Broker broker, LocalClients clients, boolean usesTokens) {
    String secret = Tokens.createToken(new SecureRandom());
    // The thread ends with the process.
    SharedClientThreads threads =
        new SharedClientThreads("outbox", config.security().tls(), BrokerServer::haltProcess);
    broker.setOutboxDrainer(
        threads.createOutboxDrainer(
            ownerId ->
                clients.createConfig(
                    usesTokens ? new DelegatedToken(ownerId, secret).formatToken() : ""),
            config.broker().dataPlane().producerIdleTimeoutNanos()),
        secret);
  }

  private void startListeners(Broker broker, BooleanSupplier hasRefusedFile) {
    DelayMonitor delayMonitor =
        DelayMonitor.startMonitoring(broker, config.broker().cluster().brokerId());
    if (!listeners.isEmpty()) {
      List<MetricSource> metricSources = new ArrayList<>(listeners);
      metricSources.add(delayMonitor);
      metricSources.add(
          metrics ->
              metrics.addDegradation(Finding.Kind.FILE_REFUSED, hasRefusedFile.getAsBoolean()));
      List<Route> routes =
          new MonitoringRoutes(broker.createProbe(), config.dataDirectory(), metricSources)
              .createRoutes();
      listeners.forEach(listener -> listener.start(routes));
    }
  }

  /** Returns the check of whether a file is refused. */
  private BooleanSupplier startWatchingFiles(
      Broker broker, NamespaceFile namespaces, @Nullable TokenTable tokens) {
    List<FileWatcher> watchers = new ArrayList<>();
    Optional.ofNullable(config.security().tlsWatcher()).ifPresent(watchers::add);
    if (tokens != null) {
      listeners.forEach(listener -> listener.replaceTokens(tokens));
      Path file = Objects.requireNonNull(config.security().tokensFile());
      TokenLoader loader =
          new TokenLoader(
              file,
              namespaces,
              tokens,
              newTokens -> {
                broker.replaceTokens(newTokens);
                listeners.forEach(listener -> listener.replaceTokens(newTokens));
              });
      watchers.add(
          FileWatcher.startWatching(
              List.of(file), new AnonymousProducerSync(broker, namespaces, loader)));
    }
    return () -> watchers.stream().anyMatch(FileWatcher::hasRefusedFiles);
  }

  /** A replay takes at most half of the cores, which leaves the others to live records. */
  private static ArchiveRuntime createArchiveRuntime(
      ServerConfig.Archive archive, NettyRuntime runtime, MemoryBudgets memory) {
    int readLoopCount =
        Math.clamp(
            Runtime.getRuntime().availableProcessors() / 2, 1, memory.getMaxArchiveReadLoopCount());
    ArchiveStore store =
        new ArchiveStore(
            new ThreadedObjectStoreQueue(archive.store(), archive.maxRequestCount()),
            archive.sourceOpener());
    ArchiveSizes sizes = ArchiveSizes.createForRowGroups(memory.getRowGroupBytes());
    return new ArchiveRuntime(
        store,
        runtime.createLoop("upload"),
        new Backups(
            store, runtime.createLoop("backup"), sizes, archive.backupRetention().toNanos()),
        IntStream.range(0, readLoopCount)
            .mapToObj(index -> runtime.createLoop("archive-" + index))
            .toList(),
        sizes,
        /* probeIntervalNanos= */ TimeUnit.SECONDS.toNanos(30));
  }

  /** Blocks while a range that recovery needs is unreadable. */
  private static LogStorage openStorage(BrokerConfig config, BrokerRuntime runtime)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return LogStorage.open(config.storage(), runtime.disk(), runtime.dataLoop());
      } catch (UncheckedIOException e) {
        if (!(e.getCause() instanceof UnreadableFileException failure)) {
          throw e;
        }
        CountDownLatch readable = new CountDownLatch(1);
        new UnreadableRangeResolver(
                config.cluster(), runtime.controlLoop(), runtime.network(), runtime.disk(), failure)
            .start(readable::countDown);
        readable.await();
      }
    }
  }

  /** After a crash, keys may be waiting for this broker's copies (journal/fast-start.md). */
  private void warmUpUnlessCrashed(LogStorage storage) throws InterruptedException {
    if (!storage.getRecoveredStreams().isEmpty()
        && !storage.getDiskGeneration().isAfterGracefulStop()) {
      LoggerFactory.getLogger(BrokerServer.class)
          .info("Skipping the warm-up, because the last process did not stop gracefully");
      return;
    }
    LoggingConfigurator.runWithoutLogging(() -> JitWarmUp.run(config.warmUpDuration()));
    NetworkWarmUp.run(config.warmUpDuration().dividedBy(3), BrokerServer::haltProcess);
  }

  /** Spares clients a failover, and records the stop. The process is safe to end at any point. */
  private void drainBroker(Broker broker, NettyRuntime runtime, LogStorage storage) {
    Logger logger = LoggerFactory.getLogger(BrokerServer.class);
    logger.info("Draining after a signal");
    CompletableFuture<Boolean> drained = new CompletableFuture<>();
    broker.drain(() -> drained.complete(true));
    if (drained.completeOnTimeout(false, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS).join()) {
      logger.info("Stopping");
    } else {
      logger.warn("Stopping, although not drained after {} s", DRAIN_TIMEOUT_SECONDS);
    }
    listeners.forEach(Listener::drainRequests);
    // An exiting JVM runs no Java code, but waits up to 300 ms for threads in native calls before
    // its sockets close. Subscribers would wait that long before moving to another replica.
    runtime.close();
    CompletableFuture<Boolean> recorded = new CompletableFuture<>();
    storage.recordStop(() -> recorded.complete(true));
    if (!recorded.completeOnTimeout(false, STOP_RECORD_TIMEOUT_SECONDS, TimeUnit.SECONDS).join()) {
      logger.warn("The disk has not recorded the stop after {} s", STOP_RECORD_TIMEOUT_SECONDS);
    }
    LoggingConfigurator.stopLogging();
  }

  /** Halts without shutdown hooks: after a violated invariant, no further code may act. */
  private static void haltProcess(Throwable error) {
    try {
      if (error instanceof MembershipException) {
        // The write may block for good.
        Thread.ofPlatform()
            .start(() -> System.err.println("MEMBERSHIP_REFUSED: " + error.getMessage()))
            .join(Duration.ofSeconds(1));
      } else {
        LoggerFactory.getLogger(BrokerServer.class).error("Halting after a fatal error", error);
      }
      LoggingConfigurator.stopLogging();
    } catch (InterruptedException _) {
      // The process halts in any case.
    } finally {
      // A restart cannot end a refusal, and systemd does not try one after a usage error.
      Runtime.getRuntime()
          .halt(error instanceof MembershipException ? USAGE_EXIT_CODE : FATAL_ERROR_EXIT_CODE);
    }
  }
}
