package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.security.TokenTable;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Tokens;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.Subscribe;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.scenario.SimulationScenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefusedSubscriptionTest {
  private final SimulationScenario scenario = new RunBuilder(1).setBrokerCount(1).createScenario();
  private final Scheduler scheduler = new Scheduler(scenario.seed());
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, scenario.network());
  private final List<FrameType> frameTypes = new ArrayList<>();
  private final List<Long> receipts = new ArrayList<>();
  private Connection connection;

  /** A client takes a request that no receipt counts for a sign of a broken connection. */
  @Test
  void receiptCountsASubscriptionThatTheRightsRefuse() {
    SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler, network, new ClusterModel(new History(), scheduler::getNowNanos), scenario);
    cluster.disableObservation();
    cluster.requireTokens(
        TokenTable.parse(
            "%s\napp %s consume=parcels"
                .formatted(Tokens.VERSION_1_HEADER, Tokens.hashToken("app"))));
    cluster.addBroker();
    scheduler.runFor(Duration.ofSeconds(2).toNanos());
    SimulatedProcess process = scheduler.createProcess("client");
    Hello hello = Hello.newBuilder().setKind(ConnectionKind.CLIENT_CONSUME).setToken("app").build();
    var loop = process.createLoop("io");

    loop.execute(
        () ->
            connection =
                network
                    .attach(process)
                    .connect(
                        loop, scenario.getSeedAddresses().getFirst(), hello, new Subscriber()));
    scheduler.runFor(Duration.ofSeconds(2).toNanos());

    assertThat(frameTypes).contains(FrameType.REDIRECT);
    assertThat(receipts).endsWith(1L);
  }

  private final class Subscriber implements ConnectionHandler {
    @Override
    public void onOpen() {
      connection.send(FrameType.SUBSCRIBE, Subscribe.newBuilder().setStreamId(7).build());
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      frameTypes.add(type);
      if (type == FrameType.HEARTBEAT && payload.length > 0) {
        receipts.add(new WireReader(payload).readVarint());
      }
    }

    @Override
    public void onClose(Failure failure) {}
  }
}
