package io.rangelog.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.LoopUsage;
import io.rangelog.runtime.Network;
import org.junit.jupiter.api.Test;

/** A frame costs the server a millisecond of its one core. */
class ResourceLimitTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1_000 * MILLISECOND;

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final SimulatedProcess client = scheduler.createProcess("client");
  private final SimulatedProcess server = scheduler.createProcess("server");
  private int portCount;

  private final class Flow implements ConnectionHandler {
    final SimulatedLoop serverLoop = server.createLoop("server");
    int frameCount;

    Flow(long intervalNanos, int frameBytes) {
      String address = "server:" + ++portCount;
      network
          .attach(server)
          .listen(address, hello -> new Network.Accept(serverLoop, accepted -> this));
      SimulatedLoop loop = client.createLoop("client");
      Connection connection =
          network.attach(client).connect(loop, address, Hello.getDefaultInstance(), this);
      loop.scheduleRepeating(
          intervalNanos, () -> connection.send(FrameType.PRODUCE, new byte[frameBytes]));
    }

    @Override
    public void onFrame(FrameType type, byte[] payload) {
      frameCount++;
    }

    @Override
    public void onClose(Failure failure) {
      throw new AssertionError(failure);
    }
  }

  ResourceLimitTest() {
    server.getCpu().setModel(new CpuModel(1, 1, 0, 0, 0, frame -> MILLISECOND, frame -> 0));
  }

  @Test
  void busyTimeFollowsTheCostAndTheSpeed() {
    Flow flow = new Flow(10 * MILLISECOND, 1);
    scheduler.runFor(SECOND);
    LoopUsage before = flow.serverLoop.getUsage();

    server.getCpu().setSpeed(0.25);
    scheduler.runFor(SECOND);

    assertThat(before.getBusyFraction()).isCloseTo(0.1, within(0.01));
    assertThat(flow.serverLoop.getUsage().subtract(before).getBusyFraction())
        .isCloseTo(0.4, within(0.01));
  }

  @Test
  void saturatedLoopRunsTimersLateAndSharesItsCore() {
    Flow saturated = new Flow(MILLISECOND / 2, 20_000);
    Flow light = new Flow(10 * MILLISECOND, 1);
    saturated.serverLoop.scheduleRepeating(MILLISECOND, () -> {});
    light.serverLoop.scheduleRepeating(MILLISECOND, () -> {});

    scheduler.runFor(SECOND);

    assertThat(saturated.frameCount + light.frameCount).isBetween(990, 1_060);
    assertThat(light.frameCount).isEqualTo(99);
    assertThat(saturated.serverLoop.getUsage().getBusyFraction()).isGreaterThan(0.99);
    assertThat(saturated.serverLoop.getUsage().getQueueingDelayNanos())
        .isGreaterThan(20 * MILLISECOND);
    assertThat(light.serverLoop.getUsage().getQueueingDelayNanos()).isLessThan(2 * MILLISECOND);
  }

  @Test
  void connectionsShareTheBandwidthFairly() {
    network.setBandwidth("client", 1_100_000);
    Flow bulk = new Flow(MILLISECOND, 50_000);
    Flow light = new Flow(10 * MILLISECOND, 1_000);

    scheduler.runFor(SECOND);

    assertThat(bulk.frameCount).isBetween(19, 20);
    assertThat(light.frameCount).isBetween(97, 100);
  }
}
