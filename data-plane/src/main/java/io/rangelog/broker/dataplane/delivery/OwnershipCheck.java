package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.SortedLists;
import io.rangelog.protocol.proto.Redirect;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Classifies a subscription's intervals by what follows its position on the stream (I7). */
final class OwnershipCheck {
  /** Owned from the position through ownedThroughPosition. */
  final List<HashInterval> owned = new ArrayList<>();

  /** Not owned yet, but an open marker may be on its way. */
  final List<HashInterval> awaited = new ArrayList<>();

  /** To be read elsewhere. The keys lack the stream ID and the intervals. */
  final Map<Redirect, List<HashInterval>> redirected = new LinkedHashMap<>();

  long ownedThroughPosition = Ownership.OPEN_END;

  OwnershipCheck(Subscription subscription, StreamView view) {
    for (HashInterval interval : subscription.intervals) {
      for (IntervalMap.Entry<List<Ownership.Span>> entry : view.ownership().getSpans(interval)) {
        classify(
            entry.interval(),
            entry.value(),
            subscription.position,
            view.complete() || subscription.followedHandoffs);
      }
    }
  }

  private void classify(
      HashInterval interval, List<Ownership.Span> spans, long position, boolean expectsNoOpen) {
    Redirect.Builder redirect =
        expectsNoOpen ? Redirect.newBuilder().setOwnershipEnded(true) : null;
    int passedCount = SortedLists.countAtMost(spans, Ownership.Span::endPosition, position - 1);
    for (Ownership.Span span : spans.subList(passedCount, spans.size())) {
      if (span.startPosition() <= position && position < span.endPosition()) {
        owned.add(interval);
        ownedThroughPosition = Math.min(ownedThroughPosition, span.endPosition());
        return;
      }
      if (span.endPosition() == position) {
        redirect = Redirect.newBuilder().setOwnershipEnded(true);
        if (span.successor() != null) {
          redirect.setSuccessor(span.successor());
        }
      } else {
        // Another stream owns the positions before this span.
        redirect = redirect != null ? redirect : Redirect.newBuilder().setOwnershipEnded(true);
        break;
      }
    }
    if (redirect == null) {
      awaited.add(interval);
    } else {
      redirected.computeIfAbsent(redirect.build(), _ -> new ArrayList<>()).add(interval);
    }
  }
}
