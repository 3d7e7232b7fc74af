package io.rangelog.bench.driver;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.client.RangelogClient;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.netty.ClientLimits;
import io.rangelog.runtime.netty.NettyRuntime;
import io.rangelog.runtime.netty.TlsContext;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Creates a generator's clients, on their own I/O threads or on shared ones. Either way, each has
 * its own connections, so the brokers see no difference.
 */
final class ClientFactory implements AutoCloseable {
  private final NettyRuntime runtime;
  private final List<EventLoop> sharedLoops;

  ClientFactory(ClientSecurity security, int sharedThreadCount) {
    runtime =
        new NettyRuntime(
            "rangelog-client",
            ClientFactory::haltProcess,
            security.tls() ? TlsContext.createForClient(security.caFile()) : null,
            ClientLimits.createDefault());
    sharedLoops =
        IntStream.range(0, sharedThreadCount)
            .mapToObj(index -> runtime.createLoop("io-" + index))
            .toList();
  }

  List<RangelogClient> connectClients(ClientConfig config, int count) {
    return IntStream.range(0, count)
        .parallel()
        .mapToObj(
            index ->
                sharedLoops.isEmpty()
                    ? RangelogClient.connect(config)
                    : RangelogClient.create(
                        config, sharedLoops.get(index % sharedLoops.size()), runtime.getNetwork()))
        .toList();
  }

  /** The clients must be closed first. */
  @Override
  public void close() {
    runtime.close();
  }

  /** The state of every client on the failed loop is unknown, so the run has no valid result. */
  private static void haltProcess(Throwable error) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
    Thread.ofPlatform().start(() -> System.exit(1));
  }
}
