package io.rangelog.simulator.trace;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.TextFormat;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.proto.StreamNotice;
import io.rangelog.broker.proto.StreamStart;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.proto.SwimMessage;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.StreamPositions;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.BarrierRequest;
import io.rangelog.protocol.proto.BarrierResponse;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.DeliveryStatus;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.LookupRequest;
import io.rangelog.protocol.proto.LookupResponse;
import io.rangelog.protocol.proto.ProduceRejection;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.protocol.proto.RouteHint;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.runtime.SharedConnection;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.history.SentRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Decodes frame payloads into single lines. */
final class FrameFormatter {
  private static final TextFormat.Printer PRINTER = TextFormat.printer().emittingSingleLine(true);

  private FrameFormatter() {}

  static String formatMessage(Message message) {
    return PRINTER.printToString(message);
  }

  static String formatPayload(Frame frame) {
    return formatPayload(frame.type(), frame.payload());
  }

  private static String formatPayload(FrameType type, byte[] payload) {
    return switch (type) {
      case HELLO, HELLO_RESPONSE, HEARTBEAT, SESSION_CLOSE -> "";
      case SESSION_SELECT -> Long.toString(SharedConnection.readSessionId(payload));
      case CONTROL_REQUEST -> parseAndFormat(ControlRequest.parser(), payload);
      case CONTROL_RESPONSE -> parseAndFormat(ControlResponse.parser(), payload);
      case PRODUCE -> formatProduce(new ProduceRequest(payload));
      case PRODUCE_ACKNOWLEDGEMENT -> {
        WireReader reader = new WireReader(payload);
        yield ProduceOutcome.read(reader) + " serials " + SpanSet.read(reader);
      }
      case ROUTE_HINT -> parseAndFormat(RouteHint.parser(), payload);
      case PRODUCE_REJECTION -> parseAndFormat(ProduceRejection.parser(), payload);
      case BARRIER_REQUEST, LEADER_PROBE -> parseAndFormat(BarrierRequest.parser(), payload);
      case BARRIER_RESPONSE -> parseAndFormat(BarrierResponse.parser(), payload);
      case CHANNEL_BATCH -> formatBatch(new ChannelBatch(payload));
      case CHANNEL_OPEN -> parseAndFormat(ChannelOpen.parser(), payload);
      case CHANNEL_REOPEN -> "";
      case CHANNEL_CLOSE -> parseAndFormat(Failure.parser(), payload);
      case SUBSCRIBE -> parseAndFormat(Subscribe.parser(), payload);
      case CREDIT -> parseAndFormat(Credit.parser(), payload);
      case DELIVERY, COMPRESSED_DELIVERY, DELIVERY_BATCH ->
          Delivery.readFrame(type, payload).stream()
              .map(FrameFormatter::formatDelivery)
              .collect(Collectors.joining("; "));
      case DELIVERY_STATUS -> parseAndFormat(DeliveryStatus.parser(), payload);
      case LOOKUP_REQUEST -> parseAndFormat(LookupRequest.parser(), payload);
      case LOOKUP_RESPONSE -> parseAndFormat(LookupResponse.parser(), payload);
      case REDIRECT -> parseAndFormat(Redirect.parser(), payload);
      case PEER_CONTROL -> formatPeerFrame(Messages.parse(PeerFrame.parser(), payload));
      case STREAM_START -> parseAndFormat(StreamStart.parser(), payload);
      case STREAM_APPEND -> {
        Block block = Block.wrap(payload, 0);
        yield "stream %d through %d".formatted(block.getStreamId(), block.getLastPosition());
      }
      case STREAM_COMMIT, STREAM_ACKNOWLEDGEMENT -> formatPositions(new StreamPositions(payload));
      case STREAM_NOTICE -> parseAndFormat(StreamNotice.parser(), payload);
      case TRANSFER_REQUEST -> parseAndFormat(TransferRequest.parser(), payload);
      case TRANSFER_RESPONSE -> formatTransfer(Messages.parse(TransferResponse.parser(), payload));
    };
  }

  private static String parseAndFormat(Parser<? extends Message> parser, byte[] payload) {
    return formatMessage(Messages.parse(parser, payload));
  }

  private static String formatBatch(ChannelBatch batch) {
    StringBuilder text = new StringBuilder(batch.getHeader().toString());
    while (batch.readFrame()) {
      text.append(
          " [channel %d frame %d %s %s]"
              .formatted(
                  batch.getChannelId(),
                  batch.getFrameNumber(),
                  batch.getType(),
                  formatPayload(batch.getType(), batch.copyPayload())));
    }
    return text.toString();
  }

  private static String formatPeerFrame(PeerFrame frame) {
    if (frame.hasRaft()) {
      return "raft group %d %s"
          .formatted(
              frame.getRaft().getGroup(),
              parseAndFormat(RaftMessage.parser(), frame.getRaft().getPayload().toByteArray()));
    }
    return frame.hasSwim()
        ? "swim " + parseAndFormat(SwimMessage.parser(), frame.getSwim().toByteArray())
        : formatMessage(frame);
  }

  private static String formatTransfer(TransferResponse response) {
    return "request %d block bytes %d page %s"
        .formatted(
            response.getRequestId(),
            response.getBlocks().size(),
            formatMessage(response.getPage().toBuilder().clearEntries().build()));
  }

  private static String formatProduce(ProduceRequest request) {
    List<Integer> recordIds = new ArrayList<>();
    while (request.hasNextSection()) {
      request.readSection();
      while (request.readRecord()) {
        recordIds.add(parseRecordId(request.getRecord()));
      }
    }
    return "attempt %d records %s".formatted(request.getAttempt(), recordIds);
  }

  private static String formatDelivery(Delivery delivery) {
    List<Integer> recordIds = new ArrayList<>();
    while (delivery.readRecord()) {
      recordIds.add(parseRecordId(delivery.getRecord()));
    }
    return "%s through %d records %s"
        .formatted(delivery.getIntervals(), delivery.getThroughPosition(), recordIds);
  }

  private static int parseRecordId(RecordView record) {
    return SentRecord.parseId(record.getArray(), record.getValueOffset(), record.getValueLength());
  }

  private static String formatPositions(StreamPositions positions) {
    StringBuilder text = new StringBuilder();
    while (positions.readEntry()) {
      text.append(" streamId=")
          .append(positions.getStreamId())
          .append(" position=")
          .append(positions.getPosition());
    }
    return text.toString();
  }
}
