package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Producer;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.SentRecord;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class HandoffAnnouncementTest {
  @SeededTest
  void idleKeyFollowsTwoHandoffsWithoutAResendOrALookup(long seed) {
    ScriptedRun run = new RunBuilder(seed).start();
    List<String> keys = ForwardedRun.createKeyPerBroker(run, run.getScenario().brokerCount());
    TestProducer producer = run.startProducer("producer");
    keys.forEach(producer::sendAndWait);
    FrameRules.Rule lookups =
        run.getFrameRules().record(frame -> Frames.parseRequest(frame).hasGetRoutes());

    run.handOff(keys.getFirst(), List.of(1, 2, 3));
    run.handOff(keys.getFirst(), List.of(2, 3, 4));
    FrameRules.Rule requests =
        run.getFrameRules().record(Frames.produces(producer.send(keys.getFirst())));
    producer.waitForSends();

    assertThat(requests.getMatches()).singleElement().matches(Frames.isTo(2));
    assertThat(lookups.getMatches()).isEmpty();
    assertThat(run.finish()).hasSize(keys.size() + 1);
  }

  @SeededTest
  void clientsOfOtherTopicsAreToldNothing(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    run.handOff(Keys.LOWER, List.of(0, 1, 2));
    run.await(run.getAdmin().createTopicAsync("other", 48, TopicSettings.getDefaultInstance()));
    Producer other =
        run.await(
            run.createClient(config -> config).getSession().client().createProducerAsync("other"));
    for (int index = 0; index < 20; index++) {
      SentRecord record =
          run.getModel()
              .getHistory()
              .createRecord(
                  new HistoryTopic("other", run.getTopic().retentionNanos()),
                  "other",
                  "key-" + index,
                  10);
      record.startSend(run.getNowNanos());
      run.await(other.trySend(record.encodeKey(), record.encodeValue()));
    }
    TestProducer current = run.startProducer("current");
    current.sendAndWait(Keys.LOWER);
    FrameRules.Rule rejections =
        run.getFrameRules().record(Frames.hasType(FrameType.PRODUCE_REJECTION));

    run.handOff(Keys.LOWER, List.of(1, 2, 0));

    assertThat(rejections.getMatches())
        .map(Frame::getDestinationHost)
        .containsExactly(current.getHost().getHost());
  }
}
