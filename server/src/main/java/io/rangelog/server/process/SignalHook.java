package io.rangelog.server.process;

/** Runs an action if SIGINT or SIGTERM ends the process while this object is open. */
public final class SignalHook implements AutoCloseable {
  private final Thread thread;

  public SignalHook(Runnable action) {
    thread = new Thread(action, "signal-hook");
    Runtime.getRuntime().addShutdownHook(thread);
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(thread);
    } catch (IllegalStateException _) {
      // The process is already ending, and the action is running.
    }
  }
}
