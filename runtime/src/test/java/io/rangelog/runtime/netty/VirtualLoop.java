package io.rangelog.runtime.netty;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Assertions;

/** Runs its tasks on the test's thread. */
final class VirtualLoop extends NettyLoop {
  final EmbeddedChannel timers = new EmbeddedChannel();

  VirtualLoop() {
    super("unused", Transport.NIO, Assertions::fail);
    timers.freezeTime();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Future<?> future =
        timers.eventLoop().schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }
}
