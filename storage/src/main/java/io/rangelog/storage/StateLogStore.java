package io.rangelog.storage;

import io.rangelog.runtime.EventLoop;
import java.util.List;

/** The named {@link StateLog}s of a broker. */
public interface StateLogStore {
  /** Returns the names of the state logs that were on disk at start-up, sorted. */
  List<String> getRecoveredStateLogNames();

  /**
   * Opens or creates a state log, which is then used only on {@code loop}. Any thread may call
   * this. Opening writes nothing.
   *
   * @param name lower-case letters, digits and hyphens
   */
  StateLog openStateLog(String name, EventLoop loop);
}
