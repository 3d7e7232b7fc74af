package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.HelloResponse;
import io.rangelog.runtime.ConnectionHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One client's connections upload large frames through the {@link FramePacer}, in virtual time. */
class PacedUploadTest {
  private static final int FRAME_BYTES = 1 << 20;
  private static final int CONNECTION_COUNT = 40;
  private static final int STEP_MILLIS = 100;

  /** The most that Netty takes from a socket in one read. */
  private static final int MAX_READ_BYTES = 64 << 10;

  private final VirtualLoop loop = new VirtualLoop();
  private final ClientAccounts accounts = new ClientAccounts(new ClientLimits(64, 64, 16 << 20));
  private final List<Upload> uploads = new ArrayList<>();
  private final List<String> outcomes = new ArrayList<>();

  @AfterEach
  void closeConnections() {
    uploads.forEach(upload -> upload.channel.finishAndReleaseAll());
    loop.requestStop();
  }

  @Test
  void concurrentFramesAboveTheBufferLimitAllArrive() {
    startUploads(CONNECTION_COUNT);

    // No frame is complete before the server has seen the start of all.
    runSteps(1, 900_000);
    runSteps(CONNECTION_COUNT, FRAME_BYTES);

    assertThat(outcomes).hasSize(CONNECTION_COUNT).containsOnly("frame");
  }

  @Test
  void framesThatOutlastTheirTurnsDoNotEvictEachOther() {
    startUploads(CONNECTION_COUNT);

    // Each second starts a quarter of the buffer limit, so the limit is reached after 4 s.
    runSteps(60, 16 << 10);
    runSteps(CONNECTION_COUNT, FRAME_BYTES);

    assertThat(outcomes).hasSize(CONNECTION_COUNT).containsOnly("frame");
  }

  @Test
  void slowFramesDoNotBlockAFastConnectionOfTheSameClient() {
    startUploads(CONNECTION_COUNT - 1);
    // The slow frames advance throughout, and exhaust the shared pool in 2 s.
    runSteps(30, 512);

    Upload fastUpload = new Upload(FramePacer.MAX_SMALL_FRAME_BYTES, FRAME_BYTES);
    fastUpload.sendBytes(2 * FRAME_BYTES);
    runSteps(30, 512);

    assertThat(outcomes).containsExactly("frame", "frame");
  }

  @Test
  void firstLargeFrameOfAFastConnectionBypassesSlowFramesOfItsClient() {
    startUploads(CONNECTION_COUNT - 1);
    runSteps(30, 512);
    // A further slow frame must not take the room of the fast one.
    new Upload(FRAME_BYTES);
    runSteps(5, 512);
    Upload fastUpload = new Upload(FRAME_BYTES);
    fastUpload.sendBytes(16 << 10);
    runSteps(1, 512);
    fastUpload.sendBytes(FRAME_BYTES);
    runSteps(1, 512);

    assertThat(outcomes).containsExactly("frame");
  }

  private void startUploads(int count) {
    for (int index = 0; index < count; index++) {
      new Upload(FRAME_BYTES);
    }
  }

  private void runSteps(int stepCount, int bytesPerStep) {
    for (int step = 0; step < stepCount; step++) {
      uploads.forEach(upload -> upload.sendBytes(bytesPerStep));
      loop.timers.advanceTimeBy(STEP_MILLIS, TimeUnit.MILLISECONDS);
      loop.timers.runPendingTasks();
    }
  }

  /** Its sent bytes wait, as in a socket, while the connection does not read. */
  private final class Upload implements ConnectionHandler {
    final EmbeddedChannel channel = new EmbeddedChannel();
    private final ByteBuf frames = Unpooled.buffer().writeInt(Handshake.MAGIC);
    private int sentBytes;

    Upload(int... frameSizes) {
      for (int sizeBytes : frameSizes) {
        frames.writeInt(sizeBytes).writeByte(FrameType.PRODUCE.getCode()).writeZero(sizeBytes);
      }
      NettyConnection connection =
          new NettyConnection(loop, "peer", new FrameDecoder(), new ThrottledLog());
      connection.applyClientLimits(accounts.acquireLease("client", connection::submitEviction));
      connection.startAccepted(channel, HelloResponse.getDefaultInstance(), unused -> this);
      uploads.add(this);
    }

    void sendBytes(int count) {
      sentBytes = Math.min(sentBytes + count, frames.writerIndex());
      while (frames.readerIndex() < sentBytes
          && channel.isOpen()
          && channel.config().isAutoRead()) {
        channel.writeInbound(
            frames.readRetainedSlice(Math.min(sentBytes - frames.readerIndex(), MAX_READ_BYTES)));
      }
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      outcomes.add("frame");
    }

    @Override
    public void onClose(Failure failure) {
      outcomes.add(failure.getMessage());
    }
  }
}
