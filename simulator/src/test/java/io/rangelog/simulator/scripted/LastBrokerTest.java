package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.TopicSettings;
import java.time.Duration;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class LastBrokerTest {
  @SeededTest
  void createsATopicAfterTheLossOfTheOtherBrokersIsAccepted(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    run.getBroker(1).destroy();
    run.getBroker(2).destroy();
    run.runFor(Duration.ofSeconds(5));
    run.declareLost(1, /* acceptDataLoss= */ true);
    run.declareLost(2, /* acceptDataLoss= */ true);

    var creation = run.getAdmin().createTopicAsync("new", 1, TopicSettings.getDefaultInstance());
    run.waitUntil("the creation ends", creation::isDone);

    assertThat(creation.join().getOpenStreamCount()).isOne();
  }
}
