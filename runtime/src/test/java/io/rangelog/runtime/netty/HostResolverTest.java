package io.rangelog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HostResolverTest {
  @Test
  void connectionsToOneHostShareItsRunningLookupButNoFinishedOne() {
    List<InetAddress> addresses = List.of(InetAddress.getLoopbackAddress());
    List<Runnable> tasks = new ArrayList<>();
    HostResolver resolver = new HostResolver(tasks::add, host -> addresses);

    var first = resolver.resolveHost("slow");
    var second = resolver.resolveHost("slow");
    var other = resolver.resolveHost("other");
    assertThat(tasks).hasSize(2);

    tasks.get(0).run();
    assertThat(first).isCompletedWithValue(addresses);
    assertThat(second).isCompletedWithValue(addresses);
    assertThat(other).isNotDone();
    assertThat(resolver.resolveHost("slow")).isNotDone();
    assertThat(tasks).hasSize(3);
  }
}
