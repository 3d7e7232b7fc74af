package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Limits;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  @Test
  void decodesTheSameFramesForAnyChunking() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      ByteBuf stream = Unpooled.buffer().writeInt(Handshake.MAGIC);
      List<byte[]> expectedPayloads = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        byte[] payload = new byte[random.nextInt(1 << random.nextInt(12))];
        random.nextBytes(payload);
        expectedPayloads.add(payload);
        FrameDecoder.writeHeader(stream, FrameType.PRODUCE, payload.length).writeBytes(payload);
      }
      FrameDecoder decoder = new FrameDecoder();
      List<byte[]> actualPayloads = new ArrayList<>();
      while (stream.isReadable()) {
        int chunkBytes = 1 + random.nextInt(1 << random.nextInt(10));
        ByteBuf chunk = stream.readSlice(Math.min(chunkBytes, stream.readableBytes()));
        while (decoder.readFrame(chunk) != null) {
          actualPayloads.add(decoder.takePayload());
        }
      }
      assertThat(actualPayloads).containsExactlyElementsOf(expectedPayloads);
    }
  }

  @Test
  void abandonedDecoderFreesItsFrameAndCompletesNoOther() {
    ByteBuf stream = Unpooled.buffer().writeInt(Handshake.MAGIC);
    FrameDecoder.writeHeader(stream, FrameType.PRODUCE, 1000).writeZero(500);
    FrameDecoder decoder = new FrameDecoder();
    assertThat(decoder.readFrame(stream)).isNull();
    assertThat(decoder.getBufferedBytes()).isEqualTo(1000);

    decoder.abandonInput();

    assertThat(decoder.getBufferedBytes()).isZero();
    FrameDecoder.writeHeader(stream.writeZero(500), FrameType.PRODUCE, 0);
    assertThat(decoder.readFrame(stream)).isNull();
    assertThat(stream.isReadable()).isFalse();
  }

  @Test
  void declaredLengthDoesNotAllocateThePayload() {
    ByteBuf stream = Unpooled.buffer().writeInt(Handshake.MAGIC);
    FrameDecoder.writeHeader(stream, FrameType.HELLO, 0);
    FrameDecoder.writeHeader(stream, FrameType.PRODUCE, Limits.MAX_FRAME_BYTES).writeZero(100);
    FrameDecoder decoder = new FrameDecoder();
    assertThat(decoder.readFrame(stream)).isEqualTo(FrameType.HELLO);
    assertThat(decoder.takePayload()).isEmpty();

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedBytesBefore = threads.getCurrentThreadAllocatedBytes();
    FrameType type = decoder.readFrame(stream);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - allocatedBytesBefore;

    assertThat(type).isNull();
    assertThat(allocatedBytes).isLessThan(64 << 10);
  }
}
