package io.rangelog.simulator.scripted;

import io.rangelog.broker.cluster.proto.GroupMessage;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.consensus.proto.LogEntry;
import io.rangelog.consensus.proto.RaftMembership;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.StreamModel;
import java.util.List;
import java.util.function.Predicate;

/** Predicates and parsers for frames in transit. */
final class Frames {
  private Frames() {}

  static Predicate<Frame> hasType(FrameType type) {
    return frame -> frame.type() == type;
  }

  /** Matches deliveries, whether they are compressed or not. */
  static Predicate<Frame> isDelivery() {
    return hasType(FrameType.DELIVERY)
        .or(hasType(FrameType.COMPRESSED_DELIVERY))
        .or(hasType(FrameType.DELIVERY_BATCH));
  }

  static int countDeliveredRecords(Frame frame) {
    return Delivery.readFrame(frame.type(), frame.payload()).stream()
        .mapToInt(Delivery::getRecordCount)
        .sum();
  }

  /** Returns whether a SUBSCRIBE frame only tries a replica, and its deliveries are discarded. */
  static boolean isProbeSubscription(Frame frame) {
    return Messages.parse(Subscribe.parser(), frame.payload()).getRequestsConfirmation();
  }

  /** Matches the channel batches that contain a frame of {@code type}. */
  static Predicate<Frame> hasChannelFrame(FrameType type) {
    return hasType(FrameType.CHANNEL_BATCH)
        .and(
            frame -> {
              ChannelBatch batch = new ChannelBatch(frame.payload());
              while (batch.readFrame()) {
                if (batch.getType() == type) {
                  return true;
                }
              }
              return false;
            });
  }

  static Predicate<Frame> isFrom(int brokerId) {
    return frame -> frame.getSourceHost().equals(Hosts.formatBrokerHost(brokerId));
  }

  static Predicate<Frame> isTo(int brokerId) {
    return frame -> frame.getDestinationHost().equals(Hosts.formatBrokerHost(brokerId));
  }

  /** Matches the frames that carry a coordinator's command that matches {@code filter}. */
  static Predicate<Frame> hasCommand(Predicate<StreamCommand> filter) {
    return frame ->
        parsePeerFrame(frame).getStreamCommands().getCommandsList().stream().anyMatch(filter);
  }

  /** Matches the requests for blocks of {@code stream}. */
  static Predicate<Frame> fetchesBlocks(StreamModel stream) {
    return frame ->
        frame.type() == FrameType.TRANSFER_REQUEST
            && Messages.parse(TransferRequest.parser(), frame.payload())
                    .getFetchBlocks()
                    .getStreamId()
                == stream.getStreamId();
  }

  /** Matches the produce requests that contain {@code record}, also within a channel batch. */
  static Predicate<Frame> produces(SentRecord record) {
    return frame -> containsRecord(frame.type(), frame.payload(), record);
  }

  /** Returns an empty message for a frame that is not {@code CONTROL_REQUEST}. */
  static ControlRequest parseRequest(Frame frame) {
    return frame.type() == FrameType.CONTROL_REQUEST
        ? Messages.parse(ControlRequest.parser(), frame.payload())
        : ControlRequest.getDefaultInstance();
  }

  /** Returns an empty message for a frame that is not {@code PEER_CONTROL}. */
  static PeerFrame parsePeerFrame(Frame frame) {
    return frame.type() == FrameType.PEER_CONTROL
        ? Messages.parse(PeerFrame.parser(), frame.payload())
        : PeerFrame.getDefaultInstance();
  }

  /** Returns an empty message unless the frame belongs to the Raft group of the topic's shard. */
  static RaftMessage parseShardMessage(Frame frame) {
    GroupMessage message = parsePeerFrame(frame).getRaft();
    return message.getGroup() == 0
        ? Messages.parse(RaftMessage.parser(), message.getPayload().toByteArray())
        : RaftMessage.getDefaultInstance();
  }

  /** Returns the membership changes of the topic's shard that the frame replicates. */
  static List<RaftMembership> listMemberships(Frame frame) {
    return parseShardMessage(frame).getAppendRequest().getEntriesList().stream()
        .filter(LogEntry::hasMembership)
        .map(LogEntry::getMembership)
        .toList();
  }

  private static boolean containsRecord(FrameType type, byte[] payload, SentRecord record) {
    if (type != FrameType.CHANNEL_BATCH) {
      return type == FrameType.PRODUCE && containsRecord(new ProduceRequest(payload), record);
    }
    ChannelBatch batch = new ChannelBatch(payload);
    while (batch.readFrame()) {
      if (containsRecord(batch.getType(), batch.copyPayload(), record)) {
        return true;
      }
    }
    return false;
  }

  private static boolean containsRecord(ProduceRequest request, SentRecord record) {
    while (request.hasNextSection()) {
      request.readSection();
      while (request.readRecord()) {
        RecordView view = request.getRecord();
        if (SentRecord.parseId(view.getArray(), view.getValueOffset(), view.getValueLength())
            == record.getId()) {
          return true;
        }
      }
    }
    return false;
  }
}
