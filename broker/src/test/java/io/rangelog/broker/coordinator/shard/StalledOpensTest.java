package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.rangelog.broker.coordinator.StalledOpens;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.protocol.HashInterval;
import java.util.List;
import org.junit.jupiter.api.Test;

class StalledOpensTest {
  /** A recovered target leaves an empty run, which is listed before that of its open source. */
  @Test
  void emptyRunDoesNotMakeItsPredecessorLookDeleted() {
    List<Run> runs =
        List.of(
            new Run(/* streamId= */ 2, HashInterval.ALL, 30, 30, 0, /* lost= */ false),
            new Run(/* streamId= */ 1, HashInterval.ALL, 10, 30, 0, /* lost= */ false));
    PendingOperation.Builder open =
        PendingOperation.newBuilder().setInterval(HashInterval.ALL.toProto());
    open.getOpenBuilder().setStartPosition(30);

    assertThat(StalledOpens.listDeletedRuns(runs, open.build()))
        .extracting(SealedRun::getStartPosition, SealedRun::getEndPosition)
        .containsExactly(tuple(0L, 10L));
  }
}
