package io.rangelog.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.consensus.proto.VoteResponse;
import org.junit.jupiter.api.Test;

class LossEvidenceTest {
  private static final MemberId LAGGING = new MemberId(0, 1, 1);
  private static final MemberId LATEST = new MemberId(1, 1, 1);

  private final LossEvidence evidence = new LossEvidence();

  @Test
  void onlyTheCandidateWithTheLatestLogTakesAnAnnouncedTermForLost() {
    addResponse(LAGGING, 1, 3);
    addResponse(LATEST, 2, 3);

    assertThat(evidence.isCommittedEntryMissing(LAGGING)).isFalse();
    assertThat(evidence.isCommittedEntryMissing(LATEST)).isTrue();
  }

  @Test
  void announcedTermThatALogHoldsIsNotLost() {
    addResponse(LAGGING, 1, 2);
    addResponse(LATEST, 2, 1);

    assertThat(evidence.isCommittedEntryMissing(LATEST)).isFalse();
  }

  private void addResponse(MemberId responder, long lastTerm, long announcedTerm) {
    evidence.addResponse(
        responder,
        VoteResponse.newBuilder()
            .setLastIndex(5)
            .setLastTerm(lastTerm)
            .setAnnouncedTerm(announcedTerm)
            .build());
  }
}
