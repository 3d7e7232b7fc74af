package io.rangelog.simulator.checker;

import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Occurrence;
import io.rangelog.simulator.observation.StreamModel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * I7: a delivery advances only through positions that the stream owns and the replica holds, and
 * carries exactly the stream's matching records of those positions.
 */
final class SubscriptionChecker implements ClusterListener {
  private final ClusterModel model;

  SubscriptionChecker(ClusterModel model) {
    this.model = model;
  }

  @Override
  public void onDelivery(
      int brokerId,
      List<Subscription> subscriptions,
      long throughPosition,
      List<DeliveredRecord> records) {
    List<DeliveredRecord> expected = new ArrayList<>();
    for (Subscription subscription : subscriptions) {
      StreamModel stream = model.getStream(subscription.streamId());
      long afterPosition = subscription.afterPosition();
      if (throughPosition < afterPosition
          || !stream.owns(subscription.interval(), afterPosition, throughPosition)) {
        throw new Violation(
            Property.I7,
            "broker %d advanced %s to %d without ownership: %s",
            brokerId,
            subscription,
            throughPosition,
            stream.getMetadata());
      }
      long lastBlockPosition = Math.min(throughPosition, stream.getEndPosition());
      // A read that started before the deletion of a copy may finish after it.
      long heldPosition = stream.getMaxAppendedPosition(brokerId);
      if (heldPosition < lastBlockPosition && !stream.getMetadata().isArchived()) {
        throw new Violation(
            Property.I7,
            "broker %d advanced %s to %d, but holds blocks only through %d",
            brokerId,
            subscription,
            throughPosition,
            heldPosition);
      }
      for (Occurrence occurrence :
          stream.findOccurrences(subscription.interval(), afterPosition, lastBlockPosition)) {
        if (subscription.filter().matchesRecord(occurrence.record())) {
          expected.add(new DeliveredRecord(occurrence.record(), occurrence.position()));
        }
      }
    }
    expected.sort(Comparator.comparingLong(DeliveredRecord::position));
    if (!expected.equals(records)) {
      throw new Violation(
          Property.I7,
          "broker %d advanced %s to %d with positions %s instead of %s",
          brokerId,
          subscriptions,
          throughPosition,
          records.stream().map(DeliveredRecord::position).toList(),
          expected.stream().map(DeliveredRecord::position).toList());
    }
  }
}
