package io.rangelog.broker.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.proto.ScopeChange;
import io.rangelog.broker.metadata.proto.TopicRecord;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScopeRecordsTest {
  private static final int KEY_COUNT = 200;

  private final ProducerIdRemapping scopes = new ProducerIdRemapping();
  private long lossEpoch;

  @Test
  void recordsOfSeveralStreamsRestoreTheMasksOfEveryPosition() {
    loseRuns(/* startPosition= */ 100);
    TopicRecord outdated = createRecord(HashInterval.ALL, /* mayMerge= */ true);
    loseRuns(/* startPosition= */ 200);
    TopicRecord lower = createRecord(new HashInterval(0, 9), /* mayMerge= */ true);
    TopicRecord upper = createRecord(new HashInterval(10, KEY_COUNT), /* mayMerge= */ true);

    TopicRecord.Builder combined = outdated.toBuilder();
    ScopeRecords.combineChanges(List.of(outdated, lower, upper, lower), combined);
    ProducerIdRemapping restored = new ProducerIdRemapping();
    restored.restoreChanges(combined.build());

    assertThat(lower.getScopeChangesList()).hasSize(20);
    assertThat(restored.countAppliedChanges()).isEqualTo(scopes.countAppliedChanges());
    for (long hash = 0; hash <= KEY_COUNT; hash++) {
      for (long position : List.of(150L, 250L)) {
        assertThat(computeMask(restored, hash, position))
            .isNotZero()
            .isEqualTo(computeMask(scopes, hash, position));
      }
    }
  }

  @Test
  void longListIsOmittedBeforeFinalization() {
    loseRuns(/* startPosition= */ 100);
    assertThat(ScopeRecords.hasChanges(createRecord(HashInterval.ALL, /* mayMerge= */ false)))
        .isFalse();
  }

  private void loseRuns(long startPosition) {
    for (long hash = 0; hash < KEY_COUNT; hash++) {
      scopes.addLostRun(
          new Run(hash, new HashInterval(hash, hash + 1), 1, 2, 2, /* lost= */ true), ++lossEpoch);
    }
    scopes.startRebuilds(HashInterval.ALL, startPosition);
  }

  private TopicRecord createRecord(HashInterval keys, boolean mayMerge) {
    TopicRecord.Builder record = TopicRecord.newBuilder();
    ScopeRecords.writeChanges(scopes, IntervalSet.of(keys), mayMerge, record);
    return record.build();
  }

  private static long computeMask(ProducerIdRemapping remapping, long hash, long position) {
    return remapping.getChanges(new HashInterval(hash, hash)).getFirst().value().stream()
        .filter(change -> change.getStartPosition() < position)
        .mapToLong(ScopeChange::getIdMask)
        .reduce(0, (first, second) -> first ^ second);
  }
}
