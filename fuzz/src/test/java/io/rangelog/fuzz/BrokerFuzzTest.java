package io.rangelog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rangelog.fuzz.FuzzedCluster.TestTopic;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.Subscribe;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Sends arbitrary frames on client connections. No broker may fail, and another client must keep
 * its connections and its service.
 */
class BrokerFuzzTest {
  private static final int MAX_STEP_COUNT = 24;
  private static final long MAX_STEP_MILLIS = 1500;
  private static final List<FrameType> CLIENT_FRAME_TYPES =
      List.of(
          FrameType.CONTROL_REQUEST,
          FrameType.PRODUCE,
          FrameType.SUBSCRIBE,
          FrameType.CREDIT,
          FrameType.BARRIER_REQUEST);

  private record ConnectionKey(String address, ConnectionKind kind) {}

  @FuzzTest
  void sendFrames(FuzzedDataProvider data) {
    checkFrames(data, CLIENT_FRAME_TYPES);
  }

  @FuzzTest
  void sendLookups(FuzzedDataProvider data) {
    checkFrames(
        data, List.of(FrameType.LOOKUP_REQUEST, FrameType.PRODUCE, FrameType.CONTROL_REQUEST));
  }

  private static void checkFrames(FuzzedDataProvider data, List<FrameType> types) {
    FuzzedCluster cluster = new FuzzedCluster(data.consumeBoolean() ? 3 : 1);
    TestTopic topic = cluster.createTopic("fuzzed");
    // It decodes every record that the fuzzed producers get stored.
    ClientConnection consumer = subscribe(cluster, topic);
    ClientConnection producer =
        cluster.connect(topic.leaderAddress(), ConnectionKind.CLIENT_PRODUCE);
    ClientConnection control =
        cluster.connect(topic.leaderAddress(), ConnectionKind.CLIENT_CONTROL);

    runSteps(cluster, topic, data, types);

    cluster.scheduler.runFor(MAX_STEP_MILLIS * FuzzedCluster.MILLISECOND_NANOS);
    assertThat(List.of(consumer, producer, control)).noneMatch(connection -> connection.closed);
    checkService(cluster);
  }

  /** The fuzzer's inputs are too short to reach this limit. */
  @Test
  void closesConsumerThatExceedsSubscriptionLimit() {
    FuzzedCluster cluster = new FuzzedCluster(1);
    TestTopic topic = cluster.createTopic("fuzzed");
    ClientConnection consumer =
        cluster.connect(topic.leaderAddress(), ConnectionKind.CLIENT_CONSUME);
    long hash = 0;
    for (int intervalCount : new int[] {60_000, 10_000}) {
      assertThat(consumer.closed).isFalse();
      Subscribe.Builder request = Subscribe.newBuilder().setStreamId(topic.streamId());
      for (int i = 0; i < intervalCount; i++, hash++) {
        request
            .addPositionsBuilder()
            .setInterval(new HashInterval(hash, hash).toProto())
            .setPosition(hash);
      }
      consumer.sendFrame(FrameType.SUBSCRIBE, request.build().toByteArray());
      cluster.scheduler.runFor(50 * FuzzedCluster.MILLISECOND_NANOS);
    }

    assertThat(consumer.closed).isTrue();
    checkService(cluster);
  }

  private static void runSteps(
      FuzzedCluster cluster, TestTopic topic, FuzzedDataProvider data, List<FrameType> types) {
    FrameGenerator generator = new FrameGenerator(data, topic);
    Map<ConnectionKey, ClientConnection> connections = new LinkedHashMap<>();
    for (int step = 0; step < MAX_STEP_COUNT && data.remainingBytes() > 0; step++) {
      FrameType type = data.pickValue(types);
      String address =
          data.consumeBoolean() ? data.pickValue(cluster.addresses) : topic.leaderAddress();
      ConnectionKey key = new ConnectionKey(address, getConnectionKind(type));
      ClientConnection connection = connections.get(key);
      if (connection == null || connection.closed) {
        Hello.Builder hello = Hello.newBuilder().setKind(key.kind());
        hello.setClientId(data.consumeInt(0, 1)).setConnectionNumber(generator.generateLong());
        connection = cluster.connect(address, hello);
        connections.put(key, connection);
      }
      switch (data.consumeInt(0, 15)) {
        case 9, 10 -> connection.sendFrame(type, generator.generatePayloadWithUnknownFields(type));
        case 11 -> connection.sendFrame(type, generator.generateBytes());
        case 12 ->
            connection.sendFrame(data.pickValue(FrameType.values()), generator.generateBytes());
        case 13 -> {
          byte[] payload = generator.generatePayload(type);
          connection.sendFrame(
              type, Arrays.copyOf(payload, data.consumeInt(0, payload.length + 8)));
        }
        case 14 -> connection.close();
        case 15 -> connections.remove(key);
        default -> connection.sendFrame(type, generator.generatePayload(type));
      }
      long delayMillis =
          data.pickValue(new long[] {0, 0, 1, 1, 2, 3, 5, 20, 20, 50, 150, MAX_STEP_MILLIS});
      cluster.scheduler.runFor(delayMillis * FuzzedCluster.MILLISECOND_NANOS);
    }
  }

  /** Valid requests may have deleted the fuzzed topic, so the check uses a new one. */
  private static void checkService(FuzzedCluster cluster) {
    TestTopic topic = cluster.createTopic("service-check");
    ClientConnection consumer = subscribe(cluster, topic);
    ClientConnection producer =
        cluster.connect(topic.leaderAddress(), ConnectionKind.CLIENT_PRODUCE);
    producer.sendFrame(
        FrameType.PRODUCE, Samples.encodeProduceRequest(topic.topicId(), new ProducerId(1, 1)));
    cluster.waitUntil(
        "records were acknowledged and delivered",
        () ->
            producer.acknowledgedSerials.findNextAbsent(0) == Samples.RECORD_COUNT
                && consumer.deliveredRecordCount == Samples.RECORD_COUNT);
  }

  private static ClientConnection subscribe(FuzzedCluster cluster, TestTopic topic) {
    ClientConnection consumer =
        cluster.connect(topic.leaderAddress(), ConnectionKind.CLIENT_CONSUME);
    Subscribe.Builder request = Subscribe.newBuilder().setStreamId(topic.streamId());
    request.addPositionsBuilder().setInterval(HashInterval.ALL.toProto());
    consumer.sendFrame(FrameType.SUBSCRIBE, request.build().toByteArray());
    consumer.sendFrame(
        FrameType.CREDIT, Credit.newBuilder().setSizeBytes(1 << 30).build().toByteArray());
    return consumer;
  }

  private static ConnectionKind getConnectionKind(FrameType type) {
    return switch (type) {
      case PRODUCE, BARRIER_REQUEST -> ConnectionKind.CLIENT_PRODUCE;
      case SUBSCRIBE, CREDIT -> ConnectionKind.CLIENT_CONSUME;
      case LOOKUP_REQUEST -> ConnectionKind.CLIENT_LOOKUP;
      default -> ConnectionKind.CLIENT_CONTROL;
    };
  }
}
