package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.ProtocolStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leader that receives records faster than its outbound link can replicate them. */
class ReplicationBacklogTest {
  private static final int VALUE_BYTES = 64 << 10;
  private static final int RECORD_COUNT_PER_PRODUCER = 60;

  /** After this time without an answer, a client may fail records with KEY_UNAVAILABLE. */
  private static final Duration UNAVAILABLE_TIMEOUT = Duration.ofSeconds(3);

  @Test
  void handoffEndsBeforeItsKeysCountAsUnavailable() {
    ScriptedRun run = startCluster(4 << 20);
    List<TestProducer> producers = sendBursts(run, 4);

    assertThat(measureHandoff(run)).isLessThan(UNAVAILABLE_TIMEOUT);
    producers.forEach(TestProducer::waitForSends);
    assertThat(run.finish()).hasSize(producers.size() * RECORD_COUNT_PER_PRODUCER);
  }

  @Test
  void handoffBelowTenMegabitsPerSecondEndsBeforeItsKeysCountAsUnavailable() {
    List<Duration> durations = new ArrayList<>();
    for (int kibibytesPerSecond : List.of(768, 896, 1024, 1152)) {
      ScriptedRun run = startCluster(kibibytesPerSecond << 10);
      sendBursts(run, 4);
      durations.add(measureHandoff(run));
    }

    assertThat(durations).allMatch(duration -> duration.compareTo(UNAVAILABLE_TIMEOUT) < 0);
  }

  @Test
  void leaderWithFourMegabitsPerSecondIsNotRecovered() {
    ScriptedRun run = startCluster(512 << 10);

    sendBursts(run, 4);
    run.runFor(Duration.ofSeconds(10));

    assertThat(run.getStepCount(ProtocolStep.FENCE_COMMAND)).as("fence commands").isZero();
  }

  /** A leader reports a stall at once, as the lack of a quorum. */
  @Test
  void burstAboveHalfOfTheMemoryLimitCausesNoStall() {
    ScriptedRun run = startCluster(2 << 20);

    List<LeaderStatus> statuses = new ArrayList<>();
    run.getNetwork()
        .addObserver(
            new FrameObserver() {
              @Override
              public void onSend(Frame frame) {
                if (frame.type() == FrameType.PEER_CONTROL) {
                  statuses.addAll(
                      Messages.parse(PeerFrame.parser(), frame.payload())
                          .getLeaderMessage()
                          .getReports()
                          .getLeaderStatusesList());
                }
              }
            });

    List<TestProducer> producers = sendBursts(run, 8);
    producers.forEach(TestProducer::waitForSends);

    assertThat(statuses).isNotEmpty().allMatch(LeaderStatus::getHasQuorum);
    assertThat(run.getStepCount(ProtocolStep.FENCE_COMMAND)).as("fence commands").isZero();
    assertThat(run.finish()).hasSize(producers.size() * RECORD_COUNT_PER_PRODUCER);
  }

  /** Lets the backlog grow for 1 s, and returns the duration of a change of leader. */
  private static Duration measureHandoff(ScriptedRun run) {
    run.runFor(Duration.ofSeconds(1));
    long startNanos = run.getNowNanos();
    run.handOff(Keys.UPPER, run.selectReplicas(2));
    return Duration.ofNanos(run.getNowNanos() - startNanos);
  }

  private static ScriptedRun startCluster(long leaderBytesPerSecond) {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).useDefaultStorage().start();
    run.handOff(Keys.UPPER, run.selectReplicas(0));
    // The limit applies only to new connections, so the unused replication links must close.
    run.runFor(Duration.ofSeconds(10));
    List<Integer> replicaIds = run.selectReplicas(1);
    run.getNetwork()
        .setBandwidth(Hosts.formatBrokerHost(replicaIds.getFirst()), leaderBytesPerSecond);
    run.handOff(Keys.UPPER, replicaIds);
    return run;
  }

  private static List<TestProducer> sendBursts(ScriptedRun run, int producerCount) {
    List<TestProducer> producers =
        IntStream.range(0, producerCount)
            .mapToObj(index -> run.startProducer("producer" + index))
            .toList();
    for (TestProducer producer : producers) {
      producer.setValueBytes(VALUE_BYTES);
      IntStream.range(0, RECORD_COUNT_PER_PRODUCER).forEach(_ -> producer.send(Keys.UPPER));
    }
    return producers;
  }
}
