package io.rangelog.broker;

import static io.rangelog.protocol.ProduceOutcome.APPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A stream's descriptor and its leader's registry have different addresses for follower c. */
class MovedFollowerTest extends DataPlaneFixture {
  private final String listenAddress = c.address;
  private final String outdatedAddress = c.host + ":7401";

  @Test
  void leaderReachesAFollowerAtItsRegisteredAddress() {
    c.address = outdatedAddress;
    openStream(ALL, a, b, c);
    c.address = listenAddress;
    a.setBrokers(List.of(a, b, c));
    runForMillis(500);

    assertCommitsWithoutB();
  }

  @Test
  void outdatedRegistryDoesNotHideTheAddressInTheDescriptor() {
    openStream(ALL, a, b, c);
    c.address = outdatedAddress;
    a.setBrokers(List.of(a, b, c));
    c.address = listenAddress;
    runForMillis(500);
    network.resetConnections(info -> info.involvesHost(c.host));
    runForMillis(500);

    assertCommitsWithoutB();
  }

  private void assertCommitsWithoutB() {
    b.disk.setHung(true);
    TestClient producer = TestClient.createProducer(this, a);
    assertThat(producer.waitForOutcome(producer.send(LOWER_KEY, 0))).isEqualTo(APPENDED);
  }
}
