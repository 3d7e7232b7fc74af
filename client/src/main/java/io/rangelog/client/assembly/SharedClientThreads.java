package io.rangelog.client.assembly;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.Futures;
import io.rangelog.client.RangelogClient;
import io.rangelog.protocol.outbox.OutboxDrainer;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.netty.ClientLimits;
import io.rangelog.runtime.netty.NettyRuntime;
import io.rangelog.runtime.netty.TlsContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The I/O threads that a listener's clients share. Each starts with its first client. */
public final class SharedClientThreads implements AutoCloseable {
  private static final int THREAD_COUNT =
      Math.max(1, Math.min(Runtime.getRuntime().availableProcessors() / 2, 4));

  private final NettyRuntime runtime;
  private final List<EventLoop> loops = new ArrayList<>();
  private int nextLoopIndex;

  /** The clients trust the CA of {@code tls}, and do not present its certificate. */
  public SharedClientThreads(
      String name, @Nullable TlsContext tls, Consumer<Throwable> fatalErrorHandler) {
    runtime =
        new NettyRuntime(
            name,
            fatalErrorHandler,
            tls == null ? null : tls.getAnonymousContext(),
            ClientLimits.createDefault());
  }

  /** An exception of the client aborts only that client, which {@code onAborted} then receives. */
  public RangelogClient createClient(ClientConfig config, Consumer<RangelogClient> onAborted) {
    return new ExceptionScope(selectLoop(), runtime.getNetwork()).createClient(config, onAborted);
  }

  /** The arguments are those of {@link OutboxDrainService}. */
  public OutboxDrainer createOutboxDrainer(
      LongFunction<ClientConfig.Builder> configFactory, long producerWindowNanos) {
    return new OutboxDrainService(
        selectLoop(), runtime.getNetwork(), configFactory, producerWindowNanos);
  }

  synchronized EventLoop selectLoop() {
    if (nextLoopIndex == loops.size()) {
      loops.add(runtime.createLoop("client-" + nextLoopIndex));
      loops.get(nextLoopIndex).execute(Futures::markIoThread);
    }
    EventLoop loop = loops.get(nextLoopIndex);
    nextLoopIndex = (nextLoopIndex + 1) % THREAD_COUNT;
    return loop;
  }

  @Override
  public void close() {
    runtime.close();
  }
}
