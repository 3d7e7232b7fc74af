package io.rangelog.simulator.upgrade;

import io.rangelog.storage.StateLog;
import java.util.List;
import java.util.function.Function;

/**
 * Forwards to a state log.
 *
 * @param onWrite takes the entries of each write, and returns what runs once they are durable
 */
record ReportingStateLog(StateLog delegate, Function<List<byte[]>, Runnable> onWrite)
    implements StateLog {
  @Override
  public List<byte[]> takeRecoveredEntries() {
    return delegate.takeRecoveredEntries();
  }

  @Override
  public List<byte[]> takeSalvagedEntries() {
    return delegate.takeSalvagedEntries();
  }

  @Override
  public void append(byte[] entry, Runnable onDurable) {
    delegate.append(entry, reportWrite(List.of(entry), onDurable));
  }

  @Override
  public void replace(List<byte[]> entries, Runnable onDurable) {
    delegate.replace(entries, reportWrite(entries, onDurable));
  }

  @Override
  public void compact(List<byte[]> entries, Runnable onFinished) {
    delegate.compact(entries, reportWrite(entries, onFinished));
  }

  @Override
  public long getSizeBytes() {
    return delegate.getSizeBytes();
  }

  @Override
  public void delete() {
    delegate.delete();
  }

  private Runnable reportWrite(List<byte[]> entries, Runnable callback) {
    Runnable reportDurable = onWrite.apply(entries);
    return () -> {
      reportDurable.run();
      callback.run();
    };
  }
}
