package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The latest view of each stream, and who listens to it. Only the data loop uses this. */
final class PublishedViews {
  private static final class Entry {
    StreamView view = StreamView.UNKNOWN;
    boolean released = true;
    @Nullable UnaryOperator<StreamView> override;
    final List<BiConsumer<StreamView, List<Block>>> listeners = new ArrayList<>(0);

    StreamView getEffectiveView() {
      return override == null ? view : override.apply(view);
    }

    void notifyListeners(List<Block> newBlocks) {
      for (int i = 0; i < listeners.size(); i++) {
        listeners.get(i).accept(getEffectiveView(), newBlocks);
      }
    }
  }

  private final Long2ObjectHashMap<Entry> entriesByStreamId = new Long2ObjectHashMap<>();
  private LongConsumer loader = _ -> {};

  void setLoader(LongConsumer newLoader) {
    loader = newLoader;
  }

  void setView(long streamId, StreamView view, List<Block> newBlocks) {
    Entry entry = getOrCreateEntry(streamId);
    entry.view = view;
    entry.released = false;
    entry.notifyListeners(newBlocks);
  }

  void setOverride(long streamId, @Nullable UnaryOperator<StreamView> override) {
    Entry entry = getOrCreateEntry(streamId);
    entry.override = override;
    entry.notifyListeners(List.of());
    removeIfUnused(streamId);
  }

  void removeView(long streamId) {
    setView(streamId, StreamView.UNKNOWN, List.of());
    releaseView(streamId);
  }

  /** Keeps the view only while it has listeners. */
  void releaseView(long streamId) {
    getOrCreateEntry(streamId).released = true;
    removeIfUnused(streamId);
  }

  /** Calls {@code listener} with the current view, and with each later one. */
  void addListener(long streamId, BiConsumer<StreamView, List<Block>> listener) {
    loader.accept(streamId);
    Entry entry = getOrCreateEntry(streamId);
    entry.listeners.add(listener);
    listener.accept(entry.getEffectiveView(), List.of());
  }

  void removeListener(long streamId, BiConsumer<StreamView, List<Block>> listener) {
    getOrCreateEntry(streamId).listeners.remove(listener);
    removeIfUnused(streamId);
  }

  private Entry getOrCreateEntry(long streamId) {
    return entriesByStreamId.computeIfAbsent(streamId, (long _) -> new Entry());
  }

  private void removeIfUnused(long streamId) {
    Entry entry = getOrCreateEntry(streamId);
    if (entry.listeners.isEmpty() && entry.released && entry.override == null) {
      entriesByStreamId.remove(streamId);
    }
  }
}
