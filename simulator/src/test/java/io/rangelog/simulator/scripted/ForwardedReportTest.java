package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.simulator.history.SentRecord;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A producer that forgets its acknowledged spans leaves a gap in its row on every broker. */
@Execution(ExecutionMode.CONCURRENT)
class ForwardedReportTest {
  @SeededTest
  void spansSurviveAChangeOfForwarderButNotARestartOfALeader(long seed) {
    ForwardedRun forwarded = new ForwardedRun(seed);
    ScriptedRun run = forwarded.run;
    int brokerId = forwarded.selectForwarderWithoutKeys();
    long firstSequence = findFirstReportedSequence(forwarded);

    run.getBroker(brokerId).crash();
    run.runFor(Duration.ofSeconds(2));
    assertThat(findFirstReportedSequence(forwarded)).isEqualTo(firstSequence);

    forwarded.producer.stopTraffic();
    int earlierRecordCount = forwarded.producer.getRecords().size();
    run.getBroker(brokerId).start();
    // The client forgets the failure of its path, and so opens a channel at once.
    run.runFor(Duration.ofSeconds(12));
    run.handOff(
        forwarded.keys.get(brokerId),
        IntStream.range(brokerId, brokerId + 3)
            .map(id -> id % ForwardedRun.BROKER_COUNT)
            .boxed()
            .toList());
    forwarded.producer.startTraffic(forwarded.keys, ForwardedRun.SEND_INTERVAL);
    run.runFor(Duration.ofMillis(200));
    assertThat(forwarded.isDirect(brokerId)).isFalse();
    assertThat(findFirstReportedSequence(forwarded)).isGreaterThanOrEqualTo(earlierRecordCount);
  }

  private static long findFirstReportedSequence(ForwardedRun forwarded) {
    SentRecord record = forwarded.producer.send(forwarded.keys.getFirst());
    FrameRules.Rule requests = forwarded.run.getFrameRules().record(Frames.produces(record));
    forwarded.run.waitUntil("the acknowledgement", record::isAcknowledged);
    requests.release();
    ChannelBatch batch = new ChannelBatch(requests.getMatches().getFirst().payload());
    do {
      assertThat(batch.readFrame()).isTrue();
    } while (batch.getType() != FrameType.PRODUCE);
    return new ProduceRequest(batch.copyPayload()).readSection().sequences().getFirst(0);
  }
}
