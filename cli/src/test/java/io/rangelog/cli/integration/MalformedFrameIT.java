package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.assertExactRecords;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.RangelogClient;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.HelloResponse;
import io.rangelog.runtime.HostAndPort;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Sends invalid frames to a broker process while a valid client uses it. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MalformedFrameIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  @TempDir static Path directory;

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
  }

  @Test
  void malformedFrameClosesOnlyItsConnection() throws Exception {
    CLUSTER.startCluster(directory, 1);
    CLUSTER.runCommand("topic create parcels");
    try (RangelogClient client = CLUSTER.connectClient();
        BackgroundTraffic traffic = new BackgroundTraffic(client, "parcels")) {
      try (Socket socket = openSocket()) {
        socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
      for (ConnectionKind kind :
          List.of(
              ConnectionKind.CLIENT_CONTROL,
              ConnectionKind.CLIENT_PRODUCE,
              ConnectionKind.CLIENT_CONSUME)) {
        sendInvalidFrames(kind);
      }
      traffic.waitForProgress();
      int recordCount = traffic.stopAndVerify();
      assertExactRecords(
          CLUSTER.runCommand("consume parcels --until-end").output(), 0, recordCount);
    }
  }

  private static void sendInvalidFrames(ConnectionKind kind) throws IOException {
    byte[] invalidPayload = new byte[64];
    Arrays.fill(invalidPayload, (byte) 0xff);
    assertBrokerCloses(kind, encodeFrame(0, 255, new byte[0]));
    assertBrokerCloses(
        kind, encodeFrame(Limits.MAX_FRAME_BYTES + 1, FrameType.PRODUCE.getCode(), new byte[0]));
    Random random = new Random(kind.getNumber());
    for (FrameType type : FrameType.values()) {
      if (type != FrameType.HEARTBEAT) {
        assertBrokerCloses(
            kind, encodeFrame(invalidPayload.length, type.getCode(), invalidPayload));
      }
      // A random payload may be valid, so an unknown frame type follows it to close the connection.
      for (int i = 0; i < 10; i++) {
        byte[] payload = new byte[random.nextInt(1 << random.nextInt(8))];
        random.nextBytes(payload);
        assertBrokerCloses(
            kind,
            ByteBuffer.allocate(payload.length + 10)
                .put(encodeFrame(payload.length, type.getCode(), payload))
                .put(encodeFrame(0, 255, new byte[0]))
                .array());
      }
    }
  }

  private static void assertBrokerCloses(ConnectionKind kind, byte[] frames) throws IOException {
    byte[] hello =
        Hello.newBuilder()
            .setMinVersion(WireVersion.CURRENT)
            .setMaxVersion(WireVersion.CURRENT)
            .setKind(kind)
            .build()
            .toByteArray();
    try (Socket socket = openSocket()) {
      socket.getOutputStream().write("RLOG".getBytes(US_ASCII));
      socket.getOutputStream().write(encodeFrame(hello.length, FrameType.HELLO.getCode(), hello));
      DataInputStream input = new DataInputStream(socket.getInputStream());
      input.skipNBytes(Integer.BYTES);
      int responseLength = input.readInt();
      input.skipNBytes(1);
      assertThat(HelloResponse.parseFrom(input.readNBytes(responseLength)).hasFailure()).isFalse();
      socket.getOutputStream().write(frames);
      // Returns at the end of the stream; otherwise the test times out.
      input.readAllBytes();
    }
  }

  private static Socket openSocket() throws IOException {
    int port = HostAndPort.parse(CLUSTER.getBroker(0).getAddress()).port();
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    return socket;
  }

  private static byte[] encodeFrame(int declaredLength, int typeCode, byte[] payload) {
    return ByteBuffer.allocate(5 + payload.length)
        .putInt(declaredLength)
        .put((byte) typeCode)
        .put(payload)
        .array();
  }
}
