package io.rangelog.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.rangelog.gateway.json.Reports;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.TopicState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeReportStreamTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 20_000})
  void writesTheReportOfTheCommandLineInBoundedChunks(int rangeCount) {
    TopicState.Builder topic = TopicState.newBuilder().setName("parcels");
    TopicState.Stream.Builder stream = topic.addStreamsBuilder().addReplicaBrokerIds(2);
    for (int hash = 0; hash < rangeCount; hash++) {
      topic.addRangesBuilder().setInterval(new HashInterval(hash, hash).toProto());
      stream.addSealedRunsBuilder().setInterval(new HashInterval(hash, hash).toProto());
    }
    StringBuilder text = new StringBuilder();

    try (RangeReportStream report = new RangeReportStream(topic.build(), () -> {})) {
      for (ByteBuf chunk = report.readChunk(); chunk != null; chunk = report.readChunk()) {
        assertThat(chunk.readableBytes()).isLessThan(300_000);
        text.append(chunk.toString(UTF_8));
      }
    }

    assertThat(text).hasToString(Reports.describeTopic(topic.build(), true) + "\n");
  }
}
