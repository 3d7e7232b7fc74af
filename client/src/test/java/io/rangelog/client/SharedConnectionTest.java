package io.rangelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.runtime.SharedConnection;
import io.rangelog.simulated.ConnectionInfo;
import io.rangelog.simulated.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedConnectionTest {
  private final ClientSimulation simulation = new ClientSimulation();

  @Test
  void servesRemainingAndLaterConsumersOnTheSameConnections() {
    List<Consumer> consumers = createConsumers(12);
    List<ConnectionInfo> connections = listConsumeConnections();
    assertThat(connections).hasSize(3);

    consumers.addAll(createConsumers(4));
    appendRecords(20);
    consumers.remove(0).close();
    appendRecords(20);

    assertAllRecordsArrive(consumers);
    assertThat(listConsumeConnections()).isEqualTo(connections);
    consumers.forEach(Consumer::close);
    simulation.runForMillis(100);
    assertThat(listConsumeConnections()).isEmpty();
  }

  @Test
  void consumersThatDoNotPollBlockNoOther() {
    for (int i = 0; i < 9; i++) {
      var unused =
          simulation.createConsumer(
              StartPosition.earliest(), ConsumerOptions.createDefault().withPrefetchBytes(4096));
    }
    List<Consumer> consumers = createConsumers(3);

    appendRecords(5000);

    assertAllRecordsArrive(consumers);
  }

  @Test
  void movesEveryConsumerAwayFromSilentBrokers() {
    List<Consumer> consumers = createConsumers(12);

    simulation.brokers[0].pause();
    appendRecords(20);
    simulation.runForMillis(1200);

    consumers.forEach(consumer -> assertThat(consumer.pollNow().getRecordCount()).isEqualTo(20));
  }

  @Test
  void brokerLimitsSessionsAndRefusesSkippedIds() {
    simulation.expectsMalformedFrames = true;
    int limit = SharedConnection.MAX_SESSION_COUNT;

    assertThat(selectSessions("at-limit", LongStream.range(1, limit))).isEmpty();
    assertThat(selectSessions("above-limit", LongStream.rangeClosed(1, limit))).hasSize(1);
    assertThat(selectSessions("skipping", LongStream.of(2))).hasSize(1);
    assertThat(selectSessions("negative", LongStream.of(-1))).hasSize(1);
  }

  /** Returns the failure of the connection, if any. */
  private List<Failure> selectSessions(String host, LongStream sessionIds) {
    List<Failure> failures = new ArrayList<>();
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(FrameType type, byte[] payload) {}

          @Override
          public void onClose(Failure failure) {
            failures.add(failure);
          }
        };
    SimulatedProcess process = simulation.scheduler.createProcess(host);
    EventLoop loop = process.createLoop("io");
    Network network = simulation.network.attach(process);
    Hello hello = Hello.newBuilder().setKind(ConnectionKind.CLIENT_CONSUME).build();
    loop.execute(
        () -> {
          Connection connection = network.connect(loop, "b0:7400", hello, handler);
          sessionIds.forEach(
              id ->
                  connection.send(
                      FrameType.SESSION_SELECT, ByteBuffer.allocate(8).putLong(id).array()));
        });
    simulation.runForMillis(100);
    return failures;
  }

  private List<Consumer> createConsumers(int count) {
    List<Consumer> consumers =
        Stream.generate(() -> simulation.createConsumer(StartPosition.earliest()))
            .limit(count)
            .toList();
    simulation.runForMillis(100);
    return new ArrayList<>(consumers);
  }

  private void appendRecords(int count) {
    for (int i = 0; i < count; i++) {
      simulation.appendRecord("key-" + i % 17, "v" + simulation.topic.log.size());
    }
  }

  private void assertAllRecordsArrive(List<Consumer> consumers) {
    List<String> expected = simulation.topic.listValues().stream().sorted().toList();
    for (Consumer consumer : consumers) {
      assertThat(simulation.pollValues(consumer, expected.size()).stream().sorted().toList())
          .isEqualTo(expected);
    }
  }

  private List<ConnectionInfo> listConsumeConnections() {
    return simulation.network.listConnections().stream()
        .filter(connection -> connection.hello().getKind() == ConnectionKind.CLIENT_CONSUME)
        .toList();
  }
}
