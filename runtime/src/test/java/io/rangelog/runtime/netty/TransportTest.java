package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import org.junit.jupiter.api.Test;

class TransportTest {
  @Test
  void limitsUnsentBytesAndToleratesAClosedSocket() {
    assumeTrue(Epoll.isAvailable());
    EpollSocketChannel channel = new EpollSocketChannel();

    Transport.limitUnsentBytes(channel);
    assertThat(channel.config().getTcpNotSentLowAt()).isEqualTo(128 << 10);

    // A broker that resumes after a pause accepts connections that their clients have abandoned.
    channel.unsafe().closeForcibly();
    assertThatNoException().isThrownBy(() -> Transport.limitUnsentBytes(channel));
  }
}
