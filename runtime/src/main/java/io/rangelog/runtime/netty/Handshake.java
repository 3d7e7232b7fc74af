package io.rangelog.runtime.netty;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.HelloResponse;

/** The first bytes of each direction. */
final class Handshake {
  /** "RLOG". */
  static final int MAGIC = 0x524c4f47;

  static final int MAX_PAYLOAD_BYTES = 4096;

  private Handshake() {}

  static ByteBuf encodeHello(Hello hello) {
    return encode(FrameType.HELLO, WireVersion.addOffer(hello, WireVersion.CURRENT));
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
    if (!response.hasFailure()
        && (version < WireVersion.MIN_CLIENT || version > WireVersion.CURRENT)) {
      throw new MalformedDataException("the peer selected version " + version + ", not offered");
    }
    return response;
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
