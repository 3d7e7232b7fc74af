package io.rangelog.runtime.netty;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.HelloResponse;
import io.rangelog.protocol.proto.StatusCode;

/** The first bytes of each direction, and version negotiation. */
final class Handshake {
  /** "RLOG". */
  static final int MAGIC = 0x524c4f47;

  static final int MAX_PAYLOAD_BYTES = 4096;
  static final int MIN_VERSION = WireVersion.CURRENT;
  static final int MAX_VERSION = WireVersion.CURRENT;

  private Handshake() {}

  static ByteBuf encodeHello(Hello hello) {
    return encode(
        FrameType.HELLO,
        hello.toBuilder().setMinVersion(MIN_VERSION).setMaxVersion(MAX_VERSION).build());
  }

  static ByteBuf encodeResponse(HelloResponse response) {
    return encode(FrameType.HELLO_RESPONSE, response);
  }

  static Hello parseHello(FrameType type, byte[] payload) {
    requireType(FrameType.HELLO, type);
    return Messages.parse(Hello.parser(), payload);
  }

  static HelloResponse parseResponse(FrameType type, byte[] payload) {
    requireType(FrameType.HELLO_RESPONSE, type);
    HelloResponse response = Messages.parse(HelloResponse.parser(), payload);
    int version = response.getVersion();
    if (!response.hasFailure() && (version < MIN_VERSION || version > MAX_VERSION)) {
      throw new MalformedDataException("the peer selected version " + version + ", not offered");
    }
    return response;
  }

  /** Selects the highest version that both sides support. */
  static HelloResponse negotiateVersion(Hello hello) {
    int version = Math.min(MAX_VERSION, hello.getMaxVersion());
    if (version >= Math.max(MIN_VERSION, hello.getMinVersion())) {
      return HelloResponse.newBuilder().setVersion(version).build();
    }
    String message =
        String.format(
            "protocol versions %d to %d were offered, but the broker supports %d to %d: upgrade %s",
            hello.getMinVersion(),
            hello.getMaxVersion(),
            MIN_VERSION,
            MAX_VERSION,
            hello.getMaxVersion() < MIN_VERSION ? "the connecting client or broker" : "the broker");
    return HelloResponse.newBuilder()
        .setFailure(
            Failure.newBuilder().setCode(StatusCode.UNSUPPORTED_VERSION).setMessage(message))
        .build();
  }

  private static ByteBuf encode(FrameType type, MessageLite message) {
    byte[] payload = message.toByteArray();
    ByteBuf buffer = Unpooled.buffer().writeInt(MAGIC);
    return FrameDecoder.writeHeader(buffer, type, payload.length).writeBytes(payload);
  }

  private static void requireType(FrameType expected, FrameType actual) {
    if (actual != expected) {
      throw new MalformedDataException("expected frame type " + expected + ", got " + actual);
    }
  }
}
