package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rangelog.fuzz.ParserCheck;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.HelloResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class FrameFuzzTest {
  static Stream<byte[]> createSeeds() {
    Hello hello = Hello.newBuilder().setKind(ConnectionKind.CLIENT_PRODUCE).setClientId(1).build();
    return Stream.of(
            Handshake.encodeHello(hello),
            Handshake.encodeResponse(HelloResponse.newBuilder().setVersion(1).build()))
        .map(bytes -> FrameDecoder.writeHeader(bytes, FrameType.PRODUCE, 20).writeZero(20))
        .map(ByteBufUtil::getBytes);
  }

  @MethodSource("createSeeds")
  @FuzzTest
  void decodeFrames(byte[] input) {
    for (boolean isListener : new boolean[] {true, false}) {
      assertThat(decodeInChunks(input, 3, isListener))
          .isEqualTo(decodeInChunks(input, input.length, isListener));
    }
  }

  /** Returns the frames before the first error. */
  private static List<ByteString> decodeInChunks(byte[] input, int chunkBytes, boolean isListener) {
    List<ByteString> payloads = new ArrayList<>();
    ParserCheck.checkParser(
        input,
        () -> {
          payloads.clear();
          FrameDecoder decoder = new FrameDecoder();
          ByteBuf stream = Unpooled.wrappedBuffer(input);
          while (stream.isReadable()) {
            ByteBuf chunk = stream.readSlice(Math.min(chunkBytes, stream.readableBytes()));
            for (FrameType type = decoder.readFrame(chunk);
                type != null;
                type = decoder.readFrame(chunk)) {
              byte[] payload = decoder.takePayload();
              if (payloads.isEmpty() && isListener) {
                WireVersion.negotiateVersion(
                    Handshake.parseHello(type, payload), WireVersion.CURRENT);
              } else if (payloads.isEmpty()) {
                Handshake.parseResponse(type, payload);
              }
              payloads.add(ByteString.copyFrom(payload));
            }
          }
        });
    return payloads;
  }
}
