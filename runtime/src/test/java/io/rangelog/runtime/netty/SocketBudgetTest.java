package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SocketBudgetTest {
  private static final String PEER = "peer";

  private final SocketBudget budget = new SocketBudget();
  private final List<EmbeddedChannel> channels = new ArrayList<>();

  @Test
  void refusesLargeAccountsFirstAndPeersLastUntilSocketsClose() {
    budget.setMaxSocketCount(160);

    assertThat(openUntilRefused("leaking")).isEqualTo(100);
    assertThat(budget.isLow()).isTrue();
    assertThat(List.of("a", "b", "c", "d"))
        .map(this::openUntilRefused)
        .containsExactly(10, 10, 10, 0);
    assertThat(openUntilRefused(PEER)).isEqualTo(30);

    channels.forEach(EmbeddedChannel::finish);
    assertThat(budget.getSocketCount()).isZero();
    assertThat(openUntilRefused("a")).isEqualTo(100);
    assertThat(openUntilRefused("leaking")).isEqualTo(10);
  }

  private int openUntilRefused(String accountName) {
    for (int count = 0; ; count++) {
      EmbeddedChannel channel = new EmbeddedChannel();
      if (!budget.tryAddSocket(channel)
          || !(accountName.equals(PEER) || budget.tryAdmitClient(channel, accountName))) {
        channel.finish();
        return count;
      }
      channels.add(channel);
    }
  }
}
