package io.rangelog.simulator.checker;

import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.ClusterListener.DeliveredRecord;
import io.rangelog.simulator.observation.ClusterListener.Subscription;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Occurrence;
import io.rangelog.simulator.observation.StreamModel;
import java.util.List;

/** I3: what a broker acknowledges or serves is durable on a majority, and inside a segment. */
final class CommitChecker implements ClusterListener {
  private final ClusterModel model;

  CommitChecker(ClusterModel model) {
    this.model = model;
  }

  @Override
  public void onOutcome(int brokerId, SentRecord record, ProduceOutcome outcome) {
    if (outcome != ProduceOutcome.APPENDED && outcome != ProduceOutcome.DUPLICATE) {
      return;
    }
    List<Occurrence> occurrences = model.getOccurrences(record);
    if (occurrences.stream().noneMatch(each -> each.isValid() && each.isCommitted())) {
      throw new Violation(
          Property.I3,
          "broker %d answered %s for %s, of which no occurrence is committed: %s",
          brokerId,
          outcome,
          record,
          occurrences);
    }
  }

  @Override
  public void onDelivery(
      int brokerId,
      List<Subscription> subscriptions,
      long throughPosition,
      List<DeliveredRecord> records) {
    for (Subscription subscription : subscriptions) {
      StreamModel stream = model.getStream(subscription.streamId());
      long majorityPosition = stream.computeCommittedPosition();
      if (Math.min(throughPosition, stream.getEndPosition()) > majorityPosition) {
        throw new Violation(
            Property.I3,
            "broker %d served %s through %d, but a majority holds only %d",
            brokerId,
            stream,
            throughPosition,
            majorityPosition);
      }
    }
  }
}
