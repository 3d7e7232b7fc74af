package io.rangelog.simulator.checker;

import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.ProducerScope;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.ClusterModel;
import java.util.HashMap;
import java.util.Map;

/**
 * An automatic producer's record is refused for lost producer state only in a retransmission, and
 * only if it was first transmitted before a leader had applied a loss to its key.
 */
final class LostStateChecker implements ClusterListener {
  /** The leader compares two durations, each of which is rounded to whole seconds. */
  private static final long ROUNDING_NANOS = 2_000_000_000L;

  /** An Open in which a leader may give up the producer state of {@code interval}. */
  private record LossOpen(long topicId, HashInterval interval, long completedNanos) {}

  private record OperationKey(long streamId, long operationId) {}

  private record Transmissions(long topicId, long firstNanos, boolean repeated) {}

  private final ClusterModel model;
  private final Map<OperationKey, LossOpen> lossOpens = new HashMap<>();
  private final Map<SentRecord, Transmissions> transmissionsByRecord = new HashMap<>();

  LostStateChecker(ClusterModel model) {
    this.model = model;
  }

  @Override
  public void onAutomaticTransmission(long topicId, SentRecord record) {
    transmissionsByRecord.merge(
        record,
        new Transmissions(topicId, model.getNowNanos(), /* repeated= */ false),
        (first, _) -> new Transmissions(topicId, first.firstNanos(), /* repeated= */ true));
  }

  @Override
  public void onCommand(int coordinatorId, int targetBrokerId, StreamCommand command) {
    for (Operation operation : command.getAssign().getOperationsList()) {
      Operation.Open open = operation.getOpen();
      if (open.getRepair().getLossAccepted()
          || open.getScopesList().stream().anyMatch(ProducerScope::getRebuilding)) {
        lossOpens.putIfAbsent(
            new OperationKey(command.getStream().getStreamId(), operation.getOperationId()),
            new LossOpen(
                command.getStream().getTopicId(),
                HashInterval.fromProto(operation.getInterval()),
                History.NEVER));
      }
    }
  }

  @Override
  public void onReports(int coordinatorId, StreamReports reports) {
    for (LeaderStatus status : reports.getLeaderStatusesList()) {
      for (LeaderStatus.Completion completion : status.getCompletionsList()) {
        lossOpens.computeIfPresent(
            new OperationKey(status.getStreamId(), completion.getOperationId()),
            (_, open) ->
                new LossOpen(
                    open.topicId(),
                    open.interval(),
                    Math.min(open.completedNanos(), model.getNowNanos())));
      }
    }
  }

  @Override
  public void onOutcome(int brokerId, SentRecord record, ProduceOutcome outcome) {
    Transmissions transmissions = transmissionsByRecord.get(record);
    if (outcome == ProduceOutcome.PRODUCER_STATE_LOST
        && transmissions != null
        && !(transmissions.repeated() && precedesLoss(record, transmissions))) {
      throw new Violation(
          Property.P5,
          "%s was refused for lost producer state, but is no retry from before a loss: %s, %s",
          record,
          transmissions,
          lossOpens.values().stream()
              .filter(open -> open.topicId() == transmissions.topicId())
              .filter(open -> open.interval().contains(record.getKeyHash()))
              .toList());
    }
  }

  private boolean precedesLoss(SentRecord record, Transmissions transmissions) {
    return lossOpens.values().stream()
        .anyMatch(
            open ->
                open.topicId() == transmissions.topicId()
                    && open.interval().contains(record.getKeyHash())
                    && transmissions.firstNanos() - ROUNDING_NANOS < open.completedNanos());
  }
}
