package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.ForceOperations;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A forced handoff to named brokers moves as many ranges as its count. */
class ForcedHandoffTest {
  private static final int RANGE_COUNT = 16;

  private final ScriptedRun run = new RunBuilder(1).setBrokerCount(6).start();
  private final List<Integer> sourceIds = run.getReplicaIds(Keys.LOWER);
  private final List<Integer> otherIds =
      IntStream.range(0, 6).filter(id -> !sourceIds.contains(id)).boxed().toList();

  @Test
  void countOfAllRangesEmptiesTheSource() {
    splitTopic();

    moveRanges(RANGE_COUNT, otherIds);

    assertThat(countLedRanges(otherIds.getFirst())).isEqualTo(RANGE_COUNT);
  }

  @Test
  void laterHandoffLeavesTheRangesOfAnEarlierOne() {
    run.handOff(Keys.LOWER, sourceIds);
    splitTopic();

    for (int offset = 0; offset < 3; offset++) {
      moveRanges(
          5,
          IntStream.range(offset, offset + 3).mapToObj(index -> otherIds.get(index % 3)).toList());
    }

    assertThat(otherIds).map(this::countLedRanges).containsExactly(5L, 5L, 5L);
  }

  @Test
  void handoffToASecondBrokerLeavesTheRangesOfTheFirst() {
    splitTopic();
    moveRanges(4, otherIds);

    moveRanges(4, otherIds.reversed());

    assertThat(countLedRanges(otherIds.getFirst())).isEqualTo(4);
  }

  /** The source keeps ten ranges that no handoff has placed. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/handoff-moves-fewer-ranges.md",
      withExceptions = AssertionError.class)
  void handoffToAThirdBrokerLeavesTheRangesOfTheFirstIfTheSecondHasOthers() {
    splitTopic();
    moveRanges(6, otherIds);
    moveRanges(2, sourceIds);
    assertThat(countLedRanges(otherIds.getFirst())).isEqualTo(4);

    moveRanges(4, otherIds.reversed());

    assertThat(countLedRanges(otherIds.getFirst())).as("ranges of the first broker").isEqualTo(4);
  }

  private void splitTopic() {
    run.await(
        run.getAdmin()
            .forceOperationsAsync(
                run.getTopic().name(), ForceOperations.Kind.SPLIT, RANGE_COUNT - 1));
  }

  private void moveRanges(int rangeCount, List<Integer> brokerIds) {
    run.await(
        run.getAdmin()
            .forceOperationsAsync(
                run.getTopic().name(),
                ForceOperations.newBuilder()
                    .setKind(ForceOperations.Kind.HANDOFF)
                    .setCount(rangeCount)
                    .addAllTargetBrokerIds(brokerIds)
                    .build()));
    run.waitForOperations();
  }

  /** The ranges are equally wide, so the top four bits of a key's hash identify its range. */
  private long countLedRanges(int leaderId) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> "key-" + index)
        .filter(key -> run.getReplicaIds(key).getFirst() == leaderId)
        .map(key -> Keys.hashKey(key) >>> 60)
        .distinct()
        .count();
  }
}
