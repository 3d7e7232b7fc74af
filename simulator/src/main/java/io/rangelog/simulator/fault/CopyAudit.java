package io.rangelog.simulator.fault;

import io.rangelog.simulator.cluster.RunningBroker;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.Verification;
import java.util.ArrayList;
import java.util.List;

/** Reads every block that metadata lists on one broker process, to see whether damage remains. */
final class CopyAudit {
  private final int brokerId;
  private final RunningBroker broker;
  private final List<StreamModel> damagedStreams = new ArrayList<>();
  private int remainingStreamCount;

  CopyAudit(int brokerId, RunningBroker broker, List<StreamModel> streams) {
    this.brokerId = brokerId;
    this.broker = broker;
    this.remainingStreamCount = streams.size();
    broker
        .dataLoop()
        .execute(() -> streams.forEach(stream -> verifyStream(stream, BlockBoundary.START)));
  }

  boolean isRunningOn(RunningBroker current) {
    return broker.equals(current) && remainingStreamCount > 0;
  }

  boolean isClean() {
    return remainingStreamCount == 0 && damagedStreams.isEmpty();
  }

  List<StreamModel> getDamagedStreams() {
    return damagedStreams;
  }

  private void finishStream(StreamModel stream, boolean damaged) {
    remainingStreamCount--;
    if (damaged) {
      damagedStreams.add(stream);
    }
  }

  /** Metadata does not show that the copy of an open stream is lost until the stream is closed. */
  private static boolean isOpenWithCommittedBlocks(StreamModel stream) {
    return !stream.isClosed() && stream.computeMajorityPosition() > 0;
  }

  private void verifyStream(StreamModel stream, BlockBoundary start) {
    if (stream.getDurablePosition(brokerId) == 0) {
      finishStream(stream, isOpenWithCommittedBlocks(stream));
      return;
    }
    broker
        .storage()
        .verify(
            stream.getStreamId(),
            start,
            result -> {
              // Blocks above a closed end are never read, and never repaired.
              if (result.next() == Verification.Next.NOTHING
                  || result.end().position() >= stream.getEndPosition()) {
                finishStream(
                    stream, result.end().position() == 0 && isOpenWithCommittedBlocks(stream));
              } else if (result.next() == Verification.Next.DAMAGED_BLOCK) {
                finishStream(stream, /* damaged= */ true);
              } else {
                verifyStream(stream, result.end());
              }
            });
  }
}
