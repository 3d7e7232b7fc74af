package io.rangelog.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GzipEncoderTest {
  @Test
  void eachChunkCanBeReadBeforeTheNextAndTheWholeStreamIsValid() throws IOException {
    GzipEncoder encoder = new GzipEncoder();
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    ByteBuf stream = Unpooled.buffer();
    for (int sizeBytes : new int[] {10, 0, 300_000, 5000}) {
      byte[] chunk = new byte[sizeBytes];
      new Random(sizeBytes).nextBytes(chunk);
      expected.write(chunk);
      stream.writeBytes(encoder.compressChunk(Unpooled.wrappedBuffer(chunk), /* isLast= */ false));
      assertThat(openStream(stream).readNBytes(expected.size())).isEqualTo(expected.toByteArray());
    }
    stream.writeBytes(encoder.compressChunk(Unpooled.EMPTY_BUFFER, /* isLast= */ true));
    assertThat(openStream(stream).readAllBytes()).isEqualTo(expected.toByteArray());
  }

  @Test
  void disabledEncoderContinuesTheStreamWithoutShrinkingIt() throws IOException {
    GzipEncoder encoder = new GzipEncoder();
    byte[] zeros = new byte[300_000];
    ByteBuf first = encoder.compressChunk(Unpooled.wrappedBuffer(zeros), /* isLast= */ false);

    encoder.setEnabled(false);
    ByteBuf second = encoder.compressChunk(Unpooled.wrappedBuffer(zeros), /* isLast= */ false);
    ByteBuf last = encoder.compressChunk(Unpooled.EMPTY_BUFFER, /* isLast= */ true);

    assertThat(first.readableBytes()).isLessThan(zeros.length / 10);
    assertThat(second.readableBytes()).isGreaterThan(zeros.length);
    assertThat(openStream(Unpooled.copiedBuffer(first, second, last)).readAllBytes())
        .isEqualTo(new byte[2 * zeros.length]);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "gzip|true",
        "br, GZIP;q=0.05|true",
        "gzip,br|true",
        "gzip;q=1.0|true",
        "gzip; q=0.0|false",
        "identity|false",
        "gzipped|false"
      })
  void readsAcceptEncoding(String header, boolean isExpected) {
    HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
    head.headers().set("Accept-Encoding", header);
    assertThat(GzipEncoder.isAccepted(head)).isEqualTo(isExpected);
  }

  private static GZIPInputStream openStream(ByteBuf stream) throws IOException {
    return new GZIPInputStream(new ByteBufInputStream(stream.duplicate()));
  }
}
