package io.rangelog.broker.dataplane.forwarding;

import static io.rangelog.protocol.FrameType.CHANNEL_CLOSE;
import static io.rangelog.protocol.FrameType.CREDIT;
import static io.rangelog.protocol.FrameType.HEARTBEAT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.forwarding.ForwardingFixture.RawLink;
import io.rangelog.broker.dataplane.forwarding.ForwardingFixture.RecordingHandler;
import io.rangelog.broker.security.AccessControl;
import io.rangelog.broker.security.Grant;
import io.rangelog.broker.security.TokenTable;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Tokens;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Hello;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The rules of channels, for a client whose forwarder is broker 0. */
class ChannelTest {
  private final ForwardingFixture fixture = new ForwardingFixture();
  private final RawLink client = fixture.connectClient(0);

  @Test
  void gapInFrameNumbersClosesOnlyThatChannel() {
    RecordingHandler first = client.openChannel(2, 1);
    RecordingHandler second = client.openChannel(4, 1);

    client.sendRequest(2, 0, 10);
    client.sendRequest(2, 2, 10);
    client.sendRequest(2, 1, 10);
    client.sendRequest(4, 0, 10);

    assertThat(first.payloads).hasSize(1);
    assertThat(first.closed).isTrue();
    assertThat(client.listReceivedTypes(2)).containsExactly(CREDIT, CHANNEL_CLOSE);
    assertThat(second.payloads).hasSize(1);
    assertThat(second.closed).isFalse();
  }

  @Test
  void reusedChannelIdClosesTheLink() {
    RecordingHandler leader = client.openChannel(2, 1);
    client.sendFrame(2, 0, CHANNEL_CLOSE, new byte[0]);
    assertThat(leader.closed).isTrue();

    assertThat(client.openChannel(2, 1)).isNull();
    assertThat(client.closed).isTrue();
  }

  @Test
  void forwarderNeverReopensAChannelWhoseHopHasFailed() {
    RecordingHandler first = client.openChannel(2, 1);

    fixture.network.resetConnections(connection -> connection.involvesHost("broker1"));
    fixture.runForMillis(30);
    RecordingHandler second = client.openChannel(4, 1);
    client.sendRequest(2, 0, 10);

    assertThat(first.closed).isTrue();
    assertThat(client.listReceivedTypes(2)).containsExactly(CREDIT, CHANNEL_CLOSE);
    assertThat(fixture.leaderEnds)
        .containsExactly(first, second)
        .allMatch(end -> end.payloads.isEmpty());
  }

  @Test
  void failedClientLinkClosesItsChannelsAtTheLeaders() {
    client.openChannel(2, 0);
    client.openChannel(4, 1);

    fixture.network.resetConnections(connection -> connection.involvesHost("client"));
    fixture.runForMillis(30);

    assertThat(fixture.leaderEnds).hasSize(2).allMatch(end -> end.closed);
    fixture.runForMillis(11_000);
    assertThat(fixture.network.listConnections()).isEmpty();
  }

  @Test
  void backpressureWithholdsOneChannelsCreditAndBlocksNoOther() {
    RecordingHandler paused = client.openChannel(2, 1);
    RecordingHandler other = client.openChannel(4, 1);

    fixture.runOnBroker(1, () -> paused.connection.setReadEnabled(false));
    client.sendRequest(2, 0, 200_000);
    client.sendRequest(4, 0, 200_000);

    assertThat(other.payloads).hasSize(1);
    assertThat(client.listReceivedTypes(4)).containsExactly(CREDIT, CREDIT);
    assertThat(client.listReceivedTypes(2)).containsExactly(CREDIT);
    fixture.runOnBroker(1, () -> paused.connection.setReadEnabled(true));
    assertThat(client.listReceivedTypes(2)).containsExactly(CREDIT, CREDIT);
  }

  @Test
  void forwarderCopiesNothingBeyondTheCredit() {
    client.openChannel(2, 1);
    fixture.processes.get(1).pause();

    for (int frameNumber = 0; frameNumber < 4; frameNumber++) {
      client.sendRequest(2, frameNumber, 1 << 20);
    }

    assertThat(client.listReceivedTypes(2)).containsExactly(CREDIT, CHANNEL_CLOSE);
    assertThat(fixture.services.getFirst().getStatistics().forwardedBytes()).isLessThan(3 << 20);
  }

  @Test
  void fullQueueToALeaderIsChargedToItsSenderAndClosesNoSmallChannel() {
    RawLink secondLink = fixture.connectClient(0);
    List<RawLink> busyLinks = List.of(client, secondLink);
    List<Long> channelIds = List.of(2L, 4L, 6L, 8L, 10L, 12L);
    busyLinks.forEach(link -> channelIds.forEach(id -> link.openChannel(id, 1)));
    RawLink otherClient = fixture.connectClient(0);
    RecordingHandler other = otherClient.openChannel(2, 1);

    fixture.processes.get(1).pause();
    busyLinks.forEach(link -> channelIds.forEach(id -> link.sendRequest(id, 0, 2 << 20)));
    otherClient.sendRequest(2, 0, 10);
    fixture.processes.get(1).resume();
    fixture.runForMillis(500);

    assertThat(fixture.maxRetainedBytes).isBetween(11L << 20, 13L << 20);
    assertThat(secondLink.listReceivedTypes(12)).containsExactly(CREDIT, CHANNEL_CLOSE);
    assertThat(other.payloads).hasSize(1);
    assertThat(other.closed).isFalse();
  }

  @Test
  void leaderClosesALocalChannelThatExceedsItsCredit() {
    RecordingHandler leader = client.openChannel(2, 0);
    fixture.runOnBroker(0, () -> leader.connection.setReadEnabled(false));

    for (int frameNumber = 0; frameNumber < 4; frameNumber++) {
      client.sendRequest(2, frameNumber, 1 << 20);
    }

    assertThat(leader.payloads).hasSize(2);
    assertThat(leader.closed).isTrue();
  }

  @Test
  void malformedRequestClosesNoOtherClientsChannel() {
    RecordingHandler faulty = client.openChannel(2, 1);
    RawLink otherClient = fixture.connectClient(0);
    RecordingHandler other = otherClient.openChannel(2, 1);

    client.sendFrame(2, 0, FrameType.SUBSCRIBE, new byte[0]);
    otherClient.sendRequest(2, 0, 10);

    assertThat(faulty.closed).isTrue();
    assertThat(other.payloads).hasSize(1);
  }

  @Test
  void idleChannelSendsAHeartbeatOnlyOnRequest() {
    RecordingHandler leader = client.openChannel(2, 1);

    fixture.runOnBroker(1, () -> leader.connection.send(HEARTBEAT, new byte[0]));
    fixture.runForMillis(20_000);
    assertThat(client.payloads).hasSize(1);
    client.sendFrame(2, 0, HEARTBEAT, new byte[0]);

    assertThat(client.listReceivedTypes(2)).containsExactly(CREDIT, HEARTBEAT);
  }

  @Test
  void leaderReceivesTheTokenAndClusterIdOfTheLink() {
    RawLink link = fixture.connectClient(0, Hello.newBuilder().setToken("own").setClusterId(7));
    Hello.Builder hello = Hello.newBuilder().setClientId(5).setConnectionNumber(6);

    RecordingHandler leader =
        link.openChannel(
            2,
            ForwardingFixture.formatAddress(1),
            hello.setKind(ConnectionKind.PEER_REPLICATION).setToken("other").build());

    assertThat(leader.hello)
        .isEqualTo(
            hello
                .setKind(ConnectionKind.CLIENT_PRODUCE)
                .setToken("own")
                .setClusterId(7)
                .setMinVersion(WireVersion.MIN_CLIENT)
                .setMaxVersion(WireVersion.CURRENT)
                .build());
  }

  @Test
  void leaderClosesAndRefusesOnlyTheChannelsOfARevokedToken() {
    String keptLines = Tokens.VERSION_1_HEADER + "\n" + formatTokenLine("kept");
    fixture.accessControl =
        new AccessControl(
            TokenTable.parse(keptLines + formatTokenLine("revoked")),
            fixture.services.get(1).getLoop(),
            (_, _) -> {});
    RecordingHandler kept =
        fixture.connectClient(0, Hello.newBuilder().setToken("kept")).openChannel(2, 1);
    RawLink revoked = fixture.connectClient(0, Hello.newBuilder().setToken("revoked"));
    revoked.openChannel(2, 1);

    fixture.runOnBroker(1, () -> fixture.accessControl.replaceTokens(TokenTable.parse(keptLines)));

    assertThat(revoked.listReceivedTypes(2)).containsExactly(CREDIT, CHANNEL_CLOSE);
    assertThat(revoked.openChannel(4, 1)).isNull();
    assertThat(kept.closed).isFalse();
  }

  @Test
  void forwarderDialsNoAddressThatIsNotRegistered() {
    fixture.startBroker(9);

    assertThat(client.openChannel(2, 9)).isNull();

    assertThat(client.listReceivedTypes(2)).containsExactly(CHANNEL_CLOSE);
    assertThat(fixture.network.listConnections())
        .noneMatch(connection -> connection.involvesHost("broker9"));
  }

  @Test
  void linkHasAtMostTwoChannelsPerBroker() {
    for (int index = 1; index <= 10; index++) {
      client.openChannel(2L * index, 1);
    }

    assertThat(fixture.leaderEnds).hasSize(2 * ForwardingFixture.BROKER_COUNT);
    assertThat(client.listReceivedTypes(20)).containsExactly(CHANNEL_CLOSE);
  }

  @Test
  void twoBrokersForwardToEachOtherOverOneConnection() {
    RawLink otherClient = fixture.connectClient(1);
    client.openChannel(2, 1);
    otherClient.openChannel(2, 0);

    client.sendRequest(2, 0, 10);
    otherClient.sendRequest(2, 0, 20);

    assertThat(fixture.leaderEnds)
        .map(end -> end.payloads.getFirst().length)
        .containsExactly(10, 20);
    assertThat(fixture.network.listConnections())
        .filteredOn(connection -> !connection.involvesHost("client"))
        .hasSize(1);
  }

  private static String formatTokenLine(String token) {
    return TokenTable.formatLine(token, new Grant(token, Map.of(), false)) + "\n";
  }
}
