package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.ConnectionHandler;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The connecting side of a handshake with a round trip of 6 s, in virtual time. */
class SlowHandshakeTest implements ConnectionHandler {
  private static final int ROUND_TRIP_SECONDS = 6;

  private final VirtualLoop loop = new VirtualLoop();
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @AfterEach
  void closeChannel() {
    channel.finishAndReleaseAll();
    loop.requestStop();
  }

  @Test
  void responseToHelloHasItsOwnTimeout() {
    NettyConnection connection =
        new NettyConnection(loop, "peer", new FrameDecoder(), new ThrottledLog());
    connection.startConnecting(this, TimeUnit.SECONDS.toNanos(10));
    connection.setConnectingChannel(channel);
    runRoundTrip();

    connection.sendHello(Hello.getDefaultInstance());

    runRoundTrip();
    assertThat(connection.isClosed()).isFalse();
    runRoundTrip();
    assertThat(connection.isClosed()).isTrue();
  }

  private void runRoundTrip() {
    loop.timers.advanceTimeBy(ROUND_TRIP_SECONDS, TimeUnit.SECONDS);
    loop.timers.runPendingTasks();
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {}

  @Override
  public void onClose(Failure failure) {}
}
