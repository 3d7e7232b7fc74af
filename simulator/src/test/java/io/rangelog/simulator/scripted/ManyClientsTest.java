package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulated.Frame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** 24 brokers in three racks, which form six ingress groups of four. */
class ManyClientsTest {
  private static final int BROKER_COUNT = 24;

  private final ScriptedRun run = new RunBuilder(1).setBrokerCount(BROKER_COUNT).start();
  private final List<String> keys = ForwardedRun.createKeyPerBroker(run, BROKER_COUNT);
  private final List<TestProducer> producers = new ArrayList<>();

  @Test
  void clientsUseOneForwarderPerRackOnlyWhileThereAreManyOfThem() {
    TestProducer first = startProducer();
    sendForSeconds(List.of(first), 3);
    assertThat(countForwarders(first)).isEqualTo(6);

    IntStream.range(0, 150).forEach(_ -> startProducer());
    sendForSeconds(producers, 5);
    assertThat(countForwarders(first)).isEqualTo(3);
    assertThat(countForwarders(producers.getLast())).isEqualTo(3);

    producers.stream().skip(1).forEach(producer -> producer.getHost().getProcess().crash());
    sendForSeconds(List.of(first), 4);
    assertThat(countForwarders(first)).isEqualTo(6);
    assertThat(run.finish())
        .hasSize(producers.stream().mapToInt(producer -> producer.getRecords().size()).sum());
  }

  private TestProducer startProducer() {
    TestProducer producer = run.startProducer("producer-" + producers.size());
    producers.add(producer);
    return producer;
  }

  private void sendForSeconds(List<TestProducer> senders, int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      senders.forEach(producer -> keys.forEach(producer::send));
      run.runFor(Duration.ofSeconds(1));
    }
  }

  /** Sends a record to each leader, and counts the connections that carry them. */
  private long countForwarders(TestProducer producer) {
    Predicate<Frame> containsRecord =
        keys.stream().map(producer::send).map(Frames::produces).reduce(Predicate::or).orElseThrow();
    String host = producer.getHost().getHost();
    FrameRules.Rule requests =
        run.getFrameRules().record(containsRecord.and(frame -> frame.getSourceHost().equals(host)));
    producer.waitForSends();
    requests.release();
    return requests.getMatches().stream().map(Frame::connection).distinct().count();
  }
}
