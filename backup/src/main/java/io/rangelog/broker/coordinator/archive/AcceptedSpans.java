package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.proto.CopyList;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The spans that earlier accepted losses have given up, as the topic records of the brokers' copies
 * list them. They survive the loss of a shard's log before its next restore point.
 */
final class AcceptedSpans {
  private final Map<Long, Set<Snapshot.Run>> lostRunsByTopicId = new HashMap<>();

  AcceptedSpans(List<CopyList.Copy> localCopies) {
    for (CopyList.Copy copy : localCopies) {
      StreamDescriptor stream = copy.getStream();
      lostRunsByTopicId
          .computeIfAbsent(stream.getTopicId(), _ -> new HashSet<>())
          .addAll(stream.getTopic().getLostRunsList());
    }
  }

  /**
   * Returns whether {@code manifest} has a run that is not lost, and each of those was given up.
   */
  boolean containsStream(CopyList.Copy manifest) {
    Set<Snapshot.Run> lostRuns =
        lostRunsByTopicId.getOrDefault(manifest.getStream().getTopicId(), Set.of());
    List<SealedRun> runs =
        manifest.getClosure().getRunsList().stream()
            .filter(run -> !run.getLost() && run.getEndPosition() > run.getStartPosition())
            .toList();
    return !runs.isEmpty() && runs.stream().allMatch(run -> isCovered(run, lostRuns));
  }

  private static boolean isCovered(SealedRun run, Set<Snapshot.Run> lostRuns) {
    IntervalSet lostKeys =
        IntervalSet.copyOf(
            lostRuns.stream()
                .filter(
                    lost ->
                        lost.getStartPosition() <= run.getStartPosition()
                            && run.getEndPosition() <= lost.getEndPosition())
                .map(lost -> HashInterval.fromProto(lost.getInterval()))
                .toList());
    return IntervalSet.of(HashInterval.fromProto(run.getInterval())).subtract(lostKeys).isEmpty();
  }
}
