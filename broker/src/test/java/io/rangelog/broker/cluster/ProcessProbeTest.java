package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.BrokerLost;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.RestoreCluster;
import io.rangelog.protocol.proto.StatusCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's command counts a broker as running only if it replies to that command's probe. */
class ProcessProbeTest {
  private final TestCluster cluster = TestCluster.startFounders(3);
  private final TestBroker recipient = cluster.getBroker(0);
  private final TestBroker target = cluster.getBroker(2);
  private final long diskId = target.identity.getDiskId();

  @ParameterizedTest
  @ValueSource(longs = {10, 150, 300, 450})
  void retransmittedFramesOfKilledBrokerDoNotKeepItsDisk(long healDelayMillis) {
    cluster.isolate(target);
    cluster.runFor(1_500);
    target.crash();
    cluster.runFor(3_000);
    cluster.scheduler.schedule(TestCluster.toNanos(healDelayMillis), cluster.network::heal);

    BrokerLost result = cluster.declareLost(recipient, 2, true).getBrokerLost();

    assertThat(result.getDiskIdsList()).containsExactly(diskId);
    assertThat(result.getRunning()).isFalse();
  }

  @Test
  void brokerThatOnlyOtherBrokersReachIsNotDeclaredLost() {
    cluster.network.partition(List.of(recipient.host), List.of(target.host));
    cluster.runFor(3_000);

    Failure failure = cluster.declareLost(recipient, 2, true).getFailure();

    assertThat(failure.getCode()).isEqualTo(StatusCode.UNAVAILABLE);
    assertThat(failure.getMessage()).startsWith("nothing is declared lost");
    cluster.network.heal();
    cluster.waitUntilHealthy(5_000);
    assertThat(cluster.getBrokerInfo(2).losses().isLost(diskId)).isFalse();
  }

  @Test
  void restoreAwaitsBrokerWhoseFailureIsUndetected() {
    target.losePower();
    ControlClient client = cluster.connectClient(recipient);

    client.sendRequest(
        ControlRequest.newBuilder()
            .setRequestId(1)
            .setRestoreCluster(RestoreCluster.getDefaultInstance()));

    cluster.waitUntil(() -> !client.responses.isEmpty(), 25_000);
    assertThat(client.responses.getFirst().getFailure().getMessage())
        .startsWith("nothing is restored, because the brokers [2] do not answer");
  }
}
