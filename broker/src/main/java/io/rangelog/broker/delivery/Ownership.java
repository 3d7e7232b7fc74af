package io.rangelog.broker.delivery;

import io.rangelog.broker.proto.SealedRun;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.Marker;
import io.rangelog.protocol.proto.StreamRoute;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The immutable record of which hash intervals a stream owned at which positions. */
public final class Ownership {
  public static final long OPEN_END = Long.MAX_VALUE;
  public static final Ownership NONE = new Ownership(createEmptyMap());

  /** The stream owned an interval in (startPosition, endPosition]. */
  public record Span(long startPosition, long endPosition, @Nullable StreamRoute successor) {}

  // Covers the hash space. The lists are immutable.
  private final IntervalMap<List<Span>> spans;

  private Ownership(IntervalMap<List<Span>> spans) {
    this.spans = spans;
  }

  /** Returns the ownership that a closed stream's metadata states. */
  public static Ownership fromSealedRuns(List<SealedRun> runs) {
    IntervalMap<List<Span>> spans = createEmptyMap();
    for (SealedRun run : runs) {
      if (run.getLost()) {
        // A subscriber that reaches it is redirected, and learns of the loss from the coordinator.
        continue;
      }
      Span span = new Span(run.getStartPosition(), run.getEndPosition(), null);
      spans.update(
          HashInterval.fromProto(run.getInterval()), List.of(), list -> appendSpan(list, span));
    }
    return new Ownership(spans);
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

  private static List<Span> appendSpan(List<Span> list, Span span) {
    List<Span> extended = new ArrayList<>(list);
    extended.add(span);
    return List.copyOf(extended);
  }
}
