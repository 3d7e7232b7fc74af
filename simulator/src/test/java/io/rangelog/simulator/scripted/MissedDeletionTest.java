package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import java.time.Duration;
import java.util.List;

class MissedDeletionTest {
  @SeededTest
  void idleConsumersLearnOfADeletionWhoseNoticesWereLost(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<Integer> replicaIds = run.selectReplicas(1);
    run.handOff(Keys.LOWER, replicaIds);
    run.handOff(Keys.UPPER, replicaIds);
    List<Consumer> consumers = replicaIds.stream().map(id -> createConsumer(run, id)).toList();
    run.runFor(Duration.ofSeconds(5));
    consumers.forEach(consumer -> assertThat(consumer.pollNow(1)).isEmpty());

    List<FrameRules.Rule> faults =
        replicaIds.stream()
            .map(id -> Frames.isTo(id).and(Frames.hasCommand(StreamCommand::hasDelete)))
            .map(run.getFrameRules()::dropFirst)
            .toList();
    run.getModel().getHistory().addDeletionRequest(run.getTopic().name());
    run.await(run.getAdmin().deleteTopicAsync(run.getTopic().name()));
    run.runFor(Duration.ofSeconds(5));

    assertThat(faults).allMatch(FrameRules.Rule::hasMatched);
    for (Consumer consumer : consumers) {
      assertThatThrownBy(() -> consumer.pollNow(1)).hasMessageContaining("TOPIC_NOT_FOUND");
    }
  }

  private static Consumer createConsumer(ScriptedRun run, int brokerId) {
    RangelogClient client =
        run.createClient(config -> config.setRack(run.getScenario().getRack(brokerId)))
            .getSession()
            .client();
    return run.await(
        client.createConsumerAsync(
            run.getTopic().name(), StartPosition.earliest(), ConsumerOptions.createDefault()));
  }
}
