package io.rangelog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.simulated.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Consumers of a replica whose disk does not answer reads. */
class HungReadTest extends DataPlaneFixture {
  /** Exceeds the reads that one delivery loop runs at a time. */
  private static final int CONSUMER_COUNT = 40;

  private TestStream stream;
  private long endPosition;
  private int peerCount;

  @Test
  void runningAndWaitingReadsRedirectTheirConsumersOnce() {
    createStreamOnDisk();

    b.disk.setHung(true);
    List<TestClient> consumers =
        Stream.generate(() -> TestClient.createConsumer(this, b, stream, ALL, 0))
            .limit(CONSUMER_COUNT)
            .toList();
    runForMillis(1000);
    assertThat(consumers).allSatisfy(consumer -> assertThat(consumer.redirects).hasSize(1));

    b.disk.setHung(false);
    TestClient laterConsumer = TestClient.createConsumer(this, b, stream, ALL, 0);
    waitUntil(() -> laterConsumer.position == endPosition);
    assertThat(laterConsumer.values).containsExactly(0L);
    assertThat(consumers).allSatisfy(consumer -> assertThat(consumer.values).isEmpty());
    assertThat(consumers).allSatisfy(consumer -> assertThat(consumer.redirects).hasSize(1));
  }

  @Test
  void readThatIsAsSlowAsTheLastOneIsDelivered() {
    createStreamOnDisk();
    assertThat(readSlowly(12_000).values).isEmpty();
    assertThat(readSlowly(12_000).values).containsExactly(0L);
  }

  @Test
  void readOfAStreamWithAnOverdueReadIsRedirectedWithoutWaiting() {
    createStreamOnDisk();
    b.disk.setHung(true);
    TestClient firstConsumer = TestClient.createConsumer(this, b, stream, ALL, 0);
    waitUntil(() -> !firstConsumer.redirects.isEmpty());

    TestClient laterConsumer = TestClient.createConsumer(this, b, stream, ALL, 0);
    runForMillis(200);

    assertThat(laterConsumer.redirects).hasSize(1);
  }

  @Test
  void hangAfterALongHangRedirectsItsConsumerInBoundedTime() {
    createStreamOnDisk();
    readSlowly(600_000);

    b.disk.setHung(true);
    TestClient consumer = TestClient.createConsumer(this, b, stream, ALL, 0);
    runForMillis(21_000);

    assertThat(consumer.redirects).hasSize(1);
  }

  @Test
  void readsThatStayVerySlowAreDeliveredAfterSomeAttempts() {
    createStreamOnDisk();
    for (int attemptCount = 0; attemptCount < 3; attemptCount++) {
      assertThat(readSlowly(60_000).values).isEmpty();
    }
    assertThat(readSlowly(60_000).values).containsExactly(0L);
  }

  @Test
  void hungReadsDelayNoTransferThatNeedsNoDisk() {
    createStreamOnDisk();
    TestStream cachedStream = openStream(ALL, b, a, c);
    TestClient.createProducer(this, b).sendAndWait(LOWER_KEY, 1);
    b.disk.setHung(true);
    List<Long> answeredIds = new ArrayList<>();
    Connection connection = null;
    for (int index = 0; index < CONSUMER_COUNT; index++) {
      connection = connectPeer(answeredIds);
      for (int requestCount = 0; requestCount < 5; requestCount++) {
        connection.send(FrameType.TRANSFER_REQUEST, createFetch(stream).setRequestId(1).build());
      }
    }
    runForMillis(100);

    connection.send(FrameType.TRANSFER_REQUEST, createFetch(cachedStream).setRequestId(2).build());
    connection.send(
        FrameType.TRANSFER_REQUEST,
        TransferRequest.newBuilder()
            .setRequestId(3)
            .setFetchProducerState(TransferRequest.FetchProducerState.getDefaultInstance())
            .build());
    runForMillis(100);
    assertThat(answeredIds).containsExactly(2L, 3L);

    b.disk.setHung(false);
    waitUntil(() -> answeredIds.size() == 5 * CONSUMER_COUNT + 2);
  }

  private static TransferRequest.Builder createFetch(TestStream source) {
    return TransferRequest.newBuilder()
        .setFetchBlocks(
            TransferRequest.FetchBlocks.newBuilder()
                .setStreamId(source.streamId)
                .setThroughPosition(Long.MAX_VALUE));
  }

  private Connection connectPeer(List<Long> answeredIds) {
    SimulatedProcess process = scheduler.createProcess("peer" + peerCount++);
    return network
        .attach(process)
        .connect(
            process.createLoop("peer"),
            b.getEndpoint().getAddress(),
            Hello.newBuilder().setKind(ConnectionKind.PEER_TRANSFER).build(),
            new ConnectionHandler() {
              @Override
              public void onFrame(FrameType type, byte[] payload) {
                answeredIds.add(Messages.parse(TransferResponse.parser(), payload).getRequestId());
              }

              @Override
              public void onClose(Failure failure) {
                throw new AssertionError(failure.getMessage());
              }
            });
  }

  private TestClient readSlowly(long durationMillis) {
    b.disk.setHung(true);
    TestClient consumer = TestClient.createConsumer(this, b, stream, ALL, 0);
    runForMillis(durationMillis);
    b.disk.setHung(false);
    runForMillis(200);
    return consumer;
  }

  private void createStreamOnDisk() {
    stream = openStream(ALL, a, b, c);
    TestClient.createProducer(this, a).sendAndWait(LOWER_KEY, 0);
    endPosition = stream.fence(a);
    stream.close(stream.replicas, endPosition, createRun(ALL, 0, endPosition));
    // After a checkpoint, a restart empties the tail cache.
    runForMillis(35_000);
    b.restart();
    runForMillis(1000);
  }
}
