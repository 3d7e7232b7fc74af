package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.ForceOperations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A 20 s stall or a kill of one broker, at each step of each seal, under load. */
@Execution(ExecutionMode.CONCURRENT)
class SealStallTest {
  private static final Duration STALL_DURATION = Duration.ofSeconds(20);
  private static final Duration MAX_DELIVERY_DELAY = Duration.ofMillis(1500);
  private static final Duration MAX_FOLLOWER_STALL_ACKNOWLEDGEMENT_DELAY = Duration.ofMillis(100);
  private static final Duration BUSY_SEND_INTERVAL = Duration.ofMillis(10);
  private static final Duration QUIET_SEND_INTERVAL = Duration.ofMillis(200);

  /** The role of the faulty broker. In a recovery, it refers to the successor once that exists. */
  enum Role {
    LEADER,
    FOLLOWER,
    COORDINATOR,
    LEADER_AND_COORDINATOR,
    TARGET_LEADER,
    TARGET_FOLLOWER
  }

  /** A loaded topic with two ranges on one stream, and consumers on each of its replicas. */
  private static final class Fixture {
    final ScriptedRun run;
    final List<Integer> sourceIds;
    final List<Integer> targetIds;
    final TestProducer producer;
    final List<TestConsumer> consumers;
    int faultyBrokerId;

    Fixture(long seed, Role role, int brokerCount) {
      run = new RunBuilder(seed).setBrokerCount(brokerCount).start();
      int sourceOffset = role == Role.LEADER_AND_COORDINATOR ? 0 : 1;
      sourceIds = run.selectReplicas(sourceOffset);
      targetIds = run.selectReplicas(sourceOffset + (brokerCount == 3 ? 1 : 3));
      run.handOff(Keys.UPPER, sourceIds);
      run.forceOperation(ForceOperations.Kind.SPLIT);
      consumers = run.startConsumers();
      producer = run.startProducer("producer");
      producer.startTraffic(Keys.ALL, BUSY_SEND_INTERVAL);
      run.runFor(Duration.ofMillis(300));
    }

    /**
     * Starts {@code seal}, applies {@code fault} at {@code step}, and returns the end condition.
     */
    BooleanSupplier injectFault(Seal seal, SealStep step, Role role, IntConsumer fault) {
      run.runAt(
          step,
          () -> {
            faultyBrokerId = findBrokerId(seal, role);
            fault.accept(faultyBrokerId);
          });
      BooleanSupplier isSealed = seal.start(run, producer, targetIds);
      run.waitForSteps();
      return isSealed;
    }

    private int findBrokerId(Seal seal, Role role) {
      List<Integer> replicaIds = seal == Seal.RECOVERY ? run.getReplicaIds(Keys.UPPER) : sourceIds;
      return switch (role) {
        case LEADER -> replicaIds.getFirst();
        case FOLLOWER -> replicaIds.getLast();
        case COORDINATOR, LEADER_AND_COORDINATOR -> run.getCoordinatorId();
        case TARGET_LEADER -> targetIds.getFirst();
        case TARGET_FOLLOWER -> targetIds.get(1);
      };
    }

    void finish(BooleanSupplier isSealed) {
      run.pollUntil("the seal", isSealed);
      assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
      TestConsumer.assertMaxDelay(consumers, producer, MAX_DELIVERY_DELAY);
    }
  }

  static List<Arguments> listStalls() {
    return listCases(EnumSet.allOf(Role.class));
  }

  static List<Arguments> listKills() {
    return listCases(EnumSet.of(Role.COORDINATOR, Role.LEADER_AND_COORDINATOR));
  }

  /** Each case has its own seeds: one for each three seeds of the other tests. */
  private static List<Arguments> listCases(Set<Role> roles) {
    List<Arguments> cases = new ArrayList<>();
    for (long round = 0; round < RunBuilder.listSeeds().count(); round += 3) {
      for (Seal seal : Seal.values()) {
        for (SealStep step : seal.getSteps()) {
          for (Role role : roles) {
            for (int brokerCount : listBrokerCounts(seal, step, role)) {
              cases.add(Arguments.of(seal, step, role, brokerCount, cases.size() + 1));
            }
          }
        }
      }
    }
    return cases;
  }

  /** Among three brokers the coordinator is always a replica, and no producer state is copied. */
  private static List<Integer> listBrokerCounts(Seal seal, SealStep step, Role role) {
    return switch (role) {
      case LEADER, FOLLOWER -> List.of(6);
      case COORDINATOR, LEADER_AND_COORDINATOR ->
          step == SealStep.PRODUCER_STATE_REQUESTED ? List.of(6) : List.of(3, 6);
      case TARGET_LEADER, TARGET_FOLLOWER -> seal == Seal.HANDOFF ? List.of(6) : List.of();
    };
  }

  @ParameterizedTest(name = "{0} at {1}: {2}, {3} brokers, seed {4}")
  @MethodSource("listStalls")
  void stallAtEachStepDelaysRecordsBriefly(
      Seal seal, SealStep step, Role role, int brokerCount, long seed) {
    Fixture fixture = new Fixture(seed, role, brokerCount);
    ScriptedRun run = fixture.run;
    BooleanSupplier isSealed =
        fixture.injectFault(seal, step, role, brokerId -> run.getProcess(brokerId).pause());

    Duration busyDuration = Duration.ofSeconds(2);
    run.runFor(busyDuration);
    fixture.producer.startTraffic(Keys.ALL, QUIET_SEND_INTERVAL);
    run.runFor(STALL_DURATION.minus(busyDuration));
    fixture.producer.startTraffic(Keys.ALL, BUSY_SEND_INTERVAL);
    assertThat(run.getProcess(fixture.faultyBrokerId).isPaused()).isTrue();
    run.getProcess(fixture.faultyBrokerId).resume();
    run.runFor(busyDuration);

    fixture.finish(isSealed);
    // A recovery may choose the stalled follower as the next leader, before its silence shows.
    if (role == Role.TARGET_FOLLOWER || (role == Role.FOLLOWER && seal != Seal.RECOVERY)) {
      assertThat(fixture.producer.getMaxAcknowledgementDelay())
          .isLessThanOrEqualTo(MAX_FOLLOWER_STALL_ACKNOWLEDGEMENT_DELAY);
    }
  }

  @ParameterizedTest(name = "{0} at {1}: {2}, {3} brokers, seed {4}")
  @MethodSource("listKills")
  void nextCoordinatorFinishesEachSeal(
      Seal seal, SealStep step, Role role, int brokerCount, long seed) {
    Fixture fixture = new Fixture(seed, role, brokerCount);
    ScriptedRun run = fixture.run;
    BooleanSupplier isSealed =
        fixture.injectFault(seal, step, role, brokerId -> run.getBroker(brokerId).crash());

    run.runFor(Duration.ofSeconds(2));
    assertThat(run.getCoordinatorId()).isNotEqualTo(fixture.faultyBrokerId);
    run.pollUntil("the seal", isSealed);
    run.waitForOperations();

    run.getBroker(fixture.faultyBrokerId).start();
    fixture.finish(isSealed);
  }
}
