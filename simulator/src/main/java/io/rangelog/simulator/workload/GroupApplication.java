package io.rangelog.simulator.workload;

import io.rangelog.client.Checkpoint;
import io.rangelog.client.CheckpointStore;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.DataLostException;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.StartPosition;
import io.rangelog.simulator.history.GroupHistory;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.ReadFilter;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.scenario.Draws;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One consumer group. Each of its instances joins, works for a while, leaves and joins again. */
final class GroupApplication {
  private static final long DESCRIBE_INTERVAL_NANOS = 500_000_000;

  private final RandomGenerator random;
  private final History history;
  private final GroupHistory group;
  private final ReaderStyle style;
  private final MemoryCheckpointStore store = new MemoryCheckpointStore();
  private final double irregularityProbability;
  private final long maxLifetimeNanos;
  private final boolean startedAtLatest;
  private int instanceCount;
  private int joinCount;
  private boolean draining;
  private @Nullable GroupDescription finalDescription;

  GroupApplication(
      RandomGenerator random,
      History history,
      HistoryTopic topic,
      String name,
      boolean mayFilter,
      long nowNanos) {
    this.random = random;
    this.history = history;
    Read.Start start = Draws.drawChance(random, 0.7) ? new Read.Earliest() : new Read.Latest();
    this.group = history.createGroup(topic, name, random.nextBoolean(), start, nowNanos);
    this.style = ReaderStyle.draw(random);
    group.getRead().setFilter(mayFilter ? style.filter() : ReadFilter.ALL);
    this.startedAtLatest = start instanceof Read.Latest;
    this.irregularityProbability = random.nextDouble(0.1);
    this.maxLifetimeNanos = Draws.drawNanos(random, 3_000, 200_000);
  }

  Application createInstance() {
    instanceCount++;
    return this::joinGroup;
  }

  /** Returns an application that lists the groups from time to time, which measures their lag. */
  Application createMonitor() {
    return this::scheduleListing;
  }

  /** Returns an application that describes the group until it has settled. */
  Application createFinalCheck() {
    return this::describeUntilSettled;
  }

  /** Ends lag, leaving and store failures. */
  void beginDraining() {
    draining = true;
  }

  boolean isDraining() {
    return draining;
  }

  GroupHistory getHistory() {
    return group;
  }

  RandomGenerator getRandom() {
    return random;
  }

  MemoryCheckpointStore getStore() {
    return store;
  }

  boolean isJoined() {
    return group.getRead().getResolvedNanos() != History.NEVER;
  }

  /** Describes the first acknowledged record that the group should have processed, and has not. */
  Optional<String> findUnprocessedRecord(long nowNanos) {
    Read read = group.getRead();
    return history.getRecords().stream()
        .filter(record -> !isExpired() && !group.hasProcessed(record) && record.isAcknowledged())
        .filter(record -> record.getTopic().equals(read.getTopic()))
        .filter(read.getFilter()::matchesRecord)
        .filter(record -> !group.maySkip(record))
        .filter(record -> !read.mayStartAfter(record, 0, nowNanos))
        .findFirst()
        .map(record -> group + " lacks " + record);
  }

  /** Returns whether every instance is a worker with its keys, and everything is committed. */
  boolean isSettled() {
    return isExpired()
        || (finalDescription != null
            && finalDescription.workers().size() == instanceCount
            && !finalDescription.rebalancing()
            && finalDescription.lag().timeUntilExpiry().isEmpty());
  }

  void requireAcceptedLoss(DataLostException failure) {
    history.requireAcceptedLoss(failure);
  }

  SentRecord findRecord(ConsumerRecord received) {
    return history.getRecordByValue(
        received.getArray(), received.getValueOffset(), received.getValueLength());
  }

  int drawPollRecordCount() {
    return draining ? Integer.MAX_VALUE : 1 + random.nextInt(style.maxPollRecordCount());
  }

  long drawLagNanos() {
    if (drawIrregularity() && Draws.drawChance(random, 0.2)) {
      // Long enough for some workers to be replaced between a poll and its commit.
      return Draws.drawNanos(random, 1_000, 10_000);
    }
    return !draining && style.maxLagNanos() > 0 && Draws.drawChance(random, 0.1)
        ? Draws.drawLogUniform(random, 1_000_000, style.maxLagNanos())
        : 0;
  }

  boolean drawIrregularity() {
    return !draining && Draws.drawChance(random, irregularityProbability);
  }

  private void joinGroup(ClientSession session) {
    String workerName = "worker" + joinCount++;
    GroupOptions options = drawOptions().withWorkerName(workerName);
    joinGroup(
        session,
        joinCount % 2 == 0
            ? options.withAssignmentListener(new CheckingListener(workerName))
            : options,
        workerName);
  }

  private void joinGroup(ClientSession session, GroupOptions options, String workerName) {
    boolean mayCreateAtLatest = startsAtLatest() && !isJoined();
    session.handleResult(
        session.client().joinGroupAsync(getTopicName(), group.getName(), options),
        consumer -> {
          group.getRead().markResolved(session.getNowNanos());
          GroupWorker worker =
              new GroupWorker(
                  this,
                  session,
                  consumer,
                  workerName,
                  (CheckingListener) options.assignmentListener());
          worker.awaitRecords();
          session
              .loop()
              .schedule(random.nextLong(maxLifetimeNanos), () -> rescale(session, worker));
        },
        failure -> {
          if (mayCreateAtLatest && isErasedGroupRefusal(failure)) {
            if (startsAtLatest() && !isJoined()) {
              group.changeStartToEarliest(session.getNowNanos());
            }
          } else {
            ClientSession.requireCode(failure, ErrorCode.TIMEOUT);
          }
          joinGroup(session, options.withStart(getStart()), workerName);
        });
  }

  /** After an accepted loss, a shard cannot tell a new group from one that the loss has erased. */
  private boolean isErasedGroupRefusal(Throwable failure) {
    return history.isLossAccepted()
        && ClientSession.hasCode(failure, ErrorCode.INVALID_ARGUMENT)
        && failure.toString().contains("may have erased its cursor");
  }

  /** With a store, that refusal comes from the first claim, and only if the store has no rows. */
  boolean isErasedStartRefusal(Throwable failure) {
    List<Checkpoint> rows = new ArrayList<>();
    store.updateCheckpoints(
        getTopicName(),
        group.getName(),
        stored -> {
          rows.addAll(stored);
          return stored;
        });
    return startedAtLatest
        && rows.isEmpty()
        && history.isLossAccepted()
        && ClientSession.hasCode(failure, ErrorCode.INVALID_ARGUMENT)
        && failure.toString().contains("the checkpoint store is new");
  }

  /** Deletes the group once its last refused worker has left, and joins it again from earliest. */
  void recreateGroup(ClientSession session) {
    group.changeStartToEarliest(session.getNowNanos());
    Runnable rejoin =
        () ->
            session
                .loop()
                .schedule(Draws.drawNanos(random, 1_000, 5_000), () -> joinGroup(session));
    session
        .loop()
        .schedule(
            DESCRIBE_INTERVAL_NANOS,
            () ->
                session.handleResult(
                    session
                        .client()
                        .getGroupAdmin()
                        .deleteGroupAsync(getTopicName(), group.getName()),
                    _ -> rejoin.run(),
                    failure -> {
                      ClientSession.requireCode(
                          failure,
                          ErrorCode.TIMEOUT,
                          ErrorCode.GROUP_NOT_EMPTY,
                          ErrorCode.GROUP_NOT_FOUND);
                      rejoin.run();
                    }));
  }

  private boolean startsAtLatest() {
    return group.getRead().getStart() instanceof Read.Latest;
  }

  private StartPosition getStart() {
    return startsAtLatest() ? StartPosition.latest() : StartPosition.earliest();
  }

  private void rescale(ClientSession session, GroupWorker worker) {
    if (!draining && !worker.wasRefused()) {
      worker.close();
      session.loop().schedule(Draws.drawNanos(random, 1, 5_000), () -> joinGroup(session));
    }
  }

  private GroupOptions drawOptions() {
    GroupOptions options =
        GroupOptions.createDefault()
            .withStart(getStart())
            .withSessionTimeout(Duration.ofMillis(random.nextLong(1_000, 5_000)))
            .withProcessingTimeout(Duration.ofNanos(Draws.drawNanos(random, 500, 10_000)))
            .withConsumerOptions(
                style.createOptions().withFilter(group.getRead().getFilter().toHeaderFilter()));
    return group.usesStore() ? options.withCheckpointStore(new FailingStore()) : options;
  }

  private final class FailingStore implements CheckpointStore {
    @Override
    public long readStoreId() {
      return store.readStoreId();
    }

    @Override
    public void updateCheckpoints(
        String topic, String name, UnaryOperator<List<Checkpoint>> update) {
      boolean fails = drawIrregularity();
      if (!fails || random.nextBoolean()) {
        store.updateCheckpoints(topic, name, update);
      }
      if (fails) {
        throw new GroupWorker.StoreException();
      }
    }
  }

  /** A listing commits barriers, which would wake a stalled consumer while the run drains. */
  private void scheduleListing(ClientSession session) {
    session
        .loop()
        .schedule(
            Draws.drawNanos(random, 2_000, 60_000),
            () -> {
              if (!draining) {
                session.handleResult(
                    session.client().getGroupAdmin().listGroupsAsync(getTopicName()),
                    _ -> scheduleListing(session),
                    failure -> ClientSession.requireCode(failure, ErrorCode.TIMEOUT));
              }
            });
  }

  private void describeUntilSettled(ClientSession session) {
    session.callUntilSuccess(
        () -> session.client().getGroupAdmin().describeGroupAsync(getTopicName(), group.getName()),
        description -> {
          finalDescription = description;
          if (!isSettled()) {
            session.loop().schedule(DESCRIBE_INTERVAL_NANOS, () -> describeUntilSettled(session));
          }
        });
  }

  private boolean isExpired() {
    return group.getRead().getExpiredNanos() != History.NEVER;
  }

  private String getTopicName() {
    return group.getRead().getTopic().name();
  }

  @Override
  public String toString() {
    return "%s with %d instances, last described as %s"
        .formatted(group, instanceCount, finalDescription);
  }
}
