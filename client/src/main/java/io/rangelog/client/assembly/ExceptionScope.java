package io.rangelog.client.assembly;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.RangelogClient;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.LatencyStage;
import io.rangelog.runtime.LoopUsage;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * One client's view of a shared loop and network. An exception of its tasks or connection handlers
 * aborts only that client, so the other clients of the loop continue.
 */
final class ExceptionScope implements EventLoop, Network {
  private final EventLoop loop;
  private final Network network;
  private final CompletableFuture<Throwable> firstException = new CompletableFuture<>();

  ExceptionScope(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /** Creates this scope's only client. {@code onAborted} receives it after its first exception. */
  RangelogClient createClient(ClientConfig config, Consumer<RangelogClient> onAborted) {
    RangelogClient client = RangelogClient.create(config, this, this);
    var unused =
        firstException.thenAccept(
            exception -> {
              client.abortAfterFatalError(exception);
              onAborted.accept(client);
            });
    return client;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runGuarded(task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, () -> runGuarded(task));
  }

  @Override
  public long getMonotonicNanos() {
    return loop.getMonotonicNanos();
  }

  @Override
  public long getWallClockNanos() {
    return loop.getWallClockNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  @Override
  public RandomGenerator getSecureRandom() {
    return loop.getSecureRandom();
  }

  @Override
  public LoopUsage getUsage() {
    return loop.getUsage();
  }

  @Override
  public int getCoreCount() {
    return loop.getCoreCount();
  }

  @Override
  public SharedBuffer allocateBuffer(int sizeBytes) {
    return loop.allocateBuffer(sizeBytes);
  }

  @Override
  public void recordLatency(LatencyStage stage, long latencyNanos, int sampleCount) {
    loop.recordLatency(stage, latencyNanos, sampleCount);
  }

  /** {@code scopedLoop} is this object. */
  @Override
  public Connection connect(
      EventLoop scopedLoop, String address, Hello hello, ConnectionHandler handler) {
    return network.connect(loop, address, hello, new GuardedHandler(handler));
  }

  @Override
  public void listen(String address, Function<Hello, Admission> acceptor) {
    throw new UnsupportedOperationException("a client cannot listen on " + address);
  }

  @Override
  public CompletableFuture<List<String>> resolveHost(String host) {
    return network.resolveHost(host);
  }

  @Override
  public boolean usesTls() {
    return network.usesTls();
  }

  @Override
  public boolean isShortOfDescriptors() {
    return network.isShortOfDescriptors();
  }

  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      firstException.complete(e);
    }
  }

  private final class GuardedHandler implements ConnectionHandler {
    private final ConnectionHandler handler;

    GuardedHandler(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void onOpen() {
      runGuarded(handler::onOpen);
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      try {
        handler.onFrame(type, payload);
      } catch (MalformedDataException e) {
        // It closes only this connection.
        throw e;
      } catch (RuntimeException e) {
        firstException.complete(e);
      }
    }

    @Override
    public void onPartialFrame() {
      runGuarded(handler::onPartialFrame);
    }

    @Override
    public void onClose(Failure failure) {
      runGuarded(() -> handler.onClose(failure));
    }
  }
}
