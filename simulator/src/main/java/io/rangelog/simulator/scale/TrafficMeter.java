package io.rangelog.simulator.scale;

import io.rangelog.broker.cluster.link.PeerTrafficMeter;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulator.observation.ChannelUnpacker;
import io.rangelog.simulator.observation.Hosts;
import java.util.EnumMap;
import java.util.Map;

/** Counts the frames that each broker sends in one period, with their 5-byte headers. */
final class TrafficMeter implements FrameObserver {
  /** The counts of one period. Control bytes are those of PEER_CONTROL connections. */
  static final class Counts {
    final long[] controlBytesByBroker;
    final long[] ledRecordCountsByBroker;
    final Map<PeerFrame.BodyCase, Long> controlBytesByBody =
        new EnumMap<>(PeerFrame.BodyCase.class);
    long dataBytes;
    long transmittedRecordCount;
    long routeLookupCount;
    long linkBatchCount;

    private Counts(int brokerCount) {
      controlBytesByBroker = new long[brokerCount];
      ledRecordCountsByBroker = new long[brokerCount];
    }
  }

  private final ChannelUnpacker channels = new ChannelUnpacker();
  private Counts counts;

  TrafficMeter(int brokerCount) {
    counts = new Counts(brokerCount);
  }

  /** Ends the period, and starts the next one. */
  Counts takeCounts() {
    Counts taken = counts;
    counts = new Counts(taken.controlBytesByBroker.length);
    return taken;
  }

  @Override
  public void onDeliver(Frame frame) {
    if (frame.type() == FrameType.CHANNEL_BATCH) {
      counts.linkBatchCount++;
      channels.unpackRequests(frame).forEach(this::onDeliver);
    } else if (frame.type() == FrameType.PRODUCE) {
      counts.transmittedRecordCount += ProduceRequest.countRecords(frame.payload());
    } else if (frame.type() == FrameType.CONTROL_REQUEST
        && Messages.parse(ControlRequest.parser(), frame.payload()).hasGetRoutes()) {
      counts.routeLookupCount++;
    }
  }

  @Override
  public void onSend(Frame frame) {
    long frameBytes = PeerTrafficMeter.FRAME_HEADER_BYTES + (long) frame.payload().length;
    switch (frame.connection().hello().getKind()) {
      case PEER_CONTROL -> {
        counts.controlBytesByBroker[Hosts.parseBrokerId(frame.getSourceHost())] += frameBytes;
        counts.controlBytesByBody.merge(
            Messages.parse(PeerFrame.parser(), frame.payload()).getBodyCase(),
            frameBytes,
            Long::sum);
      }
      case PEER_REPLICATION, PEER_TRANSFER -> counts.dataBytes += frameBytes;
      default -> {
        if (frame.type() == FrameType.CHANNEL_BATCH) {
          channels.unpackResponses(frame).forEach(this::onSend);
        } else if (frame.type() == FrameType.PRODUCE_ACKNOWLEDGEMENT) {
          WireReader reader = new WireReader(frame.payload());
          ProduceOutcome.read(reader);
          SpanSet serials = SpanSet.read(reader);
          for (int index = 0; index < serials.getSpanCount(); index++) {
            counts.ledRecordCountsByBroker[Hosts.parseBrokerId(frame.getSourceHost())] +=
                serials.getLast(index) - serials.getFirst(index) + 1;
          }
        }
      }
    }
  }
}
