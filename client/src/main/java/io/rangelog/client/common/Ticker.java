package io.rangelog.client.common;

import io.rangelog.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One periodic timer for all producers and consumers of a loop. It stops without listeners. */
public final class Ticker {
  public static final long INTERVAL_NANOS = 125_000_000;

  /** Receives ticks. A pause of any length counts as one tick. */
  public interface Listener {
    void onTick();
  }

  private final EventLoop loop;
  private final Set<Listener> listeners = new LinkedHashSet<>();
  private boolean scheduled;

  Ticker(EventLoop loop) {
    this.loop = loop;
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
    scheduleTick();
  }

  public void removeListener(Listener listener) {
    listeners.remove(listener);
  }

  private void scheduleTick() {
    if (!scheduled && !listeners.isEmpty()) {
      scheduled = true;
      loop.schedule(INTERVAL_NANOS, this::runListeners);
    }
  }

  private void runListeners() {
    for (Listener listener : List.copyOf(listeners)) {
      if (listeners.contains(listener)) {
        listener.onTick();
      }
    }
    scheduled = false;
    scheduleTick();
  }
}
