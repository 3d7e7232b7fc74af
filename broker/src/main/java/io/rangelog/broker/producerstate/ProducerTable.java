package io.rangelog.broker.producerstate;

import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The exact set of stored sequences of each producer of one topic. Each change takes the next
 * version, and entries are linked in version order, so exporting the changes since a version costs
 * only those changes.
 */
public final class ProducerTable {
  /** Bounds one producer's memory even if it never resolves its oldest sequence. */
  private static final int MAX_SPAN_COUNT = 1 << 18;

  private static final int MAX_PAGE_END_COUNT = 16;

  private final int maxResolvedSpanCount;
  private final Map<ProducerId, Entry> entries = new HashMap<>();
  // The last entry of recent pages by version, from which the next page continues without a search.
  private final SequencedMap<Long, Entry> pageEnds = new LinkedHashMap<>();
  // The list is circular: the sentinel's next entry is the one that changed longest ago.
  private final Entry sentinel = new Entry(new ProducerId(0, 0));
  private long version;

  ProducerTable(int maxResolvedSpanCount) {
    this.maxResolvedSpanCount = maxResolvedSpanCount;
  }

  /** What is known about one producer. */
  public static final class Entry {
    private final ProducerId producerId;
    private final SpanSet sequences = new SpanSet();
    private long staleFloor;
    private long version;
    private long lastActiveNanos;
    private Entry previous = this;
    private Entry next = this;

    private Entry(ProducerId producerId) {
      this.producerId = producerId;
    }

    public boolean isStored(long sequence) {
      return sequences.contains(sequence);
    }

    /** Returns whether the table may have dropped the fact that {@code sequence} is stored. */
    public boolean isStale(long sequence) {
      return sequence < staleFloor;
    }

    private boolean merge(SpanSet otherSequences, long otherFloor) {
      boolean changed = otherFloor > staleFloor;
      staleFloor = Math.max(staleFloor, otherFloor);
      for (int i = otherSequences.findSpan(staleFloor); i < otherSequences.getSpanCount(); i++) {
        changed |= sequences.add(otherSequences.getFirst(i), otherSequences.getLast(i));
      }
      if (staleFloor > 0) {
        sequences.removeSpansBelow(staleFloor);
      }
      dropOldestSpans(sequences.getSpanCount(), MAX_SPAN_COUNT);
      return changed;
    }

    /** If the first {@code spanCount} spans exceed the cap, replaces the oldest by the floor. */
    private void dropOldestSpans(int spanCount, int maxSpanCount) {
      if (spanCount > maxSpanCount) {
        staleFloor = sequences.getLast(spanCount - maxSpanCount - 1) + 1;
        sequences.removeSpansBelow(staleFloor);
      }
    }

    private void unlink() {
      previous.next = next;
      next.previous = previous;
    }
  }

  public @Nullable Entry get(ProducerId producerId) {
    return entries.get(producerId);
  }

  int getProducerCount() {
    return entries.size();
  }

  long getVersion() {
    return version;
  }

  /** Adds a summary from a committed or sealed block. */
  void addSummary(ProducerSummary summary, long nowNanos) {
    Entry entry = entries.computeIfAbsent(summary.producerId(), Entry::new);
    if (entry.merge(summary.sequences(), 0) || entry.version == 0) {
      // The floor stays at or below the lowest unresolved sequence, which may still be retried.
      entry.dropOldestSpans(
          entry.sequences.findSpan(summary.lowestUnresolvedSequence()), maxResolvedSpanCount);
      markChanged(entry, nowNanos);
    }
  }

  /**
   * Writes entries that changed after {@code afterVersion}, until {@code writer} has {@code
   * maxBytes}. Returns the version through which all changes were written.
   */
  long writeEntries(long afterVersion, WireWriter writer, int maxBytes, long nowNanos) {
    for (Entry entry = findLastThrough(afterVersion).next; entry.version != 0; entry = entry.next) {
      entry.producerId.write(writer);
      writer.writeVarint(entry.staleFloor);
      writer.writeVarint(TimeUnit.NANOSECONDS.toSeconds(nowNanos - entry.lastActiveNanos));
      entry.sequences.write(writer);
      if (writer.getSize() >= maxBytes) {
        pageEnds.put(entry.version, entry);
        if (pageEnds.size() > MAX_PAGE_END_COUNT) {
          pageEnds.pollFirstEntry();
        }
        return entry.version;
      }
    }
    return version;
  }

  /** Forms the union with entries that {@link #writeEntries} wrote. */
  void readEntries(WireReader reader, long nowNanos) {
    while (reader.hasRemaining()) {
      ProducerId producerId = ProducerId.read(reader);
      long staleFloor = reader.readVarint();
      long lastActiveNanos = nowNanos - TimeUnit.SECONDS.toNanos(reader.readVarint());
      SpanSet sequences = SpanSet.read(reader);
      Entry entry = entries.computeIfAbsent(producerId, Entry::new);
      if (entry.merge(sequences, staleFloor) || entry.version == 0) {
        markChanged(entry, lastActiveNanos);
      }
    }
  }

  /** Removes the producers that have been idle for longer than {@code idleTimeoutNanos}. */
  void removeIdleProducers(long idleTimeoutNanos, long nowNanos) {
    while (!entries.isEmpty() && nowNanos - sentinel.next.lastActiveNanos > idleTimeoutNanos) {
      Entry oldest = sentinel.next;
      entries.remove(oldest.producerId);
      pageEnds.remove(oldest.version);
      oldest.unlink();
      oldest.version = 0;
    }
  }

  private Entry findLastThrough(long maxVersion) {
    if (maxVersion < sentinel.next.version) {
      return sentinel;
    }
    Entry entry = pageEnds.get(maxVersion);
    if (entry == null || entry.version != maxVersion) {
      entry = sentinel.previous;
      while (entry.version > maxVersion) {
        entry = entry.previous;
      }
    }
    return entry;
  }

  private void markChanged(Entry entry, long activeNanos) {
    if (entry.version == 0 || activeNanos - entry.lastActiveNanos > 0) {
      entry.lastActiveNanos = activeNanos;
    }
    entry.version = ++version;
    entry.unlink();
    entry.previous = sentinel.previous;
    entry.next = sentinel;
    entry.previous.next = entry;
    sentinel.previous = entry;
  }
}
