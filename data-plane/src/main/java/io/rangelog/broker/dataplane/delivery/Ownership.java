package io.rangelog.broker.dataplane.delivery;

import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.Successor;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.SortedLists;
import io.rangelog.protocol.proto.Marker;
import io.rangelog.protocol.proto.StreamRoute;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The immutable record of which hash intervals a stream owned at which positions. */
public final class Ownership {
  public static final long OPEN_END = Long.MAX_VALUE;
  public static final Ownership NONE = new Ownership(createEmptyMap());

  /** The stream owned an interval in (startPosition, endPosition]. */
  public record Span(long startPosition, long endPosition, @Nullable StreamRoute successor) {}

  // Covers the hash space. The lists are immutable, and in position order.
  private final IntervalMap<List<Span>> spans;

  private Ownership(IntervalMap<List<Span>> spans) {
    this.spans = spans;
  }

  /** Returns the ownership that a closed stream's metadata states. */
  public static Ownership fromSealedRuns(List<SealedRun> runs) {
    // A subscriber that reaches a lost run is redirected, and learns of it from the coordinator.
    List<SealedRun> sortedRuns =
        runs.stream()
            .filter(run -> !run.getLost())
            .sorted(Comparator.comparingLong(SealedRun::getEndPosition))
            .toList();
    // Each list extends to the next key. Copying a list for each run would take quadratic time.
    TreeMap<Long, List<Span>> listsByFirstHash = new TreeMap<>(Long::compareUnsigned);
    for (SealedRun run : sortedRuns) {
      HashInterval interval = HashInterval.fromProto(run.getInterval());
      listsByFirstHash.putIfAbsent(interval.first(), new ArrayList<>());
      listsByFirstHash.putIfAbsent(interval.last() + 1, new ArrayList<>());
    }
    for (SealedRun run : sortedRuns) {
      HashInterval interval = HashInterval.fromProto(run.getInterval());
      Span span = new Span(run.getStartPosition(), run.getEndPosition(), null);
      listsByFirstHash
          .subMap(interval.first(), true, interval.last(), true)
          .values()
          .forEach(list -> list.add(span));
    }
    IntervalMap<List<Span>> spans = createEmptyMap();
    listsByFirstHash.forEach(
        (firstHash, list) ->
            spans.put(new HashInterval(firstHash, HashInterval.ALL.last()), List.copyOf(list)));
    return new Ownership(spans);
  }

  /** Returns this ownership with the {@code successors} of the last spans that they follow. */
  public Ownership addSuccessors(List<Successor> successors) {
    IntervalMap<List<Span>> updated = new IntervalMap<>(spans);
    for (Successor successor : successors) {
      updated.update(
          HashInterval.fromProto(successor.getInterval()),
          List.of(),
          list -> addSuccessor(list, successor));
    }
    return new Ownership(updated);
  }

  /** Returns the ownership after the committed {@code markers} at {@code position}. */
  public Ownership applyMarkers(List<Marker> markers, long position) {
    IntervalMap<List<Span>> updated = new IntervalMap<>(spans);
    for (Marker marker : markers) {
      HashInterval interval = HashInterval.fromProto(marker.getInterval());
      if (marker.getKind() == Marker.Kind.OPEN) {
        Span span = new Span(marker.getStartPosition(), OPEN_END, null);
        updated.update(interval, List.of(), list -> appendSpan(list, span));
      } else if (marker.getKind() == Marker.Kind.END) {
        updated.update(interval, List.of(), list -> endLastSpan(list, position, marker));
      }
    }
    return updated.equals(spans) ? this : new Ownership(updated);
  }

  /** Returns entries that cover {@code interval}; a hash that was never owned has an empty list. */
  public List<IntervalMap.Entry<List<Span>>> getSpans(HashInterval interval) {
    return spans.getEntries(interval);
  }

  /** Returns the span in which the stream owns {@code hash} right after {@code position}. */
  public @Nullable Span findSpan(long hash, long position) {
    List<Span> list = Objects.requireNonNull(spans.get(hash));
    int index = SortedLists.countAtMost(list, Span::endPosition, position);
    return index < list.size() && list.get(index).startPosition() <= position
        ? list.get(index)
        : null;
  }

  private static IntervalMap<List<Span>> createEmptyMap() {
    IntervalMap<List<Span>> spans = new IntervalMap<>();
    spans.put(HashInterval.ALL, List.of());
    return spans;
  }

  private static List<Span> endLastSpan(List<Span> list, long position, Marker marker) {
    if (list.isEmpty() || list.getLast().endPosition() != OPEN_END) {
      throw new IllegalStateException("end marker at " + position + " without an open marker");
    }
    StreamRoute successor = marker.hasSuccessor() ? marker.getSuccessor() : null;
    return appendSpan(
        list.subList(0, list.size() - 1),
        new Span(list.getLast().startPosition(), position, successor));
  }

  private static List<Span> addSuccessor(List<Span> list, Successor successor) {
    if (list.isEmpty() || list.getLast().endPosition() != successor.getStartPosition()) {
      return list;
    }
    return appendSpan(
        list.subList(0, list.size() - 1),
        new Span(
            list.getLast().startPosition(), successor.getStartPosition(), successor.getRoute()));
  }

  private static List<Span> appendSpan(List<Span> list, Span span) {
    List<Span> extended = new ArrayList<>(list);
    extended.add(span);
    return List.copyOf(extended);
  }
}
