package io.rangelog.client;

import static io.rangelog.client.ClientSimulation.LOWER_KEY;
import static io.rangelog.client.ClientSimulation.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HashInterval;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.SimulatedProcess;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Which broker a producer asks for routes after another broker, its leader, has failed. */
class ControlFailoverTest {
  private final ClientSimulation simulation = new ClientSimulation();
  private final Producer producer = simulation.createProducer();
  private final String controlHost = listControlHosts().get(0);

  @Test
  void keepsItsControlConnectionAfterAReset() {
    assertThat(failLeader(SimulatedProcess::crash)).containsOnly(controlHost);
  }

  @Test
  void replacesItsControlConnectionAfterASilentFailure() {
    assertThat(failLeader(SimulatedProcess::pause)).isNotEmpty().doesNotContain(controlHost);
  }

  /** Returns the destinations of the control requests during the failover. */
  private List<String> failLeader(Consumer<SimulatedProcess> fault) {
    int controlIndex = simulation.cluster.addresses.indexOf(controlHost + ":7400");
    int leaderIndex = (controlIndex + 1) % simulation.brokers.length;
    simulation.topic.moveInterval(HashInterval.ALL, leaderIndex);
    sendAndWait();
    simulation.sentFrames.clear();

    fault.accept(simulation.brokers[leaderIndex]);
    simulation.topic.moveInterval(HashInterval.ALL, controlIndex);
    sendAndWait();
    return listControlHosts();
  }

  private void sendAndWait() {
    simulation.awaitResult(producer.trySend(toBytes(LOWER_KEY), toBytes("value")));
  }

  private List<String> listControlHosts() {
    return simulation.listFrames(FrameType.CONTROL_REQUEST).stream()
        .map(Frame::getDestinationHost)
        .toList();
  }
}
