package io.rangelog.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

  private final Scheduler scheduler = new Scheduler(7);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final SimulatedProcess clientProcess = scheduler.createProcess("client");
  private final Network clientNetwork = network.attach(clientProcess);
  private final Recorder server = new Recorder();
  private final SimulatedProcess serverProcess = startServer(server);
  private final Recorder client = connectClient("server:1");

  private static final class Recorder implements ConnectionHandler {
    final List<Integer> values = new ArrayList<>();
    final List<StatusCode> failures = new ArrayList<>();
    Connection connection;
    boolean open;

    void sendValues(int first, int end) {
      for (int value = first; value < end; value++) {
        connection.send(FrameType.PRODUCE, new byte[] {(byte) value});
      }
    }

    @Override
    public void onOpen() {
      open = true;
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      if (payload.length == 0) {
        throw new MalformedDataException("empty payload");
      }
      values.add((int) payload[0]);
    }

    @Override
    public void onClose(Failure failure) {
      failures.add(failure.getCode());
    }
  }

  private SimulatedProcess startServer(Recorder recorder) {
    SimulatedProcess process = scheduler.createProcess("server");
    Network.Accept accept =
        new Network.Accept(
            process.createLoop("main"),
            connection -> {
              recorder.connection = connection;
              return recorder;
            });
    network.attach(process).listen("server:1", hello -> accept);
    return process;
  }

  private Recorder connectClient(String address) {
    Recorder recorder = new Recorder();
    recorder.connection =
        clientNetwork.connect(
            clientProcess.createLoop("main"), address, Hello.getDefaultInstance(), recorder);
    return recorder;
  }

  @Test
  void deliversFramesInOrderIncludingThoseSentBeforeTheHandshake() {
    for (int value = 0; value < 100; value++) {
      client.sendValues(value, value + 1);
      scheduler.runFor(30_000);
    }
    scheduler.runFor(SECOND);
    assertThat(client.open).isTrue();
    assertThat(server.values).isEqualTo(IntStream.range(0, 100).boxed().toList());
  }

  @Test
  void crashDeliversAPrefixThenResetsAndRefuses() {
    scheduler.runFor(SECOND);
    server.sendValues(0, 100);
    serverProcess.crash();
    Recorder refused = connectClient("server:1");
    scheduler.runFor(SECOND);
    assertThat(client.values).isEqualTo(IntStream.range(0, client.values.size()).boxed().toList());
    assertThat(client.failures).containsExactly(StatusCode.UNAVAILABLE);
    assertThat(refused.failures).containsExactly(StatusCode.UNAVAILABLE);
    assertThat(server.failures).isEmpty();
  }

  @Test
  void powerLossIsSilentUntilTheHostRestarts() {
    scheduler.runFor(SECOND);
    serverProcess.losePower();
    client.sendValues(0, 1);
    scheduler.runFor(60 * SECOND);
    assertThat(client.failures).isEmpty();
    Recorder restarted = new Recorder();
    startServer(restarted);
    scheduler.runFor(SECOND);
    assertThat(client.failures).containsExactly(StatusCode.UNAVAILABLE);
    assertThat(restarted.values).isEmpty();
  }

  @Test
  void oneWayPartitionDeliversHeldFramesAfterHealing() {
    scheduler.runFor(SECOND);
    network.blockLink("client", "server");
    client.sendValues(0, 2);
    server.sendValues(5, 6);
    scheduler.runFor(SECOND);
    assertThat(server.values).isEmpty();
    assertThat(client.values).containsExactly(5);
    network.heal();
    scheduler.runFor(SECOND);
    assertThat(server.values).containsExactly(0, 1);
  }

  @Test
  void longPartitionBreaksTheConnection() {
    scheduler.runFor(SECOND);
    network.partition(List.of("client"), List.of("server"));
    client.sendValues(0, 2);
    scheduler.runFor(NetworkConfig.createDefault().retransmissionTimeoutNanos() + SECOND);
    assertThat(client.failures).hasSize(1);
    assertThat(server.failures).isEmpty();
    network.heal();
    scheduler.runFor(SECOND);
    assertThat(server.failures).hasSize(1);
    assertThat(server.values).isEmpty();
  }

  @Test
  void disabledReadingQueuesBytesAtTheSender() {
    scheduler.runFor(SECOND);
    server.connection.setReadEnabled(false);
    client.connection.send(FrameType.PRODUCE, new byte[1 << 20]);
    scheduler.runFor(SECOND);
    assertThat(client.connection.getQueuedBytes()).isPositive();
    assertThat(server.values).isEmpty();
    server.connection.setReadEnabled(true);
    scheduler.runFor(SECOND);
    assertThat(client.connection.getQueuedBytes()).isZero();
    assertThat(server.values).hasSize(1);
  }

  @Test
  void malformedFrameClosesOnlyItsConnection() {
    client.connection.send(FrameType.PRODUCE, new byte[0]);
    client.sendValues(0, 1);
    scheduler.runFor(SECOND);
    assertThat(server.values).isEmpty();
    assertThat(server.failures).containsExactly(StatusCode.INVALID_ARGUMENT);
    assertThat(client.failures).containsExactly(StatusCode.UNAVAILABLE);
  }

  @Test
  void closeNotifiesOnlyThePeer() {
    scheduler.runFor(SECOND);
    server.sendValues(0, 1);
    client.connection.close();
    scheduler.runFor(SECOND);
    assertThat(client.values).isEmpty();
    assertThat(client.failures).isEmpty();
    assertThat(server.failures).hasSize(1);
    assertThat(network.listConnections()).isEmpty();
  }

  @Test
  void refusalPassesItsFailureToTheClient() {
    Failure failure = Failure.newBuilder().setCode(StatusCode.WRONG_CLUSTER).build();
    network
        .attach(scheduler.createProcess("other"))
        .listen("other:1", hello -> new Network.Refuse(failure));
    Recorder refused = connectClient("other:1");
    scheduler.runFor(SECOND);
    assertThat(refused.open).isFalse();
    assertThat(refused.failures).containsExactly(StatusCode.WRONG_CLUSTER);
  }

  @Test
  void interceptorHoldsAndResets() {
    network.setInterceptor(
        frame ->
            frame.payload()[0] == 1
                ? FrameInterceptor.Action.HOLD
                : FrameInterceptor.Action.DELIVER);
    client.sendValues(0, 4);
    scheduler.runFor(SECOND);
    assertThat(server.values).containsExactly(0);
    network.setInterceptor(
        frame ->
            frame.payload()[0] == 2
                ? FrameInterceptor.Action.RESET
                : FrameInterceptor.Action.DELIVER);
    scheduler.runFor(SECOND);
    assertThat(server.values).containsExactly(0, 1);
    assertThat(server.failures).hasSize(1);
    assertThat(client.failures).hasSize(1);
  }
}
