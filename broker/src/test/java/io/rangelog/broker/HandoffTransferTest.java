package io.rangelog.broker;

import static io.rangelog.protocol.ProduceOutcome.APPENDED;
import static io.rangelog.protocol.ProduceOutcome.DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.simulated.FrameInterceptor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a handoff copies, and when. In this fixture a page holds one producer. */
class HandoffTransferTest extends DataPlaneFixture {
  private static final int PRODUCER_COUNT = 20;

  private final TestStream source = openStream(LOWER, a, b, c);
  private final TestClient producer = TestClient.createProducer(this, a);
  private final List<String> pageDestinations = new ArrayList<>();

  @Test
  void openCopiesOnlyTheRowsThatBlocksTouchedSinceThePrepare() {
    sendFromAllProducers(producer, LOWER_KEY, 0, APPENDED);
    TestStream target = new TestStream(d, e);
    target.complete(createPrepare(LOWER, a));
    // The source's broker imports a change of every row.
    TestStream other = openStream(UPPER, f);
    sendFromAllProducers(TestClient.createProducer(this, f), UPPER_KEY, 1, APPENDED);
    source.complete(createOpen(UPPER, other.complete(createEnd(UPPER, source)), f));
    assertThat(send(producer, 3, LOWER_KEY, 2)).isEqualTo(APPENDED);
    runForMillis(100);
    recordPages();

    target.complete(createOpen(LOWER, source.complete(createEnd(LOWER, target)), a, b, c));

    assertThat(pageDestinations).containsExactlyInAnyOrder(d.host, e.host);
    TestClient retrier = TestClient.createProducer(this, d);
    sendFromAllProducers(retrier, LOWER_KEY, 0, DUPLICATE);
    assertThat(send(retrier, 3, LOWER_KEY, 2)).isEqualTo(DUPLICATE);
  }

  @Test
  void openSkipsASilentSourceAndScansOnlyTheBlockRowsOfAnother() {
    TestStream target = new TestStream(d);
    target.complete(createPrepare(LOWER, a, b));
    sendFromAllProducers(producer, LOWER_KEY, 0, APPENDED);
    long endPosition = source.complete(createEnd(LOWER, target));
    Operation open = createOpen(LOWER, endPosition, a, b);
    Operation.Builder waiting = open.toBuilder();
    waiting
        .getOpenBuilder()
        .getPendingEndBuilder()
        .setStreamId(source.streamId)
        .setLeaderAddress(a.getEndpoint().getAddress());
    List<TransferRequest> requestsToFollower = new ArrayList<>();
    holdFrames(
        frame -> {
          boolean isRequest = frame.type() == FrameType.TRANSFER_REQUEST;
          if (isRequest && frame.getDestinationHost().equals(b.host)) {
            requestsToFollower.add(Messages.parse(TransferRequest.parser(), frame.payload()));
          }
          return isRequest && frame.getDestinationHost().equals(a.host);
        });
    target.assign(waiting.build());
    runForMillis(700);

    target.assign(open);
    runForMillis(150);

    assertThat(target.findCompletion(open)).isPresent();
    assertThat(requestsToFollower)
        .isNotEmpty()
        .allMatch(request -> request.getFetchProducerState().getBlocksOnly());
    sendFromAllProducers(TestClient.createProducer(this, d), LOWER_KEY, 0, DUPLICATE);
  }

  @Test
  void prepareCatchesUpWithTheChangesDuringItsScan() {
    sendFromAllProducers(producer, LOWER_KEY, 0, APPENDED);
    TestStream target = new TestStream(d);
    Operation prepare = createPrepare(LOWER, a);
    holdFrames(FrameType.TRANSFER_RESPONSE, d);
    target.assign(prepare);
    runForMillis(20);
    sendFromAllProducers(producer, LOWER_KEY, 1, APPENDED);
    releaseFrames();
    waitUntil(() -> target.findCompletion(prepare).isPresent());
    recordPages();

    target.complete(createOpen(LOWER, source.complete(createEnd(LOWER, target)), a));

    assertThat(pageDestinations).containsExactly(d.host);
    sendFromAllProducers(TestClient.createProducer(this, d), LOWER_KEY, 1, DUPLICATE);
  }

  @Test
  void openScansAllRowsIfTheSourceImportedTheIntervalAfterTheCopy() {
    TestStream target = new TestStream(d, e);
    target.complete(createPrepare(LOWER, a));
    TestStream other = openStream(UPPER, f);
    sendFromAllProducers(TestClient.createProducer(this, f), UPPER_KEY, 0, APPENDED);
    source.complete(createOpen(UPPER, other.complete(createEnd(UPPER, source)), f));

    target.complete(createOpen(UPPER, source.complete(createEnd(UPPER, target)), a));

    sendFromAllProducers(TestClient.createProducer(this, d), UPPER_KEY, 0, DUPLICATE);
  }

  @Test
  void replayAfterARestartClaimsOnlyTheBlocksThatItRead() {
    TestStream target = new TestStream(d, e);
    target.complete(createPrepare(LOWER, c));
    send(producer, 0, LOWER_KEY, 0);
    // The checkpoint stores the first producer, so the replay reads only the second one's block.
    runForMillis(6000);
    send(producer, 1, LOWER_KEY, 0);
    runForMillis(50);
    c.restart();
    long endPosition = source.fence(c);
    source.close(List.of(c), endPosition, createRun(LOWER, 0, endPosition));

    target.complete(createOpen(LOWER, endPosition, c));

    TestClient retrier = TestClient.createProducer(this, d);
    assertThat(send(retrier, 0, LOWER_KEY, 0)).isEqualTo(DUPLICATE);
    assertThat(send(retrier, 1, LOWER_KEY, 0)).isEqualTo(DUPLICATE);
  }

  @Test
  void bothCopiesSurviveAPowerLossAfterTheOpenMarker() {
    sendFromAllProducers(producer, LOWER_KEY, 0, APPENDED);
    TestStream target = new TestStream(d, e);
    target.complete(createPrepare(LOWER, a));
    send(producer, 3, LOWER_KEY, 1);
    long startPosition = source.complete(createEnd(LOWER, target));
    target.complete(createOpen(LOWER, startPosition, a));

    List.of(a, b, c, d, e).forEach(TestDataNode::losePower);
    d.restart();
    long endPosition = target.fence(d);
    target.close(List.of(d), endPosition, createRun(LOWER, startPosition, endPosition));
    new TestStream(d).complete(createOpen(LOWER, endPosition, d));

    TestClient retrier = TestClient.createProducer(this, d);
    sendFromAllProducers(retrier, LOWER_KEY, 0, DUPLICATE);
    assertThat(send(retrier, 3, LOWER_KEY, 1)).isEqualTo(DUPLICATE);
  }

  @Test
  void followerReplacementCopiesOnlyToTheNewFollowerAndDoesNotWaitForIt() {
    sendFromAllProducers(producer, LOWER_KEY, 0, APPENDED);
    runForMillis(200);
    TestStream target = new TestStream(a, b, d);
    holdFrames(
        frame -> {
          boolean isPage = frame.type() == FrameType.TRANSFER_RESPONSE;
          if (isPage) {
            pageDestinations.add(frame.getDestinationHost());
          }
          return isPage;
        });

    target.complete(createPrepare(LOWER, a, b, c));
    target.complete(createOpen(LOWER, source.complete(createEnd(LOWER, target)), a, b, c));
    runForMillis(500);

    assertThat(pageDestinations).containsOnly(d.host);
    sendFromAllProducers(producer, LOWER_KEY, 0, DUPLICATE);
  }

  private Operation createPrepare(HashInterval interval, TestDataNode... sources) {
    Operation.Builder operation = createOperation(interval);
    for (TestDataNode node : sources) {
      operation.getPrepareBuilder().addSources(node.getEndpoint());
    }
    return operation.build();
  }

  private void recordPages() {
    network.setInterceptor(
        frame -> {
          if (frame.type() == FrameType.TRANSFER_RESPONSE) {
            pageDestinations.add(frame.getDestinationHost());
          }
          return FrameInterceptor.Action.DELIVER;
        });
  }

  private static void sendFromAllProducers(
      TestClient client, String key, long sequence, ProduceOutcome expectedOutcome) {
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      assertThat(send(client, index, key, sequence)).isEqualTo(expectedOutcome);
    }
  }

  private static ProduceOutcome send(
      TestClient client, int producerIndex, String key, long sequence) {
    client.producerName = "producer-" + producerIndex;
    return client.sendAndWait(key, sequence);
  }
}
