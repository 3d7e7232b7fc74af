package io.rangelog.cli.integration;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.HelloResponse;
import io.rangelog.runtime.HostAndPort;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import javax.net.SocketFactory;

/** A blocking connection that sends what the client library would not, with the JDK's TLS. */
final class TlsFrameSocket implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream input;
  private final Failure refusal;

  /** Completes both handshakes. */
  TlsFrameSocket(SocketFactory factory, String address, ConnectionKind kind, String token)
      throws IOException {
    this(factory, address, Hello.newBuilder().setKind(kind).setToken(token));
  }

  TlsFrameSocket(SocketFactory factory, String address, Hello.Builder hello) throws IOException {
    HostAndPort target = HostAndPort.parse(address);
    socket = factory.createSocket();
    socket.setTcpNoDelay(true);
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(target.host(), target.port()));
    input = new DataInputStream(socket.getInputStream());
    socket.getOutputStream().write("RLOG".getBytes(US_ASCII));
    sendFrame(
        FrameType.HELLO,
        hello
            .setMinVersion(WireVersion.CURRENT)
            .setMaxVersion(WireVersion.CURRENT)
            .build()
            .toByteArray());
    input.skipNBytes(Integer.BYTES);
    refusal = HelloResponse.parseFrom(readFrame(FrameType.HELLO_RESPONSE)).getFailure();
  }

  static SocketFactory createFactory(SslContextBuilder builder) throws IOException {
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build())
        .context()
        .getSocketFactory();
  }

  /** Returns the default instance if the broker accepted the connection. */
  Failure getRefusal() {
    return refusal;
  }

  void sendFrame(FrameType type, byte[] payload) throws IOException {
    sendPartialFrame(type, payload.length, payload);
  }

  void sendPartialFrame(FrameType type, int declaredLength, byte[] prefix) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(5 + prefix.length)
                .putInt(declaredLength)
                .put((byte) type.getCode())
                .put(prefix)
                .array());
  }

  /** Returns the payload of the next frame other than a heartbeat. */
  byte[] readFrame(FrameType expectedType) throws IOException {
    while (true) {
      int length = input.readInt();
      FrameType type = FrameType.fromCode(input.readByte());
      byte[] payload = input.readNBytes(length);
      if (type != FrameType.HEARTBEAT) {
        assertThat(type).isEqualTo(expectedType);
        return payload;
      }
    }
  }

  /** Sends a heartbeat, which fails soon after the broker has closed the connection. */
  boolean isReset() {
    try {
      sendFrame(FrameType.HEARTBEAT, new byte[0]);
      return false;
    } catch (IOException e) {
      return true;
    }
  }

  /** Discards input until the broker closes or resets the connection. */
  void waitUntilClosed() {
    try {
      input.transferTo(OutputStream.nullOutputStream());
    } catch (IOException expected) {
      // The broker closes without close_notify, possibly with unread input.
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
