package io.rangelog.bench;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Runs an idempotent action on close, or when the JVM shuts down before that. */
public record Cleanup(Closeable action, Thread hook) implements AutoCloseable {
  public static Cleanup register(Closeable action) {
    Runnable task =
        () -> {
          try {
            action.close();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    Thread hook = new Thread(task, "bench-cleanup");
    Runtime.getRuntime().addShutdownHook(hook);
    return new Cleanup(action, hook);
  }

  @Override
  public void close() throws IOException {
    action.close();
    Runtime.getRuntime().removeShutdownHook(hook);
  }
}
