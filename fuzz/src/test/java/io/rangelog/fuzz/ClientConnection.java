package io.rangelog.fuzz;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.BarrierResponse;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.DeliveryStatus;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.LookupResponse;
import io.rangelog.protocol.proto.ProduceRejection;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.protocol.proto.RouteHint;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The client's end of a simulated connection. Whatever the broker sends must be well-formed. */
final class ClientConnection implements ConnectionHandler {
  private final EventLoop loop;
  private final Map<Long, ControlRequest> requestsById = new HashMap<>();
  private Connection connection;
  final List<ControlResponse> responses = new ArrayList<>();
  final SpanSet acknowledgedSerials = new SpanSet();
  int deliveredRecordCount;
  boolean closed;

  ClientConnection(EventLoop loop, Network network, String address, Hello hello) {
    this.loop = loop;
    loop.execute(() -> connection = network.connect(loop, address, hello, this));
  }

  void sendFrame(FrameType type, byte[] payload) {
    if (type == FrameType.CONTROL_REQUEST) {
      try {
        ControlRequest request = Messages.parse(ControlRequest.parser(), payload);
        requestsById.put(request.getRequestId(), request);
      } catch (MalformedDataException e) {
        // The broker closes the connection, so there will be no ticket to present.
      }
    }
    loop.execute(() -> connection.send(type, payload));
  }

  void close() {
    closed = true;
    loop.execute(() -> connection.close());
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    ParserCheck.checkAccepted(() -> parseFrame(type, payload));
  }

  @Override
  public void onClose(Failure failure) {
    closed = true;
  }

  /** Presents a ticket once, so that a change reaches its handler. */
  private void handleResponse(ControlResponse response) {
    ControlRequest request = requestsById.remove(response.getRequestId());
    if (response.hasNewTicket() && request != null) {
      connection.send(
          FrameType.CONTROL_REQUEST,
          request.toBuilder().setTicket(response.getNewTicket()).build());
    } else {
      responses.add(response);
    }
  }

  private void parseFrame(FrameType type, byte[] payload) {
    switch (type) {
      case CONTROL_RESPONSE -> handleResponse(Messages.parse(ControlResponse.parser(), payload));
      case DELIVERY, COMPRESSED_DELIVERY, DELIVERY_BATCH ->
          deliveredRecordCount +=
              Delivery.readFrame(type, payload).stream()
                  .mapToInt(DeliveryFuzzTest::countRecords)
                  .sum();
      case PRODUCE_ACKNOWLEDGEMENT -> {
        WireReader reader = new WireReader(payload);
        ProduceOutcome.read(reader);
        acknowledgedSerials.addAll(SpanSet.read(reader));
      }
      case ROUTE_HINT -> Messages.parse(RouteHint.parser(), payload);
      case PRODUCE_REJECTION -> Messages.parse(ProduceRejection.parser(), payload);
      case BARRIER_RESPONSE -> Messages.parse(BarrierResponse.parser(), payload);
      case DELIVERY_STATUS -> Messages.parse(DeliveryStatus.parser(), payload);
      case LOOKUP_RESPONSE -> Messages.parse(LookupResponse.parser(), payload);
      case REDIRECT -> Messages.parse(Redirect.parser(), payload);
      case CHANNEL_BATCH -> {
        ChannelBatch batch = new ChannelBatch(payload);
        while (batch.readFrame()) {
          switch (batch.getType()) {
            case CREDIT -> batch.parsePayload(Credit.parser());
            case CHANNEL_REOPEN -> {}
            case CHANNEL_CLOSE -> batch.parsePayload(Failure.parser());
            default -> parseFrame(batch.getType(), batch.copyPayload());
          }
        }
      }
      case HEARTBEAT -> {}
      default -> throw new AssertionError("the broker sent " + type + " to a client");
    }
  }
}
