package io.rangelog.broker;

import static io.rangelog.protocol.ProduceOutcome.APPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.simulated.FrameInterceptor;
import io.rangelog.simulated.SimulatedProcess;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many clients or streams at once must not make a broker buffer without a bound. */
class MemoryLimitTest extends DataPlaneFixture {
  private static final int VALUE_BYTES = 200_000;

  private int requestCount;

  @Test
  void requestsOfManyConnectionsAreRejectedAboveTheQueueLimit() {
    a.config = createConfig(/* maxBufferedBytes= */ 4 << 20);
    a.restart();
    openStream(ALL, a, b, c);
    List.of(a, b, c).forEach(node -> node.disk.setWriteBytesPerSecond(10_000_000));
    List<TestClient> producers =
        IntStream.range(0, 90).mapToObj(_ -> TestClient.createProducer(this, a)).toList();
    runForMillis(100);

    for (int index = 0; index < producers.size(); index++) {
      producers.get(index).send(LOWER_KEY, index, VALUE_BYTES);
    }
    waitUntil(
        () ->
            producers.stream()
                .allMatch(
                    client -> client.outcomesBySerial.size() + client.rejections.size() == 1));

    List<TestClient> rejected =
        producers.stream().filter(client -> !client.rejections.isEmpty()).toList();
    assertThat(rejected).hasSizeBetween(30, 70);
    TestClient retrying = rejected.getFirst();
    retrying.attempt = 1;
    assertThat(retrying.sendAndWait(LOWER_KEY, producers.indexOf(retrying))).isEqualTo(APPENDED);
  }

  @Test
  void repairOfManyStreamsKeepsFewRequestsInFlight() {
    List<TestStream> streams = new ArrayList<>();
    List<Runnable> closures = new ArrayList<>();
    TestClient producer = TestClient.createProducer(this, a);
    for (int index = 0; index < 60; index++) {
      long hash = Hashes.hashKey(("key-" + index).getBytes(StandardCharsets.UTF_8));
      HashInterval interval = new HashInterval(hash, hash + 1);
      TestStream stream = new TestStream(a, b, c);
      var open = createOperation(interval);
      open.getOpenBuilder().addRangeFirsts(hash);
      stream.complete(open.build());
      assertThat(producer.sendAndWait("key-" + index, index)).isEqualTo(APPENDED);
      long endPosition = stream.fence(a);
      streams.add(stream);
      closures.add(
          () -> stream.close(List.of(a, b, d), endPosition, createRun(interval, 0, endPosition)));
    }
    network.setInterceptor(
        frame -> {
          boolean isToRepair = frame.getDestinationHost().equals(d.host);
          if (frame.type() == FrameType.TRANSFER_RESPONSE && isToRepair) {
            return FrameInterceptor.Action.HOLD;
          }
          requestCount += frame.type() == FrameType.TRANSFER_REQUEST ? 1 : 0;
          return FrameInterceptor.Action.DELIVER;
        });

    closures.forEach(Runnable::run);
    runForMillis(1500);

    assertThat(requestCount).isBetween(8, 3 * 8);
    releaseFrames();
    waitUntil(
        () ->
            streams.stream()
                .noneMatch(
                    stream -> stream.getStatuses(d, ReplicaStatus.State.COMPLETE).isEmpty()));
  }

  @Test
  void sourceReadsNoBlocksForAPeerThatDoesNotRead() {
    TestStream stream = openStream(ALL, a, b, c);
    TestClient producer = TestClient.createProducer(this, a);
    long startPosition = getOpenMarkerPosition(stream);
    producer.waitForOutcome(producer.send(LOWER_KEY, 0, VALUE_BYTES));
    long endPosition = stream.fence(a);
    List<Integer> responseSizes = new ArrayList<>();
    Connection peer = connectPeer(responseSizes);
    peer.setReadEnabled(false);

    for (int index = 0; index < 200; index++) {
      TransferRequest.Builder request = TransferRequest.newBuilder().setRequestId(index + 1);
      request
          .getFetchBlocksBuilder()
          .setStreamId(stream.streamId)
          .setAfterPosition(startPosition)
          .setThroughPosition(endPosition);
      peer.send(FrameType.TRANSFER_REQUEST, request.build());
    }
    runForMillis(1000);
    // The requests that still wait then find no stream.
    stream.delete(a);
    runForMillis(100);
    peer.setReadEnabled(true);

    waitUntil(() -> responseSizes.size() == 200);
    assertThat(responseSizes.stream().filter(size -> size > VALUE_BYTES)).hasSizeBetween(1, 50);
  }

  private long getOpenMarkerPosition(TestStream stream) {
    return stream.replicas.getFirst().leaderStatuses.stream()
        .flatMap(status -> status.getCompletionsList().stream())
        .findFirst()
        .orElseThrow()
        .getPosition();
  }

  private Connection connectPeer(List<Integer> responseSizes) {
    SimulatedProcess process = scheduler.createProcess("peer");
    return network
        .attach(process)
        .connect(
            process.createLoop("peer"),
            a.getEndpoint().getAddress(),
            Hello.newBuilder().setKind(ConnectionKind.PEER_TRANSFER).build(),
            new ConnectionHandler() {
              @Override
              public void onFrame(FrameType type, byte[] payload) {
                responseSizes.add(payload.length);
              }

              @Override
              public void onClose(Failure failure) {
                throw new AssertionError(failure.getMessage());
              }
            });
  }
}
