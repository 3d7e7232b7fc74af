package io.rangelog.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs the seeds from -Draft.firstSeed on, -Draft.seedCount of them. */
class RaftSimulationTest {
  @Test
  void keepsSafetyAndConvergesUnderFaultsAndMembershipChurn() {
    runSeeds(RaftSimulation::new);
  }

  @Test
  void keepsEverySurvivingEntryThroughRebootsAndRestores() {
    runSeeds(
        seed -> new RaftSimulation(seed).enableReboots(),
        "store restored",
        "leader after a unanimous ballot");
  }

  private static void runSeeds(LongFunction<RaftSimulation> factory, String... expectedEvents) {
    long firstSeed = Long.getLong("raft.firstSeed", 0);
    long seedCount = Long.getLong("raft.seedCount", 300);
    Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
    Map<String, Long> eventCounts = new ConcurrentSkipListMap<>();

    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .forEach(
            seed -> {
              try {
                factory
                    .apply(seed)
                    .run()
                    .forEach((name, count) -> eventCounts.merge(name, count, Long::sum));
              } catch (AssertionError | RuntimeException e) {
                failures.put(seed, e);
              }
            });

    System.out.println("Raft simulation of " + seedCount + " seeds: " + eventCounts);
    if (!failures.isEmpty()) {
      Map.Entry<Long, Throwable> first = failures.entrySet().iterator().next();
      throw new AssertionError(
          ("%d of %d seeds failed: %s; replay with: mvn -pl consensus test -Dtest=RaftSimulationTest"
                  + " -Draft.seedCount=1 -Draft.firstSeed=%d")
              .formatted(
                  failures.size(),
                  seedCount,
                  failures.keySet().stream().limit(20).toList(),
                  first.getKey()),
          first.getValue());
    }
    if (seedCount >= 100) {
      assertThat(eventCounts.keySet()).containsAll(List.of(expectedEvents));
      assertThat(eventCounts)
          .containsKeys(
              "durable entries truncated",
              "removal of the leader",
              "unsynced write lost",
              "REMOVAL_NOTICE",
              "SNAPSHOT_CHUNK",
              "TIMEOUT_NOW");
    }
  }

  @Test
  void convergesWhenBacklogEndsInRemovalOfLeader() {
    assertThat(new RaftSimulation(8130).run()).containsKey("removal of the leader");
  }

  @Test
  void replaysSeedExactly() {
    assertThat(new RaftSimulation(7).run()).isEqualTo(new RaftSimulation(7).run());
  }
}
