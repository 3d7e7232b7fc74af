package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.rangelog.runtime.MemoryBudgets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientAccountsTest {
  private static final long MEBIBYTE = 1 << 20;

  private final ClientAccounts accounts = new ClientAccounts(new ClientLimits(1, 3, 10 * MEBIBYTE));
  private final List<String> evictedNames = new ArrayList<>();

  @Test
  void limitsTheConnectionsOfEachClient() {
    ClientAccounts.Lease first = acquireLease("a", "a1");
    acquireLease("a", "a2");
    acquireLease("a", "a3");
    assertThat(acquireLease("a", "a4")).isNull();
    assertThat(acquireLease("b", "b1")).isNotNull();

    first.release();
    first.release();
    assertThat(acquireLease("a", "a5")).isNotNull();
    assertThat(acquireLease("a", "a6")).isNull();
  }

  @Test
  void evictsTheLargestStateOfTheLargestClient() {
    long tenthBytes = MemoryBudgets.createDefault().getConnectionStateBytes() / 10;
    ClientAccounts.Lease closed = acquireLease("c", "closed");
    closed.setStateBytes(9 * tenthBytes);
    closed.release();
    acquireLease("a", "small").setStateBytes(2 * tenthBytes);
    acquireLease("a", "large").setStateBytes(3 * tenthBytes);
    acquireLease("b", "other client").setStateBytes(4 * tenthBytes);
    assertThat(evictedNames).isEmpty();

    acquireLease("c", "new").setStateBytes(2 * tenthBytes);

    assertThat(evictedNames).containsExactly("large");
  }

  @Test
  void evictsTheStalledConnectionOfTheClientOverItsLimit() {
    acquireLease("b", "other client").setBufferedBytes(5 * MEBIBYTE);
    ClientAccounts.Lease slow = acquireLease("a", "slow");
    ClientAccounts.Lease stalled = acquireLease("a", "stalled");
    slow.setBufferedBytes(5 * MEBIBYTE);
    stalled.setBufferedBytes(5 * MEBIBYTE);
    slow.setBufferedBytes(4 * MEBIBYTE);
    assertThat(evictedNames).isEmpty();

    acquireLease("a", "new").setBufferedBytes(2 * MEBIBYTE);
    // The evicted connection reports until its loop has closed it.
    stalled.setBufferedBytes(9 * MEBIBYTE);
    assertThat(evictedNames).containsExactly("stalled");
  }

  @Test
  void evictsFromTheLargestClientAtTheTotalLimit() {
    acquireLease("a", "oldest").setBufferedBytes(8 * MEBIBYTE);
    acquireLease("b", "largest").setBufferedBytes(10 * MEBIBYTE);
    acquireLease("c", "newest").setBufferedBytes(3 * MEBIBYTE);
    assertThat(evictedNames).containsExactly("largest");
  }

  @Test
  void refusesAHostAtItsHandshakeLimitAndClosesTheOldestAtTheTotalLimit() {
    PendingHandshakes handshakes = new PendingHandshakes(1);
    List<EmbeddedChannel> channels = new ArrayList<>();
    for (int host = 0; host < 3; host++) {
      channels.add(new EmbeddedChannel());
      assertThat(handshakes.addChannel(channels.get(host), "host" + host)).isTrue();
      assertThat(handshakes.addChannel(new EmbeddedChannel(), "host" + host)).isFalse();
    }
    assertThat(channels).map(EmbeddedChannel::isOpen).containsExactly(false, true, true);

    handshakes.removeChannel(channels.get(2));
    assertThat(handshakes.addChannel(new EmbeddedChannel(), "host2")).isTrue();
  }

  private ClientAccounts.Lease acquireLease(String clientName, String connectionName) {
    return accounts.acquireLease(clientName, reason -> evictedNames.add(connectionName));
  }
}
