package io.rangelog.client.assembly;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.Futures;
import io.rangelog.client.RangelogClient;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.Network;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedClientThreadsTest {
  @Test
  void blockingCallOnASharedThreadThrows() {
    try (SharedClientThreads threads = new SharedClientThreads("test", null, error -> {})) {
      CompletableFuture<Void> check =
          CompletableFuture.runAsync(
              () -> Futures.checkMayBlock(new CompletableFuture<>()),
              threads.selectLoop()::execute);

      assertThatThrownBy(check::join).hasMessageContaining("would deadlock");
    }
  }

  @Test
  void exceptionOfATaskAbortsOnlyItsClient() {
    Scheduler scheduler = new Scheduler(1);
    SimulatedProcess process = scheduler.createProcess("gateway");
    EventLoop loop = process.createLoop("client-0");
    Network network = new SimulatedNetwork(scheduler).attach(process);
    ClientConfig config = ClientConfig.createBuilder(List.of("absent:7400")).build();
    List<RangelogClient> abortedClients = new ArrayList<>();
    ExceptionScope faultyScope = new ExceptionScope(loop, network);
    RangelogClient faulty = faultyScope.createClient(config, abortedClients::add);
    RangelogClient other =
        new ExceptionScope(loop, network).createClient(config, abortedClients::add);
    CompletableFuture<?> faultyCall = faulty.createProducerAsync("parcels");
    CompletableFuture<?> otherCall = other.createProducerAsync("parcels");

    faultyScope.schedule(
        1000,
        () -> {
          throw new IllegalStateException("planted");
        });
    scheduler.runFor(1_000_000);

    assertThat(abortedClients).containsExactly(faulty);
    assertThatThrownBy(() -> faultyCall.getNow(null)).hasMessageContaining("planted");
    assertThat(otherCall).isNotDone();
  }
}
