package io.rangelog.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.ChannelOpen;
import java.io.IOException;

/** One channel on a blocking CLIENT_FORWARDING connection. */
final class SocketChannelClient {
  private static final long CHANNEL_ID = 2;

  private final TlsFrameSocket socket;
  private long sentFrameCount;

  /** Opens the channel, and waits until the leader has accepted it. */
  SocketChannelClient(TlsFrameSocket socket, String leaderAddress) throws IOException {
    this.socket = socket;
    ChannelOpen request = ChannelOpen.newBuilder().setLeaderAddress(leaderAddress).build();
    sendBatch(0, FrameType.CHANNEL_OPEN, request.toByteArray());
    readFrame(FrameType.CREDIT);
  }

  void sendFrame(FrameType type, byte[] payload) throws IOException {
    sendBatch(sentFrameCount++, type, payload);
  }

  /** Checks the type of the channel's next frame. */
  void readFrame(FrameType expectedType) throws IOException {
    ChannelBatch batch = new ChannelBatch(socket.readFrame(FrameType.CHANNEL_BATCH));
    assertThat(batch.readFrame()).isTrue();
    assertThat(batch.getType()).isEqualTo(expectedType);
  }

  private void sendBatch(long frameNumber, FrameType type, byte[] payload) throws IOException {
    WireWriter writer = new WireWriter();
    ChannelBatch.startBatch(writer);
    ChannelBatch.startFrame(writer, CHANNEL_ID, frameNumber, type, payload.length)
        .writeBytes(payload);
    socket.sendFrame(FrameType.CHANNEL_BATCH, writer.toByteArray());
  }
}
