package io.rangelog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.proto.ClusterStatus;
import org.junit.jupiter.api.Test;

class BrokerStatusesTest {
  @Test
  void brokerThatRefusesTheClientHasAnUnknownRelease() {
    ClusterStatus.Builder status = ClusterStatus.newBuilder();
    status.addBrokersBuilder().setAlive(true).setRelease("0.3");

    ClusterStatus corrected =
        BrokerStatuses.correctReleases(
            status.build(),
            _ -> {
              throw new RangelogException(ErrorCode.UNAUTHENTICATED, "unknown token");
            });

    assertThat(corrected.getBrokersList())
        .map(ClusterStatus.Broker::getRelease)
        .containsExactly("");
  }
}
