package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.LOWER_HALF;
import static io.rangelog.client.ClientSimulation.LOWER_KEY;
import static io.rangelog.client.ClientSimulation.TOPIC;
import static io.rangelog.client.ClientSimulation.UPPER_HALF;
import static io.rangelog.client.ClientSimulation.UPPER_KEY;
import static io.rangelog.client.ClientSimulation.toBytes;
import static io.rangelog.client.ClientSimulation.toText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.Credit;
import io.rangelog.runtime.SharedConnection;
import io.rangelog.simulated.ConnectionInfo;
import io.rangelog.simulated.Frame;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ConsumerTest {
  private ClientSimulation simulation = new ClientSimulation();

  @Test
  void returnsKeyValueHeadersAndAppendTime() {
    byte[] value = toBytes("value");
    List<Header> headers = List.of(new Header("ü", toBytes("1")), new Header("ü", new byte[0]));
    CompletableFuture<SendResult> result =
        simulation.createProducer().send(toBytes("key"), value, headers);
    Arrays.fill(value, (byte) 0);
    simulation.awaitResult(result);
    Consumer consumer = simulation.createConsumer(StartPosition.earliest());
    simulation.runForMillis(100);
    ConsumerRecord record = consumer.pollNow().iterator().next();
    assertThat(toText(record.getKey())).isEqualTo("key");
    assertThat(toText(record.getValue())).isEqualTo("value");
    assertThat(record.getValueBuffer()).isEqualTo(ByteBuffer.wrap(toBytes("value")));
    assertThat(record.getHeaders()).isEqualTo(headers);
    assertThat(record.getAppendTime())
        .isEqualTo(Instant.ofEpochSecond(0, simulation.topic.log.get(0).getPosition()));
  }

  @Test
  void resumesExactlyAfterEveryRecordOfEarlierBatch() {
    appendRecords(30);
    simulation.topic.moveInterval(LOWER_HALF.getUpperHalf(), 2);
    appendRecords(30);
    Consumer consumer = simulation.createConsumer(StartPosition.earliest());
    simulation.runForMillis(200);
    List<RecordBatch> batches =
        List.of(consumer.pollNow(7), consumer.pollNow(1), consumer.pollNow());
    consumer.close();
    List<String> remaining = new ArrayList<>(simulation.topic.listValues());
    for (RecordBatch batch : batches) {
      for (ConsumerRecord record : batch) {
        assertThat(remaining.remove(toText(record.getValue()))).isTrue();
        assertThat(readAfter(batch.getCursorAfter(record)))
            .containsExactlyInAnyOrderElementsOf(remaining);
      }
      assertThat(readAfter(batch.getCursor())).containsExactlyInAnyOrderElementsOf(remaining);
    }
    assertThat(remaining).isEmpty();
    assertThatThrownBy(() -> batches.get(0).getCursorAfter(batches.get(1).iterator().next()))
        .hasMessageContaining("not from this batch");
  }

  @Test
  void filterReachesTheBrokerAndLeavesTheCursorValidWithoutIt() {
    Producer producer = simulation.createProducer();
    for (String value : List.of("early", "late", "lost")) {
      List<Header> headers = List.of(new Header("type", toBytes(value)));
      simulation.awaitResult(producer.send(toBytes("key"), toBytes(value), headers));
    }
    Consumer consumer =
        simulation.createConsumer(
            StartPosition.earliest(),
            ConsumerOptions.createDefault().withFilter(HeaderFilter.parse("type=late")));
    simulation.runForMillis(200);

    RecordBatch batch = consumer.pollNow();

    assertThat(batch).extracting(record -> toText(record.getValue())).containsExactly("late");
    assertThat(readAfter(batch.getCursorAfter(batch.iterator().next()))).containsExactly("lost");
    assertThat(readAfter(batch.getCursor())).isEmpty();
  }

  @Test
  void cursorExcludesPrefetchedRecords() {
    appendRecords(20);
    Consumer consumer = simulation.createConsumer(StartPosition.earliest());
    simulation.runForMillis(200);
    assertThat(readAfter(consumer.getCursor())).hasSize(20);
  }

  @Test
  void emptyDeliveriesAdvanceCursorSoThatItOutlivesRetention() {
    Cursor upperSlice =
        simulation
            .awaitResult(simulation.client.resolveCursorAsync(TOPIC, StartPosition.earliest()))
            .split(2)
            .get(1);
    Consumer consumer = simulation.createConsumer(StartPosition.after(upperSlice));
    for (int i = 0; i < 400; i++) {
      simulation.appendRecord(LOWER_KEY, "other");
      simulation.runForMillis(5);
    }
    simulation.runForMillis(50);
    assertThat(consumer.pollNow().isEmpty()).isTrue();
    simulation.topic.floorPosition = simulation.topic.lastPosition;
    simulation.appendRecord(UPPER_KEY, "own");
    assertThat(readAfter(consumer.getCursor())).containsExactly("own");
  }

  @Test
  void slicesCoverEachRecordOnce() {
    appendRecords(100);
    Cursor start =
        simulation.awaitResult(
            simulation.client.resolveCursorAsync(TOPIC, StartPosition.earliest()));
    List<String> values = new ArrayList<>();
    start.split(7).forEach(slice -> values.addAll(readAfter(slice)));
    assertThat(values).containsExactlyInAnyOrderElementsOf(simulation.topic.listValues());
  }

  @Test
  void startsAtTimeInclusively() {
    appendRecords(10);
    Instant time = Instant.ofEpochSecond(0, simulation.topic.log.get(8).getPosition());
    assertThat(simulation.readToEnd(StartPosition.at(time))).containsExactlyInAnyOrder("v8", "v9");
    assertThat(simulation.readToEnd(StartPosition.at(Instant.MIN))).hasSize(10);
    assertThat(simulation.readToEnd(StartPosition.at(Instant.MAX))).isEmpty();
  }

  @Test
  void latestWaitsForBarrierOfEveryInterval() {
    appendRecords(10);
    simulation.topic.stalledIntervals.put(UPPER_HALF, true);
    CompletableFuture<Consumer> creation =
        simulation.client.createConsumerAsync(
            TOPIC, StartPosition.latest(), ConsumerOptions.createDefault());
    simulation.runForMillis(2000);
    assertThat(creation).isNotDone();
    simulation.topic.moveInterval(UPPER_HALF, 2);
    simulation.topic.stalledIntervals.put(UPPER_HALF, null);
    Consumer consumer = simulation.awaitResult(creation);
    simulation.appendRecord(LOWER_KEY, "a");
    simulation.appendRecord(UPPER_KEY, "b");
    assertThat(simulation.pollValues(consumer, 2)).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void latestTimesOutWhileKeysAreUnavailable() {
    simulation.topic.stalledIntervals.put(UPPER_HALF, true);
    assertThat(
            simulation
                .awaitFailure(simulation.client.resolveCursorAsync(TOPIC, StartPosition.latest()))
                .getCode())
        .isEqualTo(ErrorCode.TIMEOUT);
  }

  @Test
  void readToEndOmitsLaterRecordsFromBatchesAndCursor() {
    appendRecords(10);
    Consumer consumer =
        simulation.createConsumer(
            StartPosition.earliest(), ConsumerOptions.createDefault().withStopAtEnd(true));
    appendRecords(10);
    simulation.runForMillis(200);
    assertThat(consumer.isAtEnd()).isFalse();
    List<String> values = simulation.topic.listValues();
    assertThat(consumer.pollNow())
        .extracting(record -> toText(record.getValue()))
        .containsExactlyInAnyOrderElementsOf(values.subList(0, 10));
    assertThat(consumer.isAtEnd()).isTrue();
    assertThat(readAfter(consumer.getCursor()))
        .containsExactlyInAnyOrderElementsOf(values.subList(10, 20));
  }

  @Test
  void boundsPrefetchAndReportsExpiryAfterFetchedRecords() {
    appendRecords(5000);
    Consumer consumer =
        simulation.createConsumer(
            StartPosition.earliest(), ConsumerOptions.createDefault().withPrefetchBytes(8000));
    for (int i = 0; i < 10; i++) {
      simulation.runForMillis(4000);
      simulation.network.resetConnections(connection -> true);
    }
    assertThat(
            simulation.listFrames(FrameType.DELIVERY).stream()
                .mapToInt(frame -> frame.payload().length)
                .sum())
        .isBetween(2000, 8000);
    simulation.topic.floorPosition = simulation.topic.lastPosition;
    simulation.runForMillis(1000);
    assertThat(consumer.pollNow().getRecordCount()).isBetween(1, 1000);
    assertPollFailure(consumer, ErrorCode.CURSOR_EXPIRED);
    assertPollFailure(consumer, ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void onlyConnectionGetsAllCreditAfterItsFirstGrant() {
    appendRecords(500);
    Cursor lowerSlice =
        simulation
            .awaitResult(simulation.client.resolveCursorAsync(TOPIC, StartPosition.earliest()))
            .split(2)
            .get(0);
    Consumer consumer =
        simulation.createConsumer(
            StartPosition.after(lowerSlice),
            ConsumerOptions.createDefault().withPrefetchBytes(6000));
    simulation.pollValues(consumer, 200);

    List<Long> grants =
        simulation.listFrames(FrameType.CREDIT).stream()
            .map(frame -> Messages.parse(Credit.parser(), frame.payload()).getSizeBytes())
            .toList();
    assertThat(grants.get(0)).isEqualTo(1000);
    assertThat(grants.subList(1, grants.size())).isNotEmpty().allMatch(grant -> grant >= 1500);
  }

  @Test
  void earliestConsumerExpiresBeforeItsFirstRecord() {
    appendRecords(10);
    Consumer consumer = simulation.createConsumer(StartPosition.earliest());
    Cursor startCursor = consumer.getCursor();
    simulation.topic.floorPosition = simulation.topic.log.get(7).getPosition();
    simulation.runForMillis(1000);
    assertPollFailure(consumer, ErrorCode.CURSOR_EXPIRED);
    assertThat(consumer.getCursor()).isEqualTo(startCursor);
    assertThat(simulation.pollValues(simulation.createConsumer(StartPosition.earliest()), 2))
        .containsExactlyInAnyOrder("v8", "v9");
  }

  @Test
  void distinguishesDamagedForeignAndDeletedTopicCursors() {
    Consumer consumer = simulation.createConsumer(StartPosition.latest());
    Cursor cursor = consumer.getCursor();
    String text = cursor.encode();
    assertThat(text).matches("[A-Za-z0-9_-]+");
    assertThat(Cursor.parse(text + "\n")).isEqualTo(cursor);
    for (int i = 0; i < text.length(); i++) {
      String damaged = text.substring(0, i) + (char) (text.charAt(i) + 1) + text.substring(i + 1);
      assertThatThrownBy(() -> Cursor.parse(damaged)).hasMessageStartingWith("CURSOR_DAMAGED");
    }
    assertThatThrownBy(() -> Cursor.parse("")).hasMessageStartingWith("CURSOR_DAMAGED");
    simulation.cluster.createTopic("other");
    simulation.cluster.createTopic(TOPIC);
    RangelogClient client = simulation.client;
    assertThat(
            simulation
                .awaitFailure(client.resolveCursorAsync("other", StartPosition.after(cursor)))
                .getCode())
        .isEqualTo(ErrorCode.CURSOR_WRONG_TOPIC);
    assertThat(
            simulation
                .awaitFailure(client.resolveCursorAsync(TOPIC, StartPosition.after(cursor)))
                .getCode())
        .isEqualTo(ErrorCode.CURSOR_TOPIC_DELETED);
    Cursor other =
        simulation.awaitResult(client.resolveCursorAsync("other", StartPosition.earliest()));
    assertThatThrownBy(() -> cursor.merge(other)).hasMessageStartingWith("CURSOR_WRONG_TOPIC");
    simulation.runForMillis(500);
    assertPollFailure(consumer, ErrorCode.TOPIC_NOT_FOUND);
  }

  @Test
  void readsFromOwnRackAndLeavesItWhenSilent() {
    simulation = new ClientSimulation(1, builder -> builder.setRack("rack-2"));
    appendRecords(10);
    Consumer consumer = simulation.createConsumer(StartPosition.earliest());
    simulation.pollValues(consumer, 10);
    assertThat(simulation.listFrames(FrameType.SUBSCRIBE))
        .extracting(Frame::getDestinationHost)
        .containsOnly("b2");
    simulation.brokers[2].pause();
    appendRecords(10);
    simulation.runForMillis(1000);
    assertThat(consumer.pollNow().getRecordCount()).isEqualTo(10);
  }

  @Test
  void spreadsConsumersOverReplicasWithOneSessionEach() {
    for (int i = 0; i < 60; i++) {
      var unused = simulation.createConsumer(StartPosition.earliest());
    }
    simulation.runForMillis(100);
    Map<ConnectionInfo, Long> sessionCounts = new HashMap<>();
    simulation
        .listFrames(FrameType.SUBSCRIBE)
        .forEach(frame -> sessionCounts.put(frame.connection(), 1L));
    for (Frame frame : simulation.listFrames(FrameType.SESSION_SELECT)) {
      sessionCounts.merge(
          frame.connection(), SharedConnection.readSessionId(frame.payload()) + 1, Math::max);
    }
    Map<String, Long> countsByHost = new HashMap<>();
    sessionCounts.forEach(
        (connection, count) -> countsByHost.merge(connection.serverHost(), count, Long::sum));
    assertThat(sessionCounts).hasSizeLessThanOrEqualTo(6);
    assertThat(countsByHost.values()).hasSize(3).allMatch(count -> count >= 10);
    assertThat(countsByHost.values().stream().mapToLong(count -> count).sum()).isEqualTo(60);
  }

  @Test
  void followsSuccessorsAndReturningReplicasWithoutMetadata() {
    Consumer consumer = simulation.createConsumer(StartPosition.earliest());
    simulation.runForMillis(100);
    simulation.cluster.metadataAvailable = false;
    simulation.topic.moveInterval(HashInterval.ALL, 2);
    appendRecords(10);
    simulation.pollValues(consumer, 10);
    simulation.network.partition(List.of("client"), List.of("b0", "b1", "b2"));
    simulation.runForMillis(5000);
    simulation.network.heal();
    appendRecords(10);
    assertThat(simulation.pollValues(consumer, 10)).hasSize(10);
  }

  @Test
  void backsOffWhileNoReplicaServes() {
    simulation.cluster.fencedBrokerIndexes.addAll(List.of(0, 1, 2));
    var unused = simulation.createConsumer(StartPosition.earliest());
    simulation.runForMillis(5000);
    assertThat(simulation.cluster.controlRequests.size()).isBetween(20, 80);
  }

  @Test
  void runsReadinessCallbackOncePerRegistration() {
    Consumer consumer = simulation.createConsumer(StartPosition.earliest());
    AtomicInteger callCount = new AtomicInteger();
    consumer.notifyWhenReady(callCount::incrementAndGet);
    simulation.runForMillis(100);
    assertThat(callCount).hasValue(0);
    appendRecords(200);
    simulation.runForMillis(100);
    assertThat(callCount).hasValue(1);
    assertThat(consumer.pollNow(199).getRecordCount()).isEqualTo(199);
    consumer.notifyWhenReady(callCount::incrementAndGet);
    assertThat(callCount).hasValue(1);
    simulation.runForMillis(1);
    assertThat(callCount).hasValue(2);
    consumer.close();
    assertPollFailure(consumer, ErrorCode.CLOSED);
  }

  private void appendRecords(int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      int number = simulation.topic.log.size();
      simulation.appendRecord("key-" + number % 17, "v" + number);
    }
  }

  private List<String> readAfter(Cursor cursor) {
    return simulation.readToEnd(StartPosition.after(Cursor.parse(cursor.encode())));
  }

  private static void assertPollFailure(Consumer consumer, ErrorCode code) {
    assertThat(catchThrowableOfType(RangelogException.class, consumer::pollNow).getCode())
        .isEqualTo(code);
  }

  @Test
  void malformedHeadersThrowAClientException() {
    ClientSimulation cluster = new ClientSimulation();
    WireWriter writer = new WireWriter();
    RecordView.write(writer, new byte[1], new byte[1], new byte[] {1, 100});
    cluster.topic.appendRecord(new ProducerId(0, 0), 0, writer.toByteArray());
    Consumer consumer = cluster.createConsumer(StartPosition.earliest());
    cluster.runForMillis(100);

    ConsumerRecord record = consumer.pollNow().iterator().next();

    assertThatThrownBy(record::getHeaders)
        .isInstanceOf(RangelogException.class)
        .hasMessageStartingWith("MALFORMED_HEADERS");
  }
}
