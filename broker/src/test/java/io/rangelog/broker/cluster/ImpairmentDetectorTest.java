package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.proto.BrokerChecks;
import io.rangelog.broker.cluster.proto.BrokerChecks.Impairment;
import io.rangelog.broker.security.TokenTable;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The impairments that a broker finds without connection checks. */
class ImpairmentDetectorTest {
  private static final String FIRST_LINE = "first sha256:" + "1".repeat(64) + " produce=*\n";
  private static final String SECOND_LINE = "second sha256:" + "2".repeat(64) + " consume=*\n";

  private final TestCluster cluster = TestCluster.startFounders(3);

  @Test
  void brokerDrainsWhileMostOthersHaveOtherTokens() {
    setTokens(0, FIRST_LINE + SECOND_LINE);
    setTokens(1, SECOND_LINE + "# a comment\n" + FIRST_LINE);
    setTokens(2, FIRST_LINE);
    cluster.runFor(4_000);
    assertThat(listDrainingIds()).isEmpty();

    cluster.runFor(4_000);
    assertThat(listDrainingIds()).containsExactly(2);
    assertThat(cluster.getBrokerInfo(2).load().checks().getImpairment())
        .isEqualTo(Impairment.TOKENS_DIFFER);

    setTokens(2, FIRST_LINE + SECOND_LINE);
    cluster.runFor(2_000);
    assertThat(listDrainingIds()).isEmpty();
  }

  @Test
  void hungReadsDrainOnlyAMinority() {
    BrokerLoad load =
        BrokerLoad.NONE.withChecks(
            BrokerChecks.newBuilder().setImpairment(Impairment.READS_HANG).build());
    cluster.getBroker(1).load = load;
    cluster.runFor(2_000);
    assertThat(listDrainingIds()).containsExactly(1);

    cluster.getBroker(2).load = load;
    cluster.runFor(3_000);
    assertThat(listDrainingIds()).isEmpty();
  }

  private void setTokens(int brokerId, String lines) {
    long hash = TokenTable.parse("version 1\n" + lines).getHash();
    cluster.getBroker(brokerId).load =
        BrokerLoad.NONE.withChecks(BrokerChecks.newBuilder().setTokensHash(hash).build());
  }

  private List<Integer> listDrainingIds() {
    return IntStream.range(0, 3)
        .filter(brokerId -> cluster.getBrokerInfo(brokerId).load().draining())
        .boxed()
        .toList();
  }
}
