package io.rangelog.simulator.scripted;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.observation.TopicView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** The seals that a script can start on the range of {@link Keys#UPPER}, each with its steps. */
enum Seal {
  SPLIT,
  MERGE,
  HANDOFF,
  RECOVERY;

  List<SealStep> getSteps() {
    return switch (this) {
      case SPLIT, MERGE ->
          List.of(
              SealStep.PLAN_COMMITTED,
              SealStep.SPLIT_OR_MERGE_ASSIGNED,
              SealStep.SPLIT_OR_MERGE_MARKER_APPENDED,
              SealStep.SPLIT_OR_MERGE_MARKER_COMMITTED,
              SealStep.SPLIT_OR_MERGE_REPORTED,
              SealStep.SEAL_COMMITTED);
      case HANDOFF ->
          addOpenSteps(
              SealStep.PLAN_COMMITTED,
              SealStep.PREPARE_ASSIGNED,
              SealStep.PRODUCER_STATE_REQUESTED,
              SealStep.PREPARE_REPORTED,
              SealStep.END_ASSIGNED,
              SealStep.END_MARKER_APPENDED,
              SealStep.END_MARKER_COMMITTED,
              SealStep.END_REPORTED);
      case RECOVERY ->
          addOpenSteps(
              SealStep.FENCE_SENT,
              SealStep.FENCE_REPORTED,
              SealStep.COPY_SENT,
              SealStep.BLOCKS_REQUESTED);
    };
  }

  /**
   * Starts the seal in a topic with two ranges on one stream, and returns its completion condition.
   *
   * @param targetIds the new replicas, if this is a handoff
   */
  BooleanSupplier start(ScriptedRun run, TestProducer producer, List<Integer> targetIds) {
    StreamModel source = run.getOwner(Keys.UPPER);
    return switch (this) {
      case SPLIT -> expectRangeCount(run.startOperation(ForceOperations.Kind.SPLIT), 3);
      case MERGE -> expectRangeCount(run.startOperation(ForceOperations.Kind.MERGE), 1);
      case HANDOFF -> expectRangeCount(run.startHandoff(Keys.UPPER, targetIds), 2);
      case RECOVERY -> {
        startRecovery(run, producer, source.getInitialBrokerIds());
        yield source::isClosed;
      }
    };
  }

  private static List<SealStep> addOpenSteps(SealStep... earlierSteps) {
    List<SealStep> steps = new ArrayList<>(List.of(earlierSteps));
    steps.addAll(EnumSet.range(SealStep.SEAL_COMMITTED, SealStep.OPEN_REPORTED));
    return steps;
  }

  private static BooleanSupplier expectRangeCount(
      CompletableFuture<TopicState> call, int rangeCount) {
    return () -> call.isDone() && call.join().getRangeCount() == rangeCount;
  }

  /**
   * Causes a false suspicion, so that all three replicas are running and a stall leaves a quorum.
   * Their logs have three different lengths, so that the recovery must copy blocks.
   */
  private static void startRecovery(
      ScriptedRun run, TestProducer producer, List<Integer> replicaIds) {
    StreamModel stream = run.getOwner(Keys.UPPER);
    Predicate<Frame> isAppend =
        Frames.hasType(FrameType.STREAM_APPEND)
            .and(
                frame ->
                    Block.read(new WireReader(frame.payload())).getStreamId()
                        == stream.getStreamId());
    List<FrameRules.Rule> holds = new ArrayList<>();
    // The successor shares the connections, so the appends are held only until the closure.
    run.getModel()
        .addListener(
            new ClusterListener() {
              @Override
              public void onStreamChange(StreamModel changed, TopicView.Stream previous) {
                if (stream.isClosed()) {
                  holds.forEach(FrameRules.Rule::release);
                  holds.clear();
                }
              }
            });
    for (int followerId : replicaIds.subList(1, 3)) {
      holds.add(run.getFrameRules().hold(isAppend.and(Frames.isTo(followerId))));
      SentRecord record = producer.send(Keys.UPPER);
      run.waitUntil("the leader's append", () -> !run.getModel().getOccurrences(record).isEmpty());
      run.runFor(Duration.ofMillis(5));
    }
    run.getNetwork()
        .resetConnections(
            connection -> connection.hello().getKind() == ConnectionKind.PEER_REPLICATION);
  }
}
