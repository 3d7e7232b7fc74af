package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The consumers of one client share their connections, and have left the tail cache. */
class SharedConnectionBacklogTest {
  private static final int CONSUMER_COUNT = 16;

  /** The consumers together need 1.6 MB/s to keep up. */
  private static final long BYTES_PER_SECOND = 2_400_000;

  @SeededTest
  void allConsumersCatchUpOnALinkWithLittleSpareCapacity(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start().disableCompression();
    ClientHost host = run.createClient(config -> config);
    run.getNetwork().setIncomingBandwidth(host.getHost(), BYTES_PER_SECOND);
    TestProducer producer = run.startProducer("producer");
    producer.setValueBytes(4000);
    producer.startTraffic(List.of(Keys.UPPER), Duration.ofMillis(40));
    run.runFor(Duration.ofSeconds(8));
    List<TestConsumer> consumers =
        IntStream.range(0, CONSUMER_COUNT)
            .mapToObj(
                _ ->
                    new TestConsumer(
                        run, host, StartPosition.earliest(), ConsumerOptions.createDefault()))
            .toList();

    run.runFor(Duration.ofSeconds(40));

    assertThat(consumers)
        .map(consumer -> producer.getRecords().size() - consumer.getRecords().size())
        .allMatch(lagRecordCount -> lagRecordCount < 10);
  }
}
