package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;

/** A consumer group that has caught up with an idle topic. */
class IdleGroupTest {
  private static final Duration RETENTION = Duration.ofSeconds(20);

  /** The worker of the lower keys gets no record, and polls only when it is told to. */
  @SeededTest
  void cursorOfAWorkerWithoutRecordsDoesNotExpire(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).setRetention(RETENTION).start();
    for (int index = 0; index < 2; index++) {
      commitWhenReady(new TestWorker(run, GroupOptions.createDefault()));
    }
    run.runFor(Duration.ofSeconds(2));
    StreamModel stream = run.getOwner(Keys.UPPER);
    run.startProducer("producer").sendAndWait(Keys.UPPER);

    run.waitUntil("the expiry of the record", stream::isRemoved);

    GroupAdmin admin = run.createClient(config -> config).getSession().client().getGroupAdmin();
    assertThat(
            run.await(admin.describeGroupAsync(run.getTopic().name(), TestWorker.GROUP))
                .lag()
                .expired())
        .isFalse();
  }

  private static void commitWhenReady(TestWorker worker) {
    GroupConsumer consumer = worker.getConsumer();
    Runnable commit =
        () -> {
          var _ = consumer.commitAsync(consumer.pollNow());
          commitWhenReady(worker);
        };
    consumer.notifyWhenReady(() -> worker.getHost().getSession().loop().execute(commit));
  }
}
