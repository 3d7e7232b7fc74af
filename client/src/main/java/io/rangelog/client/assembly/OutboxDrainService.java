package io.rangelog.client.assembly;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.outbox.OutboxClient;
import io.rangelog.client.outbox.OutboxDrain;
import io.rangelog.protocol.outbox.OutboxDrainer;
import io.rangelog.protocol.proto.DrainResult;
import io.rangelog.protocol.proto.DrainTask;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Runs the drains of one broker, each with a client of its own. It is no part of the public API.
 */
public final class OutboxDrainService implements OutboxDrainer {
  private static final int MAX_RUNNING_COUNT = 8;
  private static final int SEND_BUFFER_BYTES = 2 << 20;

  /** Below the timeout of a drain, whose error cannot name the topic. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final Network network;
  private final LongFunction<ClientConfig.Builder> configFactory;
  private final long maxAgeNanos;
  private final ArrayDeque<Runnable> waitingDrains = new ArrayDeque<>();
  private int runningCount;

  /**
   * Creates a service that runs on {@code loop}.
   *
   * @param configFactory returns the settings of a client that acts for an owner ID
   * @param producerWindowNanos how long brokers remember an idle producer ID
   */
  public OutboxDrainService(
      EventLoop loop,
      Network network,
      LongFunction<ClientConfig.Builder> configFactory,
      long producerWindowNanos) {
    this.loop = loop;
    this.network = network;
    this.configFactory = configFactory;
    // The margin allows for wrong clocks, and for the duration of an attempt.
    this.maxAgeNanos = producerWindowNanos / 7 * 6;
  }

  @Override
  public CompletableFuture<DrainResult> drainOutbox(DrainTask task) {
    CompletableFuture<DrainResult> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          waitingDrains.add(() -> startDrain(task, result));
          startWaitingDrains();
        });
    return result;
  }

  private void startWaitingDrains() {
    while (runningCount < MAX_RUNNING_COUNT && !waitingDrains.isEmpty()) {
      runningCount++;
      waitingDrains.removeFirst().run();
    }
  }

  private void startDrain(DrainTask task, CompletableFuture<DrainResult> result) {
    ClientConfig config =
        configFactory
            .apply(task.getOwnerId())
            .setSendBufferBytes(SEND_BUFFER_BYTES)
            .setSendTimeout(TIMEOUT)
            .setRequestTimeout(TIMEOUT)
            .build();
    DrainResult abortedResult =
        DrainResult.newBuilder()
            .setPublishedCount(task.getProgress().getPublishedCount())
            .setError("the drain has failed with an exception, which the broker has logged")
            .build();
    ExceptionScope scope = new ExceptionScope(loop, network);
    OutboxClient client =
        (OutboxClient) scope.createClient(config, aborted -> result.complete(abortedResult));
    scope.execute(
        () -> {
          var unused =
              new OutboxDrain(client, scope, task, maxAgeNanos)
                  .start()
                  .thenAccept(result::complete);
        });
    var unused = result.thenRun(() -> loop.execute(() -> finishDrain(client)));
  }

  private void finishDrain(RangelogClient client) {
    // The close waits for the sends, whose buffer must stay within the limit on drains.
    var unused =
        client
            .closeAsync()
            .thenRun(
                () ->
                    loop.execute(
                        () -> {
                          runningCount--;
                          startWaitingDrains();
                        }));
  }
}
