package io.rangelog.cli.broker;

import io.rangelog.archive.ArchiveSizes;
import io.rangelog.broker.Broker;
import io.rangelog.broker.BrokerConfig;
import io.rangelog.broker.BrokerRuntime;
import io.rangelog.broker.archive.ArchiveRuntime;
import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.cluster.MembershipException;
import io.rangelog.broker.cluster.UnreadableRangeResolver;
import io.rangelog.broker.security.TokenTable;
import io.rangelog.cli.common.ArchiveOption;
import io.rangelog.gateway.Gateway;
import io.rangelog.gateway.http.Route;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.UnreadableFileException;
import io.rangelog.runtime.file.FileDisk;
import io.rangelog.runtime.file.StateDirectory;
import io.rangelog.runtime.file.ThreadedObjectStoreQueue;
import io.rangelog.runtime.netty.ClientLimits;
import io.rangelog.runtime.netty.NettyRuntime;
import io.rangelog.runtime.netty.SocketBudget;
import io.rangelog.runtime.netty.TlsContext;
import io.rangelog.server.DurationFile;
import io.rangelog.server.monitoring.DelayMonitor;
import io.rangelog.server.monitoring.MonitoringRoutes;
import io.rangelog.server.process.HeapHeadroom;
import io.rangelog.server.process.HeapMonitor;
import io.rangelog.server.process.JitWarmUp;
import io.rangelog.server.process.LoggingConfigurator;
import io.rangelog.server.process.NetworkWarmUp;
import io.rangelog.server.process.ProcessLimits;
import io.rangelog.server.process.SignalHook;
import io.rangelog.server.process.SystemMessages;
import io.rangelog.server.process.ThreadPriorities;
import io.rangelog.storage.engine.LogStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(name = "run", description = "Runs one broker in the foreground, and logs to stderr.")
final class RunCommand implements Callable<Integer> {
  private static final int FATAL_ERROR_EXIT_CODE = 70;
  private static final long DRAIN_TIMEOUT_SECONDS = 30;
  private static final long STOP_RECORD_TIMEOUT_SECONDS = 2;

  @Mixin final BrokerOptions options = new BrokerOptions();
  @Mixin private final HttpOptions httpOptions = new HttpOptions();
  @Mixin private final ArchiveOption archive = new ArchiveOption();
  @Mixin final SecurityOptions security = new SecurityOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    SystemMessages.disableTranslation();
    ProcessLimits limits = ProcessLimits.readCurrent();
    MemoryBudgets memory = options.createMemoryBudgets(limits);
    BrokerConfig config = options.createBrokerConfig(memory);
    memory.reserveUncheckedState(config.dataPlane().maxSpanCount(), config.cluster().shardCount());
    ClientLimits clientLimits = security.createLimits(memory, config.storage().tailCacheBytes());
    int deliveryThreadCount = options.getDeliveryThreadCount();
    security.requireProtection(config.cluster().listenAddress());
    TlsContext tls = security.loadTls(config.cluster().advertisedAddress());
    TokenTable tokens = security.loadTokens();
    StateDirectory.requireSafeLocation(options.getDataDirectory());
    Optional<ObjectStore> objectStore = archive.openStore();
    SocketBudget.PROCESS.setMaxSocketCount(limits.computeMaxSocketCount());
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> haltProcess(error));
    try (FileDisk disk =
            new FileDisk(
                options.getDataDirectory(), options.getFsyncDelay(), RunCommand::haltProcess);
        NettyRuntime runtime =
            new NettyRuntime("broker", RunCommand::haltProcess, tls, clientLimits);
        Gateway gateway = httpOptions.openGateway(config.cluster(), security, tls, memory)) {
      LoggingConfigurator.useServerLevel();
      Thread warmUp = Thread.ofPlatform().name("warm-up").daemon().start(this::runWarmUp);
      disk.setWriteDelayPerMebibyte(options.getWriteDelayPerMebibyte());
      options
          .getFsyncDelayFile()
          .ifPresent(file -> DurationFile.startPolling(file, disk::setFsyncDelay));
      BrokerRuntime brokerRuntime =
          new BrokerRuntime(
              runtime.createLoop("control"),
              runtime.createLoop("data"),
              IntStream.range(0, deliveryThreadCount)
                  .mapToObj(index -> runtime.createLoop("delivery-" + index))
                  .toList(),
              runtime.getNetwork(),
              disk,
              objectStore.map(store -> createArchiveRuntime(store, runtime, memory)).orElse(null));
      LogStorage storage = openStorage(config, brokerRuntime);
      warmUp.join();
      Broker broker = Broker.startWithStorage(config, brokerRuntime, storage, memory, tokens);
      HeapHeadroom.applySoftLimit(memory);
      HeapMonitor.startMonitoring(memory.sharedHeap());
      ThreadPriorities.startUpdating();
      DelayMonitor delayMonitor = DelayMonitor.startMonitoring(broker, config.cluster().brokerId());
      if (gateway != null && tokens != null) {
        gateway.replaceTokens(tokens::containsToken);
      }
      security.startWatchingTokens(
          newTokens -> {
            broker.replaceTokens(newTokens);
            if (gateway != null) {
              gateway.replaceTokens(newTokens::containsToken);
            }
          });
      LoggerFactory.getLogger(RunCommand.class)
          .info(
              "Broker {} in rack {} listens on {}, with PID {} and data directory {}",
              config.cluster().brokerId(),
              config.cluster().rack(),
              config.cluster().listenAddress(),
              ProcessHandle.current().pid(),
              options.getDataDirectory());
      if (gateway != null) {
        // The routes that need this process instead of a client.
        List<Route> processRoutes =
            new MonitoringRoutes(
                    broker.createProbe(),
                    delayMonitor,
                    options.getDataDirectory(),
                    gateway::getResponseCounts)
                .createRoutes();
        httpOptions.setClusterIdSupplier(broker::getClusterId);
        httpOptions.setMaxTimeNanos(broker::getMaxTimeNanos);
        gateway.start(processRoutes);
        LoggerFactory.getLogger(RunCommand.class)
            .info("HTTP is served at {}", httpOptions.getUrl());
      }
      try (SignalHook _ = new SignalHook(() -> drainBroker(broker, gateway, runtime, storage))) {
        new CountDownLatch(1).await();
      }
    } finally {
      LoggingConfigurator.stopLogging();
    }
    return 0;
  }

  /** A replay takes at most half of the cores, which leaves the others to live records. */
  private static ArchiveRuntime createArchiveRuntime(
      ObjectStore store, NettyRuntime runtime, MemoryBudgets memory) {
    int readLoopCount =
        Math.clamp(
            Runtime.getRuntime().availableProcessors() / 2, 1, memory.getMaxArchiveReadLoopCount());
    return new ArchiveRuntime(
        new ArchiveStore(new ThreadedObjectStoreQueue(store)),
        runtime.createLoop("upload"),
        IntStream.range(0, readLoopCount)
            .mapToObj(index -> runtime.createLoop("archive-" + index))
            .toList(),
        ArchiveSizes.createForRowGroups(memory.getRowGroupBytes()),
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

  private void runWarmUp() {
    LoggingConfigurator.runWithoutLogging(() -> JitWarmUp.run(options.getWarmUpDuration()));
    try {
      NetworkWarmUp.run(options.getWarmUpDuration().dividedBy(3), RunCommand::haltProcess);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Spares clients a failover, and records the stop. The process is safe to end at any point. */
  private static void drainBroker(
      Broker broker, @Nullable Gateway gateway, NettyRuntime runtime, LogStorage storage) {
    Logger logger = LoggerFactory.getLogger(RunCommand.class);
    logger.info("Draining after a signal");
    CompletableFuture<Boolean> drained = new CompletableFuture<>();
    broker.drain(() -> drained.complete(true));
    if (drained.completeOnTimeout(false, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS).join()) {
      logger.info("Stopping");
    } else {
      logger.warn("Stopping, although not drained after {} s", DRAIN_TIMEOUT_SECONDS);
    }
    if (gateway != null) {
      gateway.drainRequests();
    }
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
        LoggerFactory.getLogger(RunCommand.class).error("Halting after a fatal error", error);
      }
      LoggingConfigurator.stopLogging();
    } catch (InterruptedException _) {
      // The process halts in any case.
    } finally {
      // A restart cannot end a refusal, and systemd does not try one after a usage error.
      Runtime.getRuntime()
          .halt(error instanceof MembershipException ? ExitCode.USAGE : FATAL_ERROR_EXIT_CODE);
    }
  }
}
