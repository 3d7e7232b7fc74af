package io.rangelog.simulator.observation;

import io.rangelog.protocol.IntervalMap;
import io.rangelog.simulator.observation.ClusterListener.DeliveredRecord;
import io.rangelog.simulator.observation.ClusterListener.Subscription;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** One delivery frame, or the part of it that one stream owns. */
record ObservedDelivery(
    List<Subscription> subscriptions, long throughPosition, List<DeliveredRecord> records) {
  private record OwnedTile(long streamId, Tile tile) {}

  /**
   * Splits a delivery that follows handoffs between {@code streamIds}, so that the checkers judge
   * each owner's part. Unless the parts tile it and its records are in order, it stays whole, and
   * so violates the ownership of the subscribed stream.
   */
  List<ObservedDelivery> splitByOwner(ClusterModel model, Collection<Long> streamIds) {
    if (subscriptions.stream()
        .allMatch(
            each ->
                model
                    .getStream(each.streamId())
                    .owns(each.interval(), each.afterPosition(), throughPosition))) {
      return List.of(this);
    }
    IntervalMap<Long> positions = new IntervalMap<>();
    subscriptions.forEach(each -> positions.put(each.interval(), each.afterPosition()));
    List<ObservedDelivery> parts = new ArrayList<>();
    for (OwnedTile owned : listTiles(model, streamIds)) {
      long endPosition = Math.min(owned.tile().endPosition(), throughPosition);
      for (IntervalMap.Entry<Long> entry : positions.getEntries(owned.tile().interval())) {
        if (owned.tile().startPosition() <= entry.value() && entry.value() < endPosition) {
          parts.add(
              selectPart(
                  new Subscription(
                      entry.interval(),
                      owned.streamId(),
                      entry.value(),
                      subscriptions.getFirst().filter()),
                  endPosition));
          positions.put(entry.interval(), endPosition);
        }
      }
    }
    boolean valid =
        positions.getEntries().stream().allMatch(entry -> entry.value() == throughPosition)
            && parts.stream().mapToInt(part -> part.records().size()).sum() == records.size()
            && IntStream.range(1, records.size())
                .allMatch(
                    index -> records.get(index - 1).position() < records.get(index).position());
    return valid ? parts : List.of(this);
  }

  private ObservedDelivery selectPart(Subscription subscription, long endPosition) {
    return new ObservedDelivery(
        List.of(subscription),
        endPosition,
        records.stream()
            .filter(
                each ->
                    each.position() > subscription.afterPosition()
                        && each.position() <= endPosition)
            .filter(each -> subscription.interval().contains(each.record().getKeyHash()))
            .toList());
  }

  private static List<OwnedTile> listTiles(ClusterModel model, Collection<Long> streamIds) {
    return streamIds.stream()
        .flatMap(
            id ->
                model.getStream(id).getMetadata().tiles().stream()
                    .map(tile -> new OwnedTile(id, tile)))
        .sorted(Comparator.comparingLong(owned -> owned.tile().startPosition()))
        .toList();
  }
}
