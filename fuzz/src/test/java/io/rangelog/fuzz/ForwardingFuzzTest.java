package io.rangelog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rangelog.fuzz.FuzzedCluster.TestTopic;
import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Hello;
import java.util.List;

/**
 * Sends arbitrary channel frames to a forwarder. No broker may fail, and another client's channel
 * over the same link between brokers must keep working.
 */
class ForwardingFuzzTest {
  private static final int MAX_STEP_COUNT = 24;
  private static final List<FrameType> LIKELY_TYPES =
      List.of(FrameType.CHANNEL_OPEN, FrameType.PRODUCE, FrameType.BARRIER_REQUEST);

  @FuzzTest
  void sendChannelFrames(FuzzedDataProvider data) {
    FuzzedCluster cluster = new FuzzedCluster(3);
    TestTopic topic = cluster.createTopic("fuzzed");
    // A forwarder learns the registered addresses twice per second.
    cluster.scheduler.runFor(1000 * FuzzedCluster.MILLISECOND_NANOS);
    String forwarder =
        cluster.addresses.get((cluster.addresses.indexOf(topic.leaderAddress()) + 1) % 3);
    ClientConnection producer = cluster.connect(forwarder, ConnectionKind.CLIENT_FORWARDING);
    sendBatch(producer, 2, 0, FrameType.CHANNEL_OPEN, encodeOpen(topic.leaderAddress(), 7));

    FrameGenerator generator = new FrameGenerator(data, topic);
    ClientConnection fuzzed = cluster.connect(forwarder, ConnectionKind.CLIENT_FORWARDING);
    for (int step = 0; step < MAX_STEP_COUNT && data.remainingBytes() > 0; step++) {
      FrameType type =
          data.consumeBoolean() ? data.pickValue(FrameType.values()) : data.pickValue(LIKELY_TYPES);
      byte[] payload =
          type == FrameType.CHANNEL_OPEN && data.consumeBoolean()
              ? encodeOpen(data.pickValue(cluster.addresses), data.consumeInt(0, 1))
              : generator.generatePayload(type);
      if (data.consumeInt(0, 15) == 15) {
        fuzzed.sendFrame(type, payload);
      } else {
        sendBatch(fuzzed, data.consumeInt(0, 6), data.consumeInt(0, 2), type, payload);
      }
      cluster.scheduler.runFor(data.consumeInt(0, 10) * FuzzedCluster.MILLISECOND_NANOS);
    }

    cluster.scheduler.runFor(100 * FuzzedCluster.MILLISECOND_NANOS);
    byte[] request = Samples.encodeProduceRequest(topic.topicId(), new ProducerId(1, 1));
    sendBatch(producer, 2, 0, FrameType.PRODUCE, request);
    cluster.waitUntil(
        "the forwarded records were answered",
        () -> producer.acknowledgedSerials.findNextAbsent(0) == Samples.RECORD_COUNT);
    assertThat(producer.closed).isFalse();
  }

  private static byte[] encodeOpen(String leaderAddress, long clientId) {
    return ChannelOpen.newBuilder()
        .setLeaderAddress(leaderAddress)
        .setHello(Hello.newBuilder().setClientId(clientId))
        .build()
        .toByteArray();
  }

  private static void sendBatch(
      ClientConnection link, long channelId, long frameNumber, FrameType type, byte[] payload) {
    WireWriter writer = new WireWriter();
    ChannelBatch.startBatch(writer);
    ChannelBatch.startFrame(writer, channelId, frameNumber, type, payload.length)
        .writeBytes(payload);
    link.sendFrame(FrameType.CHANNEL_BATCH, writer.toByteArray());
  }
}
