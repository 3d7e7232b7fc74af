package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.proto.TransferResponse;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Retention has deleted a producer's record, so only the producer state knows of it. */
@Execution(ExecutionMode.CONCURRENT)
class ProducerStateLossTest {
  private ScriptedRun run;
  private SentRecord expired;
  private List<Integer> replicaIds;

  @SeededTest
  void newDiskIsNoCopyUntilItHasTheProducerState(long seed) {
    FrameRules.Rule pages = expireRecordAndHoldPages(seed);

    replaceDisk(replicaIds.getLast());

    assertThat(listFindings())
        .singleElement()
        .satisfies(
            finding -> {
              assertThat(finding.getKind()).isEqualTo(Finding.Kind.KEYS_UNDER_REPLICATED);
              assertThat(finding.getMissingBrokerIdsList()).containsExactly(replicaIds.getLast());
            });
    assertThat(listFindings(replicaIds.getFirst()))
        .map(Finding::getKind)
        .contains(Finding.Kind.KEYS_UNAVAILABLE);
    pages.release();
    run.pollUntil("a healthy cluster", () -> listFindings().isEmpty());
    replaceDisk(replicaIds.get(1));
    replaceDisk(replicaIds.getFirst());
    assertThat(run.startProducer("outbox").resendAndWait(expired))
        .isEqualTo(SentRecord.Outcome.DUPLICATE);
  }

  @SeededTest
  void lastCopyIsGivenUpOnlyWithAnAcceptedLoss(long seed) {
    FrameRules.Rule pages = expireRecordAndHoldPages(seed);
    for (int brokerId : replicaIds.reversed()) {
      replaceDisk(brokerId);
      run.declareLost(brokerId, /* acceptDataLoss= */ false);
      // The declaration must spread before the disk of the broker that took it is wiped.
      run.runFor(Duration.ofSeconds(1));
    }
    pages.release();

    run.pollUntil(
        "the demand of an accepted loss",
        () -> listFindings().stream().anyMatch(finding -> finding.getWait().getNeedsDataLoss()));
    SentRecord waiting =
        run.startProducer(TestProducer.appendFirstUse(run, "other")).send(Keys.UPPER);
    assertThatThrownBy(() -> run.declareLost(replicaIds.getFirst(), /* acceptDataLoss= */ false))
        .hasMessageContaining("--accept-data-loss");
    assertThat(waiting.isAcknowledged()).isFalse();

    run.declareLost(replicaIds.getFirst(), /* acceptDataLoss= */ true);

    run.waitUntil("the waiting record", waiting::isAcknowledged);
    assertThat(run.startProducer("outbox").resendAndWait(expired))
        .isEqualTo(SentRecord.Outcome.STALE_SEQUENCE);
  }

  private FrameRules.Rule expireRecordAndHoldPages(long seed) {
    run = new RunBuilder(seed).setBrokerCount(3).setRetention(Duration.ofSeconds(5)).start();
    expired = run.startProducer("outbox").sendAndWait(Keys.UPPER);
    StreamModel firstStream = run.getOwner(Keys.UPPER);
    run.waitUntil("the expiry of the first stream", firstStream::isRemoved);
    replicaIds = run.getReplicaIds(Keys.UPPER);
    return run.getFrameRules()
        .hold(
            frame ->
                frame.type() == FrameType.TRANSFER_RESPONSE
                    && Messages.parse(TransferResponse.parser(), frame.payload()).hasPage());
  }

  private void replaceDisk(int brokerId) {
    run.getBroker(brokerId).wipeDisk();
    run.getBroker(brokerId).start();
    run.runFor(Duration.ofSeconds(15));
  }

  private List<Finding> listFindings(Integer... stoppedIds) {
    return run.await(run.getAdmin().getHealthWithoutAsync(List.of(stoppedIds))).getFindingsList();
  }
}
