package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Three leaders, and consumers in each rack. Each broker sends about 4 MB/s, mostly to them. */
class CongestedBrokerTest {
  private static final int BROKER_COUNT = 3;
  private static final int CONSUMERS_PER_RACK = 12;
  private static final int SLOW_BROKER_ID = 1;
  private static final int PRODUCER_COUNT = 20;
  private static final Duration SEND_INTERVAL = Duration.ofMillis(100);

  private ScriptedRun run;
  private List<String> keys;
  private List<TestProducer> producers;
  private List<TestConsumer> consumers;
  private FrameRules.Rule redirects;

  @SeededTest
  void congestedBrokerRedirectsConsumersUntilItsKeysAreOnTime(long seed) {
    startRun(seed);

    producers.forEach(each -> each.startTraffic(List.of(keys.get(SLOW_BROKER_ID)), SEND_INTERVAL));
    limitBandwidth(SLOW_BROKER_ID, 2_700_000);
    run.runFor(Duration.ofSeconds(10));

    assertThat(listRedirectingHosts()).containsExactly(Hosts.formatBrokerHost(SLOW_BROKER_ID));
    assertThat(measureMaxDelay()).isLessThan(Duration.ofMillis(250));
    run.finish();
  }

  @SeededTest
  void generalCongestionRedirectsNobody(long seed) {
    startRun(seed);

    IntStream.range(0, BROKER_COUNT).forEach(brokerId -> limitBandwidth(brokerId, 1_200_000));
    run.runFor(Duration.ofSeconds(4));

    assertThat(listRedirectingHosts()).isEmpty();
    assertThat(measureMaxDelay()).isGreaterThan(Duration.ofSeconds(1));
  }

  @SeededTest
  void distantBrokerKeepsItsConsumers(long seed) {
    run = new RunBuilder(seed).setBrokerCount(BROKER_COUNT).useDefaultStorage().start();
    run.getNetwork().setExtraLatency(Hosts.formatBrokerHost(SLOW_BROKER_ID), 60_000_000);
    // The commits before that delay must no longer count as the broker's usual ones.
    run.runFor(Duration.ofMinutes(2));
    startTraffic();

    run.runFor(Duration.ofSeconds(5));

    assertThat(listRedirectingHosts()).isEmpty();
  }

  private void startRun(long seed) {
    run = new RunBuilder(seed).setBrokerCount(BROKER_COUNT).useDefaultStorage().start();
    startTraffic();
  }

  private void startTraffic() {
    keys = ForwardedRun.createKeyPerBroker(run, BROKER_COUNT);
    consumers =
        IntStream.range(0, BROKER_COUNT * CONSUMERS_PER_RACK)
            .mapToObj(index -> run.startConsumer(index % BROKER_COUNT))
            .toList();
    producers = new ArrayList<>();
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      TestProducer producer =
          run.startProducer(run.createClient(config -> config), "producer" + index);
      producer.setValueBytes(1500);
      producer.startTraffic(keys, SEND_INTERVAL);
      producers.add(producer);
      run.runFor(SEND_INTERVAL.dividedBy(PRODUCER_COUNT));
    }
    redirects = run.getFrameRules().record(Frames.hasType(FrameType.REDIRECT));
    run.runFor(Duration.ofSeconds(2));
  }

  private void limitBandwidth(int brokerId, long bytesPerSecond) {
    run.getNetwork().setBandwidth(Hosts.formatBrokerHost(brokerId), bytesPerSecond);
    run.getNetwork().applyBandwidthsToOpenConnections();
  }

  private List<String> listRedirectingHosts() {
    return redirects.getMatches().stream()
        .filter(frame -> Messages.parse(Redirect.parser(), frame.payload()).getSaturated())
        .map(Frame::getSourceHost)
        .distinct()
        .toList();
  }

  /** Covers the records of the next second, at all consumers. */
  private Duration measureMaxDelay() {
    TestProducer producer = producers.getFirst();
    int earlierCount = producer.getRecords().size();
    run.runFor(Duration.ofSeconds(1));
    List<SentRecord> records = producer.getRecords().stream().skip(earlierCount).toList();
    producers.forEach(TestProducer::stopTraffic);
    run.pollUntil(
        "the records",
        () -> consumers.stream().allMatch(each -> records.stream().allMatch(each::hasReceived)));
    return Collections.max(consumers.stream().map(each -> each.getMaxDelay(records)).toList());
  }
}
