package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.TestWorker.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.HeaderFilter;
import io.rangelog.client.StartPosition;
import io.rangelog.simulator.history.ReadFilter;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The records have no headers, so none matches. */
class GroupFilterTest {
  private static final Duration RETENTION = Duration.ofSeconds(20);
  private static final HeaderFilter FILTER = ReadFilter.ONE_VALUE.toHeaderFilter();

  private final ScriptedRun run =
      new RunBuilder(1)
          .setBrokerCount(3)
          .setSnapshotThresholdBytes(512)
          .setRetention(RETENTION)
          .start();
  private final TestProducer producer = run.startProducer("producer");
  private final GroupAdmin admin =
      run.createClient(config -> config).getSession().client().getGroupAdmin();
  private final String topic = run.getTopic().name();

  @Test
  void groupRefusesAnotherFilterOrNoneAfterAResetAndARestart() {
    run.await(startWorker(FILTER).getConsumer().closeAsync());
    // These fill the log, so that the restart reads the filter from a snapshot.
    for (int count = 0; count < 50; count++) {
      run.await(admin.resetGroupAsync(topic, GROUP, StartPosition.earliest()));
    }
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).crash();
      run.getBroker(brokerId).start();
    }

    assertThatThrownBy(() -> startWorker(HeaderFilter.parse("type=late")))
        .cause()
        .hasMessageStartingWith("INVALID_ARGUMENT")
        .hasMessageContaining("its filter is 'a=1', and this worker's is 'type=late'");
    assertThatThrownBy(() -> startWorker(HeaderFilter.MATCH_ALL))
        .cause()
        .hasMessageContaining("this worker's is 'none'");
    var _ = startWorker(HeaderFilter.matchValues("a", "1", "1"));
    assertThat(describeGroup().workers()).hasSize(1);
    assertThat(describeGroup().filter()).isEqualTo(FILTER);
  }

  @Test
  void recordsThatDoNotMatchAreNoLagButCanExpireTheCursor() {
    run.await(startWorker(FILTER).getConsumer().closeAsync());
    producer.sendBacklog(1);
    run.runFor(Duration.ofSeconds(5));

    GroupDescription.Lag lag = describeGroup().lag();

    assertThat(lag.duration()).isZero();
    assertThat(lag.exact()).isTrue();
    assertThat(lag.timeUntilExpiry().orElseThrow())
        .isCloseTo(RETENTION.minusSeconds(5), Duration.ofMillis(200));
  }

  @Test
  void committedCursorOutlivesRetentionWithoutAnyMatch() {
    TestWorker worker = startWorker(FILTER);
    producer.startTraffic(Keys.ALL, Duration.ofMillis(200));

    for (int second = 0; second < 4 * RETENTION.toSeconds(); second++) {
      assertThat(worker.commit(worker.getConsumer().pollNow())).isTrue();
      run.runFor(Duration.ofSeconds(1));
    }

    assertThat(describeGroup().lag().timeUntilExpiry().orElseThrow())
        .isGreaterThan(RETENTION.minusSeconds(2));
  }

  private TestWorker startWorker(HeaderFilter filter) {
    ConsumerOptions options = ConsumerOptions.createDefault().withFilter(filter);
    return new TestWorker(run, GroupOptions.createDefault().withConsumerOptions(options));
  }

  private GroupDescription describeGroup() {
    return run.await(admin.describeGroupAsync(topic, GROUP));
  }
}
