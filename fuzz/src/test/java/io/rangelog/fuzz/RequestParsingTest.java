package io.rangelog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import io.rangelog.fuzz.FuzzedCluster.TestTopic;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only known, bounded fields of a request pass the broker that receives it. */
class RequestParsingTest {
  private static final List<IntervalPosition> EMPTY_POSITIONS =
      Collections.nCopies(10_000, IntervalPosition.getDefaultInstance());

  private final FuzzedCluster cluster = new FuzzedCluster(3);
  private final TestTopic topic = cluster.createTopic("parcels");

  @Test
  void unknownSettingsAreNeitherForwardedNorStored() {
    for (String address : cluster.addresses) {
      ControlRequest.Builder request = createRequest();
      request.setIdempotencyKey(address.hashCode());
      request
          .getAlterTopicBuilder()
          .getSettingsBuilder()
          .setAutoscale(false)
          .setUnknownFields(FrameGenerator.createNestedGroup(98));

      ClientConnection control = sendRequest(address, request);

      TopicSettings settings = control.responses.getFirst().getTopicState().getSettings();
      assertThat(settings.hasAutoscale()).isTrue();
      assertThat(settings.getAutoscale()).isFalse();
      assertThat(settings.getUnknownFields()).isEqualTo(UnknownFieldSet.getDefaultInstance());
    }
  }

  @Test
  void locateWithEmptyPositionsClosesTheConnection() {
    ControlRequest.Builder request = createRequest();
    request.getLocateBuilder().addAllPositions(EMPTY_POSITIONS);

    assertThat(sendRequest(topic.leaderAddress(), request).closed).isTrue();
  }

  @Test
  void locateWithTheDensestValidPositionsIsAnswered() {
    ControlRequest.Builder request = createRequest();
    for (long hash = 0; hash < 10_000; hash++) {
      request
          .getLocateBuilder()
          .addPositionsBuilder()
          .setInterval(new HashInterval(hash, hash).toProto());
    }

    ClientConnection control = sendRequest(topic.leaderAddress(), request);

    assertThat(control.responses.getFirst().getLocations().getLocationsCount()).isEqualTo(10_000);
  }

  @Test
  void subscriptionWithEmptyPositionsClosesTheConnection() {
    ClientConnection consumer =
        cluster.connect(topic.leaderAddress(), ConnectionKind.CLIENT_CONSUME);
    Subscribe.Builder request = Subscribe.newBuilder().setStreamId(topic.streamId());

    consumer.sendFrame(
        FrameType.SUBSCRIBE, request.addAllPositions(EMPTY_POSITIONS).build().toByteArray());

    cluster.waitUntil("the connection closed", () -> consumer.closed);
  }

  private ControlRequest.Builder createRequest() {
    return ControlRequest.newBuilder().setTopicName(topic.name());
  }

  private ClientConnection sendRequest(String address, ControlRequest.Builder request) {
    ClientConnection control = cluster.connect(address, ConnectionKind.CLIENT_CONTROL);
    control.sendFrame(FrameType.CONTROL_REQUEST, request.build().toByteArray());
    cluster.waitUntil("response arrived", () -> control.closed || !control.responses.isEmpty());
    return control;
  }
}
