package io.rangelog.cli.broker;

import io.rangelog.broker.BrokerConfig;
import io.rangelog.cli.common.ArchiveOption;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.netty.ClientLimits;
import io.rangelog.runtime.netty.SocketBudget;
import io.rangelog.runtime.netty.TlsContext;
import io.rangelog.server.BrokerServer;
import io.rangelog.server.ServerConfig;
import io.rangelog.server.process.ProcessLimits;
import io.rangelog.server.process.SystemMessages;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "run", description = "Runs one broker in the foreground, and logs to stderr.")
final class RunCommand implements Callable<Integer> {

  @Mixin final BrokerOptions options = new BrokerOptions();
  @Mixin private final HttpOptions httpOptions = new HttpOptions();
  @Mixin private final KafkaOptions kafkaOptions = new KafkaOptions();
  @Mixin private final ArchiveOption archive = new ArchiveOption();
  @Mixin final SecurityOptions security = new SecurityOptions();

  @Option(
      names = "--backup-retention",
      paramLabel = "DURATION",
      description =
          "How far back 'cluster restore --at' can go. Deleted records stay in the archive that long (default: 24h).")
  private Duration backupRetention = Duration.ofDays(1);

  @Override
  public Integer call() throws IOException, InterruptedException {
    SystemMessages.disableTranslation();
    ProcessLimits limits = ProcessLimits.readCurrent();
    MemoryBudgets memory =
        options.createMemoryBudgets(limits).withArchive(archive.getUri().isPresent());
    BrokerConfig config = options.createBrokerConfig(memory);
    memory.reserveUncheckedState(config.dataPlane().maxSpanCount(), config.cluster().shardCount());
    ClientLimits clientLimits = security.createLimits(memory, config.storage().tailCacheBytes());
    int ioThreadCount = options.getIoThreadCount();
    int deliveryThreadCount = options.getDeliveryThreadCount();
    security.requireProtection(config.cluster().listenAddress());
    TlsContext tls = security.loadTls(config.cluster().advertisedAddress());
    SocketBudget.PROCESS.setMaxSocketCount(limits.computeMaxSocketCount(memory.hasArchive()));
    BrokerServer.run(
        new ServerConfig(
            config,
            memory,
            options.getDataDirectory(),
            new ServerConfig.DiskDelays(
                options.getFsyncDelay(),
                options.getFsyncDelayFile(),
                options.getWriteDelayPerMebibyte()),
            new ServerConfig.Security(
                tls,
                security.getTlsWatcher(),
                security.getCaFile(),
                security.getTokensFile(),
                clientLimits),
            archive
                .openStore()
                .map(
                    store ->
                        new ServerConfig.Archive(
                            store,
                            uri -> ArchiveOption.openStore("--from", uri),
                            backupRetention,
                            limits.computeMaxStoreRequestCount())),
            ioThreadCount,
            deliveryThreadCount,
            options.getWarmUpDuration()),
        List.of(
            clients -> httpOptions.openListener(config.cluster(), security, tls, memory, clients),
            clients ->
                kafkaOptions.openListener(config.cluster(), security, tls, memory, clients)));
    return 0;
  }
}
