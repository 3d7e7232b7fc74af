package io.rangelog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rangelog.fuzz.FuzzedCluster.TestTopic;
import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.Subscribe;
import java.util.List;

/**
 * Sends arbitrary channel frames to a forwarder or a relay. No broker may fail, and another
 * client's channel over the same link between brokers must keep working.
 */
class ForwardingFuzzTest {
  private static final int MAX_STEP_COUNT = 24;
  private static final List<FrameType> LIKELY_TYPES =
      List.of(FrameType.CHANNEL_OPEN, FrameType.PRODUCE, FrameType.BARRIER_REQUEST);
  private static final List<FrameType> LIKELY_RELAYED_TYPES =
      List.of(
          FrameType.CHANNEL_OPEN,
          FrameType.SUBSCRIBE,
          FrameType.CREDIT,
          FrameType.SESSION_SELECT,
          FrameType.SESSION_CLOSE,
          FrameType.DELIVERY_STATUS);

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

    sendArbitraryFrames(
        data,
        cluster,
        topic,
        cluster.connect(forwarder, ConnectionKind.CLIENT_FORWARDING),
        LIKELY_TYPES);

    byte[] request = Samples.encodeProduceRequest(topic.topicId(), new ProducerId(1, 1));
    sendBatch(producer, 2, 0, FrameType.PRODUCE, request);
    cluster.waitUntil(
        "the forwarded records were answered",
        () -> producer.acknowledgedSerials.findNextAbsent(0) == Samples.RECORD_COUNT);
    assertThat(producer.closed).isFalse();
  }

  @FuzzTest
  void sendRelayedFrames(FuzzedDataProvider data) {
    FuzzedCluster cluster = new FuzzedCluster(3);
    TestTopic topic = cluster.createTopic("fuzzed");
    cluster.scheduler.runFor(1000 * FuzzedCluster.MILLISECOND_NANOS);
    String relay = data.pickValue(cluster.addresses);
    ClientConnection consumer = cluster.connect(relay, ConnectionKind.CLIENT_DELIVERY_RELAY);
    Subscribe.Builder request = Subscribe.newBuilder().setStreamId(topic.streamId());
    request.addPositionsBuilder().setInterval(HashInterval.ALL.toProto());
    sendBatch(consumer, 2, 0, FrameType.CHANNEL_OPEN, encodeOpen(topic.leaderAddress(), 0));
    sendBatch(consumer, 2, 0, FrameType.SUBSCRIBE, request.build().toByteArray());
    sendBatch(
        consumer,
        2,
        1,
        FrameType.CREDIT,
        Credit.newBuilder().setSizeBytes(1 << 30).build().toByteArray());

    sendArbitraryFrames(
        data,
        cluster,
        topic,
        cluster.connect(relay, ConnectionKind.CLIENT_DELIVERY_RELAY),
        LIKELY_RELAYED_TYPES);

    cluster
        .connect(topic.leaderAddress(), ConnectionKind.CLIENT_PRODUCE)
        .sendFrame(
            FrameType.PRODUCE, Samples.encodeProduceRequest(topic.topicId(), new ProducerId(1, 1)));
    cluster.waitUntil(
        "the records were relayed", () -> consumer.deliveredRecordCount == Samples.RECORD_COUNT);
    assertThat(consumer.closed).isFalse();
  }

  private static void sendArbitraryFrames(
      FuzzedDataProvider data,
      FuzzedCluster cluster,
      TestTopic topic,
      ClientConnection fuzzed,
      List<FrameType> likelyTypes) {
    FrameGenerator generator = new FrameGenerator(data, topic);
    for (int step = 0; step < MAX_STEP_COUNT && data.remainingBytes() > 0; step++) {
      FrameType type =
          data.consumeBoolean() ? data.pickValue(FrameType.values()) : data.pickValue(likelyTypes);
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
