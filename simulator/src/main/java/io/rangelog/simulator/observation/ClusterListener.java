package io.rangelog.simulator.observation;

import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.simulator.history.ReadFilter;
import io.rangelog.simulator.history.SentRecord;
import java.util.List;

/** Receives cluster events. The {@link ClusterModel} includes each event before it is published. */
public interface ClusterListener {
  /** The part of a delivery that one subscription asked for. */
  record Subscription(
      HashInterval interval, long streamId, long afterPosition, ReadFilter filter) {}

  /** A record in a delivery. */
  record DeliveredRecord(SentRecord record, long position) {}

  /** A broker appended a block that no broker had appended before. */
  default void onNewBlock(int brokerId, StreamModel stream, BlockModel block) {}

  /** A broker appended a block, new or not. */
  default void onAppend(int brokerId, StreamModel stream, BlockModel block) {}

  /** A broker is about to delete its copy of the stream. */
  default void onDelete(int brokerId, StreamModel stream) {}

  /** A restarted broker found less of a stream than it had been told was durable. */
  default void onDurableSuffixLost(int brokerId, StreamModel stream, long recoveredPosition) {}

  /** A restarted broker found a stream that may lack blocks. */
  default void onDamagedRecovery(int brokerId) {}

  /** A broker is about to overwrite damaged blocks. */
  default void onBlockRepair(int brokerId) {}

  default void onTopicChange(TopicView topic) {}

  /** Metadata no longer lists the topic. Its streams are removed without further events. */
  default void onTopicDeletion(TopicView topic) {}

  /** Metadata changed the tiles or the end of a stream, which had {@code previous} before. */
  default void onStreamChange(StreamModel stream, TopicView.Stream previous) {}

  /** Metadata no longer lists the stream. */
  default void onStreamRemoval(StreamModel stream) {}

  default void onCoordinatorStart(int brokerId, int shard) {}

  default void onSnapshotRestore(int brokerId, int shard) {}

  default void onCommand(int coordinatorId, int targetBrokerId, StreamCommand command) {}

  default void onReports(int coordinatorId, StreamReports reports) {}

  default void onControlResponse(ControlRequest request, ControlResponse response) {}

  /** A client sent a frame with a record of an automatic producer. */
  default void onAutomaticTransmission(long topicId, SentRecord record) {}

  /** A broker sent the outcome of a record to its producer. */
  default void onOutcome(int brokerId, SentRecord record, ProduceOutcome outcome) {}

  default void onDelivery(
      int brokerId,
      List<Subscription> subscriptions,
      long throughPosition,
      List<DeliveredRecord> records) {}

  /** A broker answered a barrier that it received at {@code requestedNanos}. */
  default void onBarrier(
      StreamModel stream, IntervalSet intervals, long position, long requestedNanos) {}
}
