package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Only two replicas have the producer state of expired history. One is wiped while the other is
 * down, so the successor of their stream cannot open.
 */
@Execution(ExecutionMode.CONCURRENT)
class LostProducerStateTest {
  private ScriptedRun run;
  private TestProducer expiredProducer;
  private SentRecord waitingRecord;
  private int holderId;
  private int wipedId;

  @SeededTest
  void keysWaitForTheLastCopyAndKeepItsDuplicates(long seed) {
    stallOpen(seed);

    run.getBroker(holderId).start();

    run.waitUntil("the acknowledgement", waitingRecord::isAcknowledged);
    assertThat(expiredProducer.resendAndWait(expiredProducer.getRecords().getFirst()))
        .isEqualTo(SentRecord.Outcome.DUPLICATE);
  }

  @SeededTest
  void keysContinueOnceTheLossOfTheLastCopyIsAccepted(long seed) {
    stallOpen(seed);

    run.getBroker(holderId).destroy();
    run.declareLost(holderId, /* acceptDataLoss= */ false);
    run.runFor(Duration.ofSeconds(5));
    assertThat(waitingRecord.isAcknowledged()).isFalse();
    run.declareLost(wipedId, /* acceptDataLoss= */ false);
    run.runFor(Duration.ofSeconds(5));
    assertThat(waitingRecord.isAcknowledged()).isFalse();
    run.declareLost(holderId, /* acceptDataLoss= */ true);

    run.waitUntil("the acknowledgement", waitingRecord::isAcknowledged);
    assertThat(expiredProducer.resendAndWait(expiredProducer.getRecords().getFirst()))
        .isIn(SentRecord.Outcome.DUPLICATE, SentRecord.Outcome.STALE_SEQUENCE);
  }

  @SeededTest
  void sourceThatDoesNotReplyIsNoLoss(long seed) {
    stallOpen(seed);
    FrameRules.Rule requests =
        run.getFrameRules()
            .hold(Frames.hasType(FrameType.TRANSFER_REQUEST).and(Frames.isTo(holderId)));
    run.getBroker(holderId).start();
    run.declareLost(wipedId, /* acceptDataLoss= */ false);
    run.runFor(Duration.ofSeconds(10));

    assertThat(waitingRecord.isAcknowledged()).isFalse();
    assertThat(run.await(run.getAdmin().getHealthWithoutAsync(List.of())).getFindingsList())
        .filteredOn(finding -> finding.getKind() == Finding.Kind.KEYS_UNAVAILABLE)
        .isNotEmpty()
        .noneMatch(finding -> finding.getWait().getNeedsDataLoss());
    requests.release();
    run.waitUntil("the acknowledgement", waitingRecord::isAcknowledged);
  }

  private void stallOpen(long seed) {
    run = new RunBuilder(seed).setRetention(Duration.ofSeconds(5)).start();
    expiredProducer = run.startProducer("expired");
    expiredProducer.sendAndWait(Keys.UPPER);
    StreamModel firstStream = run.handOff(Keys.UPPER, run.selectReplicas(4));
    List<Integer> replicaIds = run.selectReplicas(1);
    holderId = replicaIds.getFirst();
    wipedId = replicaIds.get(1);
    FrameRules.Rule firstCopy =
        run.getFrameRules()
            .hold(
                Frames.hasType(FrameType.TRANSFER_RESPONSE).and(Frames.isTo(replicaIds.getLast())));
    StreamModel secondStream = run.handOff(Keys.UPPER, replicaIds);
    run.waitUntil("the expiry of the first stream", firstStream::isRemoved);
    run.runFor(Duration.ofSeconds(10));
    FrameRules.Rule secondCopy =
        run.getFrameRules()
            .hold(Frames.hasType(FrameType.TRANSFER_REQUEST).and(Frames.isTo(holderId)));
    run.getBroker(replicaIds.get(1)).wipeDisk();
    run.getBroker(replicaIds.get(1)).start();
    run.waitUntil("the recovery", secondStream::isClosed);
    run.runFor(Duration.ofSeconds(4));
    run.getBroker(holderId).crash();
    firstCopy.release();
    secondCopy.release();
    waitingRecord = run.startProducer(TestProducer.appendFirstUse(run, "waiting")).send(Keys.UPPER);
    run.runFor(Duration.ofSeconds(25));

    assertThat(waitingRecord.isAcknowledged()).isFalse();
    assertThat(run.listAwaitedBrokerIds()).containsExactlyInAnyOrder(holderId, wipedId);
  }
}
