package io.rangelog.simulator.checker;

import static io.rangelog.simulator.checker.Violations.assertViolation;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.rangelog.simulator.history.GroupHistory;
import io.rangelog.simulator.history.GroupHistory.Batch;
import io.rangelog.simulator.history.GroupHistory.Delivery;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.KeyLogs;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.SentRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Histories of one key with four records, which a batch names by index. */
class GroupCheckerTest {
  private static final HistoryTopic TOPIC = new HistoryTopic("topic", Long.MAX_VALUE);

  private final History history = new History();
  private final List<Delivery> log = createLog();
  private final GroupHistory group = createGroup(/* usesStore= */ false);
  private final GroupHistory storeGroup = createGroup(/* usesStore= */ true);

  @Test
  void acceptsAMoveAfterACommitAndARepeatOfUncommittedRecords() {
    commitBatch(pollBatch(group, "a", 1, 0));
    Batch lost = pollBatch(group, "b", 2, 1, 2);
    commitBatch(pollBatch(group, "c", 3, 1, 2, 3));
    group.addCommitStart(lost);

    assertThatCode(() -> checkGroup(group)).doesNotThrowAnyException();
  }

  @Test
  void rejectsARestartAfterAnUncommittedRecord() {
    pollBatch(group, "a", 1, 0, 1);
    pollBatch(group, "b", 2, 2);

    assertViolation(Property.GROUP, () -> checkGroup(group));
  }

  @Test
  void rejectsARepeatOfACommittedRecord() {
    commitBatch(pollBatch(group, "a", 1, 0, 1));
    pollBatch(group, "b", 2, 1);

    assertViolation(Property.GROUP, () -> checkGroup(group));
  }

  @Test
  void rejectsAPollByThePreviousOwner() {
    pollBatch(group, "b", 2, 0);
    pollBatch(group, "a", 1, 0);

    assertViolation(Property.GROUP, () -> checkGroup(group));
  }

  @Test
  void rejectsACommitByAReplacedWorker() {
    Batch lost = pollBatch(group, "a", 1, 0);
    pollBatch(group, "b", 2, 0);
    commitBatch(lost);

    assertViolation(Property.GROUP, () -> checkGroup(group));
  }

  @Test
  void rejectsRepeatedOutput() {
    Batch lost = pollBatch(storeGroup, "a", 1, 0);
    storeGroup.addOutput(pollBatch(storeGroup, "b", 2, 0), 0);
    storeGroup.addOutput(lost, 0);

    assertViolation(Property.GROUP, () -> checkGroup(storeGroup));
  }

  @Test
  void rejectsAGapInTheOutput() {
    pollBatch(storeGroup, "a", 1, 0);
    storeGroup.addOutput(pollBatch(storeGroup, "a", 1, 1), 0);

    assertViolation(Property.GROUP, () -> checkGroup(storeGroup));
  }

  private List<Delivery> createLog() {
    List<Delivery> deliveries = new ArrayList<>();
    for (int position = 1; position <= 4; position++) {
      SentRecord record = history.createRecord(TOPIC, "producer", "key", Integer.BYTES);
      record.startSend(0);
      deliveries.add(new Delivery(record, position));
    }
    return deliveries;
  }

  private GroupHistory createGroup(boolean usesStore) {
    return history.createGroup(TOPIC, "group", usesStore, new Read.Earliest(), 0);
  }

  private Batch pollBatch(GroupHistory target, String worker, long generation, int... indexes) {
    return target.addPoll(
        worker, generation, Arrays.stream(indexes).mapToObj(log::get).toList(), 0);
  }

  private void commitBatch(Batch batch) {
    group.addCommitStart(batch);
    group.addCommitSuccess(batch);
  }

  private void checkGroup(GroupHistory target) {
    GroupChecker.checkGroup(target, new KeyLogs(history));
  }
}
