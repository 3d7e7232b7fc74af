package io.rangelog.simulator;

import io.rangelog.protocol.HashInterval;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulator.cluster.Redundancy;
import io.rangelog.simulator.fault.LossBudget;
import io.rangelog.simulator.fault.LossOperator;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.observation.TopicView;
import io.rangelog.simulator.scenario.ArchivePlan;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.scenario.TopicPlan;
import io.rangelog.simulator.workload.Workload;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What must happen, in order, once the faults have stopped. */
record Convergence(
    Scheduler scheduler,
    Workload workload,
    ClusterModel model,
    Redundancy redundancy,
    LossBudget lossBudget,
    LossOperator lossOperator,
    SimulationScenario scenario) {
  /** Bounds each stage. It exceeds the longest send timeout and the longest consumer lag. */
  private static final long STAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(90);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long REPAIR_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(330);

  /** Exceeds the future start time of any read plus the clock skew, so final records follow it. */
  private static final long SETTLE_NANOS = TimeUnit.SECONDS.toNanos(4);

  void awaitTopics() {
    waitUntilEmpty("topic creation", workload::findMissingTopics);
  }

  void awaitAllStages() {
    awaitTopics();
    workload.stop();
    waitUntilEmpty("client calls", workload::findPendingCalls);
    // New records would wake a consumer that missed a commit notice, and hide that it was stalled.
    waitUntilEmpty("idle consumers", this::findUnreadRecords);
    waitUntilEmpty("idle groups", workload::findUnprocessedGroupRecords);
    scheduler.runFor(SETTLE_NANOS);
    for (TopicPlan plan : scenario.topics()) {
      workload.sendFinalRecords(plan.topic(), findRanges(plan.topic()));
    }
    waitUntilEmpty("final sends", workload::findUnacknowledgedFinalRecords);
    waitUntilEmpty("running consumers", workload::findUnreadFinalRecords);
    waitUntilEmpty("running groups", workload::findUnprocessedGroupRecords);
    workload.startFinalGroupChecks();
    waitUntilEmpty("balanced groups without lag", workload::findUnsettledGroups);
    workload.finishReaders();
    waitUntilEmpty("reads to the end", workload::findUnfinishedReaders);
    waitUntilEmpty("pending operations", this::findTopicsWithOperations);
    scenario.topics().forEach(plan -> workload.startFinalRead(plan.topic()));
    waitUntilEmpty("final reads", workload::findUnfinishedReaders);
    waitUntilEmpty("final lookups", workload::findPendingLookups);
    waitUntilEmpty("replacement of machines", lossOperator::listMachinesToReplace);
    waitUntilEmpty("start of brokers", redundancy::findStoppedBrokers);
    waitWhileShrinking("repair of lost data", this::findLossRepairWork);
    List<StreamModel> endedStreams =
        model.getStreams().stream()
            .filter(stream -> stream.isClosed() || stream.isRemoved())
            .toList();
    waitUntilEmpty(
        "repair and deletion",
        () -> endedStreams.stream().filter(stream -> !isSettled(stream)).toList());
    waitWhileShrinking(
        "replication and rack spread",
        () ->
            Stream.concat(
                    redundancy.findMissingCopies().stream(), redundancy.findRackDeficits().stream())
                .toList());
    waitUntilEmpty("readiness", redundancy::findUnreadyBrokers);
  }

  /** Describes, for each running read, the first acknowledged record that it lacks. */
  private List<String> findUnreadRecords() {
    return workload.getActiveReads().stream()
        .flatMap(
            read ->
                model.getHistory().getRecords().stream()
                    .filter(record -> isUnread(read, record))
                    .limit(1)
                    .map(record -> read + " lacks " + record))
        .toList();
  }

  private boolean isUnread(Read read, SentRecord record) {
    if (read.hasReceived(record)
        || !read.getFilter().matchesRecord(record)
        || !record.isAcknowledged()
        || !record.getTopic().equals(read.getTopic())) {
      return false;
    }
    long position = Objects.requireNonNull(model.findValidOccurrence(record)).position();
    return !read.mayStartAfter(record, position, scheduler.getNowNanos());
  }

  /** Rack repairs share the repair slots, so they count as progress while a loss is unrepaired. */
  private List<String> findLossRepairWork() {
    List<String> losses = lossBudget.findUnrepairedLosses();
    return losses.isEmpty()
        ? losses
        : Stream.concat(losses.stream(), redundancy.findRackDeficits().stream()).toList();
  }

  /**
   * Returns whether a stream is on no disk once it is removed or due for release, and otherwise
   * archived or on a full replica set.
   */
  private boolean isSettled(StreamModel stream) {
    boolean hasArchive = ArchivePlan.draw(scenario.seed()).isPresent();
    // The other topics have the default local retention, which outlasts the run.
    String topicName = model.getTopic(stream.getTopicId()).name();
    boolean isPlanned =
        scenario.topics().stream().anyMatch(plan -> plan.topic().name().equals(topicName));
    if (stream.isRemoved() || (hasArchive && isPlanned)) {
      return IntStream.range(0, scenario.brokerCount())
          .allMatch(brokerId -> stream.getDurablePosition(brokerId) == 0);
    }
    return hasArchive
        ? stream.getMetadata().isArchived()
        : stream.countCompleteReplicas() >= stream.getInitialBrokerIds().size();
  }

  private List<HashInterval> findRanges(HistoryTopic topic) {
    return model.getTopics().stream()
        .filter(view -> view.name().equals(topic.name()))
        .findFirst()
        .orElseThrow()
        .ranges();
  }

  private List<String> findTopicsWithOperations() {
    return model.getTopics().stream()
        .filter(topic -> topic.pendingOperationCount() > 0)
        .map(TopicView::name)
        .toList();
  }

  private void waitUntilEmpty(String stage, Supplier<List<?>> remainder) {
    long deadlineNanos = scheduler.getNowNanos() + STAGE_TIMEOUT_NANOS;
    while (!remainder.get().isEmpty()) {
      if (scheduler.getNowNanos() >= deadlineNanos) {
        throw new Violation(Property.CONVERGENCE, "%s did not finish: %s", stage, remainder.get());
      }
      scheduler.runFor(POLL_INTERVAL_NANOS);
    }
  }

  /** Repair is paced, so its timeout restarts whenever less remains than ever before. */
  private void waitWhileShrinking(String stage, Supplier<List<?>> remainder) {
    long deadlineNanos = 0;
    int minCount = Integer.MAX_VALUE;
    for (List<?> items = remainder.get(); !items.isEmpty(); items = remainder.get()) {
      if (items.size() < minCount) {
        minCount = items.size();
        deadlineNanos = scheduler.getNowNanos() + STAGE_TIMEOUT_NANOS;
      } else if (scheduler.getNowNanos() >= deadlineNanos) {
        throw new Violation(Property.CONVERGENCE, "%s made no progress: %s", stage, items);
      }
      scheduler.runFor(REPAIR_POLL_INTERVAL_NANOS);
    }
  }
}
