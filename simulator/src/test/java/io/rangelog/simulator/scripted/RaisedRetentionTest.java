package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.history.SentRecord.Outcome.DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.SendResult;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.simulator.history.SentRecord;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaisedRetentionTest {
  private static final Duration OLD_RETENTION = Duration.ofSeconds(30);

  @SeededTest
  void brokerWithOnlyClosedCopiesKeepsAProducerForTheRaisedRetention(long seed) {
    ScriptedRun run =
        new RunBuilder(seed)
            .setRetention(OLD_RETENTION)
            .setProducerIdleTimeout(OLD_RETENTION)
            .start();
    run.handOff(Keys.LOWER, List.of(0, 1, 2));
    TestProducer producer = run.startProducer("gateway");
    SentRecord record = producer.sendAndWait(Keys.LOWER);
    run.handOff(Keys.LOWER, List.of(3, 1, 2));
    run.handOff(Keys.LOWER, List.of(0, 1, 2));

    TopicSettings settings =
        TopicSettings.newBuilder().setRetentionMillis(Duration.ofHours(1).toMillis()).build();
    run.await(run.getAdmin().alterTopicAsync(run.getTopic().name(), settings));
    run.runFor(OLD_RETENTION.multipliedBy(2));
    run.handOff(Keys.LOWER, List.of(3, 1, 2));

    assertThat(producer.resendAndWait(record)).isEqualTo(DUPLICATE);
  }

  @Test
  void producerIsKeptBeforeTheFinalization() {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(1).setProducerIdleTimeout(OLD_RETENTION),
            TopicSettings.newBuilder().setRetentionMillis(OLD_RETENTION.toMillis()).build(),
            FeatureVersion.PREVIOUS);
    cluster.handOff(Keys.UPPER, List.of(0, 1, 2));
    cluster.handOff(Keys.LOWER, List.of(0, 1, 2));
    cluster.sendRecord(0, Keys.LOWER);
    cluster.handOff(Keys.LOWER, List.of(3, 1, 2));
    cluster.handOff(Keys.LOWER, List.of(0, 1, 2));

    TopicSettings settings =
        TopicSettings.newBuilder().setRetentionMillis(Duration.ofHours(1).toMillis()).build();
    cluster.await(cluster.getAdmin().alterTopicAsync(UncheckedCluster.TOPIC, settings));
    cluster.runForSeconds(60);
    cluster.handOff(Keys.LOWER, List.of(3, 1, 2));

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
  }
}
