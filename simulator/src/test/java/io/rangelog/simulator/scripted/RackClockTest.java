package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.rangelog.client.Cursor;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The brokers of a rack may share a wrong time source. */
class RackClockTest {
  private static final long MAX_ERROR_NANOS = 2_000_000_000;

  @ParameterizedTest
  @CsvSource({"6, -12", "12, -12", "12, 6"})
  void wrongClocksOfOneRackSetNoLeadersPositions(int brokerCount, int offsetHours) {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(brokerCount).start();
    long stepNanos = Duration.ofHours(offsetHours).toNanos();
    run.listRackMemberIds(0).forEach(brokerId -> run.getBroker(brokerId).stepClock(stepNanos));
    ClientHost host = run.createClient(config -> config);
    RangelogClient client = host.getSession().client();

    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      // A restart drops the samples that a broker has taken by chance.
      run.getBroker(brokerId).crash();
      run.getBroker(brokerId).start();
      run.runFor(Duration.ofSeconds(6));
      run.handOff(
          Keys.LOWER,
          List.of(brokerId, (brokerId + 1) % brokerCount, (brokerId + 2) % brokerCount));
      // The handoff itself has raised the positions to the previous leader's clock.
      run.runFor(Duration.ofSeconds(3));
      Cursor end =
          run.await(client.resolveCursorAsync(run.getTopic().name(), StartPosition.latest()));

      assertThat(PositionMaps.findMinPosition(CursorCodec.decode(end.toBytes()).positions()))
          .as("the position of leader %d", brokerId)
          .isCloseTo(host.getProcess().getWallClockNanos(), within(MAX_ERROR_NANOS));
    }
  }
}
