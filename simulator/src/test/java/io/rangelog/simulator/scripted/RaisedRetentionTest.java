package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.history.SentRecord.Outcome.DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.history.SentRecord;
import java.time.Duration;
import java.util.List;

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
}
