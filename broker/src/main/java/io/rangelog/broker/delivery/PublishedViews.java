package io.rangelog.broker.delivery;

import io.rangelog.protocol.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2ObjectHashMap;

/** The latest view of each stream, and who listens to it. Only the data loop uses this. */
final class PublishedViews {
  private static final class Entry {
    StreamView view = StreamView.UNKNOWN;
    boolean released = true;
    final List<BiConsumer<StreamView, List<Block>>> listeners = new ArrayList<>(0);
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
    for (int i = 0; i < entry.listeners.size(); i++) {
      entry.listeners.get(i).accept(view, newBlocks);
    }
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
    listener.accept(entry.view, List.of());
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
    if (entry.listeners.isEmpty() && entry.released) {
      entriesByStreamId.remove(streamId);
    }
  }
}
