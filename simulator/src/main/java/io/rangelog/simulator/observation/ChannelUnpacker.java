package io.rangelog.simulator.observation;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.runtime.HostAndPort;
import io.rangelog.simulated.ConnectionInfo;
import io.rangelog.simulated.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Presents each channel as a direct connection, as the broker at its end sees it. The hop between
 * the client and a forwarder or relay only repeats those frames, and is left out.
 */
public final class ChannelUnpacker {
  private record ChannelKey(long linkId, long channelId) {}

  private final Map<ChannelKey, ConnectionInfo> channels = new HashMap<>();

  /** Returns the requests that {@code batchFrame} delivers to their leader. */
  public List<Frame> unpackRequests(Frame batchFrame) {
    return unpackFrames(batchFrame, batchFrame.getDestinationHost(), /* fromClient= */ true);
  }

  /** Returns the responses that a leader sends. Its requests must have been unpacked. */
  public List<Frame> unpackResponses(Frame batchFrame) {
    return unpackFrames(batchFrame, batchFrame.getSourceHost(), /* fromClient= */ false);
  }

  private List<Frame> unpackFrames(Frame batchFrame, String leaderHost, boolean fromClient) {
    List<Frame> frames = new ArrayList<>();
    // A relay can be its own source, so the hosts alone do not identify that hop and its direction.
    ConnectionKind kind = batchFrame.connection().hello().getKind();
    if (kind == ConnectionKind.CLIENT_DELIVERY_RELAY
        || (kind == ConnectionKind.PEER_DELIVERY_RELAY && batchFrame.fromClient() != fromClient)) {
      return frames;
    }
    ChannelBatch batch = new ChannelBatch(batchFrame.payload());
    while (batch.readFrame()) {
      ChannelKey key = new ChannelKey(batchFrame.connection().id(), batch.getChannelId());
      if (fromClient && batch.getType() == FrameType.CHANNEL_OPEN) {
        ChannelOpen request = batch.parsePayload(ChannelOpen.parser());
        // The IDs of real connections are not negative.
        channels.put(
            key,
            new ConnectionInfo(
                -1L - channels.size(),
                batchFrame.getSourceHost(),
                HostAndPort.parse(request.getLeaderAddress()).host(),
                request.getHello()));
      }
      ConnectionInfo channel = channels.get(key);
      if (channel != null && channel.serverHost().equals(leaderHost)) {
        frames.add(new Frame(channel, fromClient, batch.getType(), batch.copyPayload()));
      }
    }
    return frames;
  }
}
