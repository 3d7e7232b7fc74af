package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static io.rangelog.simulator.scripted.UncheckedCluster.startSend;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulated.Frame;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.workload.ClientHost;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore keeps record 0 and drops record 1, and the replay of the history makes no progress. */
class ScopeReplayTest {
  private static final List<Integer> REPLICA_IDS = List.of(0, 1, 2);

  private UncheckedCluster cluster;
  private FrameRules.Rule replay;

  @SeededTest
  void readsAndNewSequencesDoNotWaitButAResendAndItsSuccessorsDo(long seed) {
    restoreWithoutReplay(seed);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
    assertThat(cluster.sendRecord(2, Keys.LOWER)).isEqualTo(SendResult.APPENDED);

    List<CompletableFuture<SendResult>> resends = startSends(cluster.createHost(), 0, 1, 2, 3);
    SequencedProducer other =
        cluster.await(cluster.createClient().createProducerAsync(UncheckedCluster.TOPIC, "other"));
    cluster.runForSeconds(10);
    assertThat(cluster.await(startSend(other, 9, Keys.LOWER))).isEqualTo(SendResult.APPENDED);
    assertThat(resends).noneMatch(CompletableFuture::isDone);
    assertThat(cluster.getHealth().getFindingsList()).noneMatch(Findings::isUnavailable);

    replay.release();

    assertThat(resends)
        .map(cluster::await)
        .containsExactly(
            SendResult.DUPLICATE, SendResult.APPENDED, SendResult.DUPLICATE, SendResult.APPENDED);
    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .containsExactly("0", DATA_LOST, "2", "9", "1", "3");
  }

  @SeededTest
  void successorOfAFailedLeaderStillRebuildsTheScope(long seed) {
    restoreWithoutReplay(seed);
    for (BrokerHost broker : cluster.getBrokers(REPLICA_IDS)) {
      assertThat(cluster.sendRecord(2 + broker.getBrokerId(), Keys.LOWER))
          .isEqualTo(SendResult.APPENDED);
      broker.crash();
      broker.start();
      cluster.runForSeconds(5);
    }
    List<CompletableFuture<SendResult>> resends = startSends(cluster.createHost(), 0, 1, 2, 3, 4);
    cluster.runForSeconds(2);

    replay.release();

    resends.forEach(cluster::await);
    assertThat(cluster.readToEnd(StartPosition.earliest()))
        .containsExactly("0", DATA_LOST, "2", "3", "4", "1");
  }

  @SeededTest
  void rangesSplitAndMoveDuringTheReplay(long seed) {
    restoreWithoutReplay(seed);

    cluster.await(
        cluster
            .getAdmin()
            .forceOperationsAsync(UncheckedCluster.TOPIC, ForceOperations.Kind.SPLIT, 2));
    cluster.handOff(Keys.LOWER, List.of(1, 2, 0));
    assertThat(cluster.sendRecord(2, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    cluster.handOff(Keys.LOWER, List.of(2, 0, 1));
    List<CompletableFuture<SendResult>> resends = startSends(cluster.createHost(), 0, 1, 2);
    cluster.runForSeconds(5);
    assertThat(resends).noneMatch(CompletableFuture::isDone);
    assertThat(cluster.getHealth().getFindingsList()).isEmpty();
    replay.release();

    assertThat(resends)
        .map(cluster::await)
        .containsExactly(SendResult.DUPLICATE, SendResult.APPENDED, SendResult.DUPLICATE);
    cluster.runForSeconds(5);
    FrameRules.Rule transfers =
        new FrameRules(cluster.getNetwork()).record(Frames.hasType(FrameType.TRANSFER_REQUEST));
    cluster.runForSeconds(2);
    assertThat(transfers.getMatches())
        .noneMatch(frame -> parseRequest(frame).hasFetchProducerState());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorContinuesTheReplay(boolean isFailover) {
    cluster = new UncheckedCluster(1, REPLICA_IDS.size());
    cluster.sendRecord(0, Keys.LOWER);
    long firstPosition = cluster.createHost().getProcess().getWallClockNanos();
    for (List<Integer> replicaIds : List.of(List.of(1, 2, 0), List.of(2, 0, 1))) {
      cluster.runForSeconds(3);
      cluster.handOff(Keys.LOWER, replicaIds);
    }
    cluster.sendRecord(1, Keys.LOWER);
    cluster.runForSeconds(3);
    FrameRules rules = new FrameRules(cluster.getNetwork());
    replay = rules.hold(isBlockRequest(position -> position > firstPosition));
    UncheckedCluster.startOnNewMachines(UncheckedCluster.takeSnapshots(cluster.getBrokers()));
    cluster.declareRestore();
    cluster.runForSeconds(5);
    FrameRules.Rule repeatedReads =
        rules.hold(isBlockRequest(position -> position <= firstPosition));

    if (isFailover) {
      cluster.getBrokers().get(getLeaderId()).crash();
    } else {
      int leaderId = getLeaderId();
      cluster.handOff(Keys.LOWER, List.of((leaderId + 1) % 3, (leaderId + 2) % 3, leaderId));
    }
    replay.release();

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(repeatedReads.getMatches()).isEmpty();
  }

  @SeededTest
  void replayAsksNoBrokerThatIsDeclaredLost(long seed) {
    cluster = new UncheckedCluster(seed, REPLICA_IDS.size());
    int recordCount = 9;
    for (int sequence = 0; sequence < recordCount; sequence++) {
      cluster.sendRecord(sequence, Keys.LOWER);
      cluster.handOff(Keys.LOWER, List.of(sequence % 3, (sequence + 1) % 3, (sequence + 2) % 3));
    }
    cluster.destroyAndAccept(List.of(0, 1));
    long startNanos = cluster.getWallClockNanos();

    assertThat(cluster.sendRecord(recordCount - 1, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);

    // In virtual time. Each request to a destroyed broker takes two seconds.
    assertThat(Duration.ofNanos(cluster.getWallClockNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(2));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/resend-waits-for-whole-history.md",
      withExceptions = AssertionError.class)
  void waitOfAResendDoesNotGrowWithTheBytesOfHistory() {
    assertThat(countReplayRequests(/* recordCount= */ 80))
        .isLessThan(2 * countReplayRequests(/* recordCount= */ 10));
  }

  /** The requests are sequential, so their count measures the wait. */
  private int countReplayRequests(int recordCount) {
    cluster = new UncheckedCluster(1, REPLICA_IDS.size());
    SequencedProducer producer = cluster.createProducer(cluster.createHost());
    byte[] key = Keys.LOWER.getBytes(StandardCharsets.UTF_8);
    byte[] value = new byte[64 << 10];
    new SplittableRandom(1).nextBytes(value);
    for (int sequence = 0; sequence < recordCount; sequence++) {
      cluster.await(producer.trySend(sequence, key, value));
    }
    cluster.runForSeconds(3);
    var backups = UncheckedCluster.takeSnapshots(cluster.getBrokers());
    replay = new FrameRules(cluster.getNetwork()).record(isBlockRequest(_ -> true));
    UncheckedCluster.startOnNewMachines(backups);
    cluster.declareRestore();
    cluster.sendRecord(recordCount - 1, Keys.LOWER);
    return replay.getMatches().size();
  }

  private int getLeaderId() {
    TopicState topic =
        cluster.await(cluster.getAdmin().describeTopicAsync(UncheckedCluster.TOPIC, true));
    return topic.getStreamsList().stream()
        .filter(stream -> stream.getStreamId() == topic.getRanges(0).getStreamId())
        .findFirst()
        .orElseThrow()
        .getReplicaBrokerIds(0);
  }

  private static Predicate<Frame> isBlockRequest(LongPredicate afterPosition) {
    return Frames.hasType(FrameType.TRANSFER_REQUEST)
        .and(frame -> parseRequest(frame).hasFetchBlocks())
        .and(frame -> afterPosition.test(parseRequest(frame).getFetchBlocks().getAfterPosition()));
  }

  private static TransferRequest parseRequest(Frame frame) {
    return Messages.parse(TransferRequest.parser(), frame.payload());
  }

  private List<CompletableFuture<SendResult>> startSends(ClientHost host, int... sequences) {
    SequencedProducer producer = cluster.createProducer(host);
    return IntStream.of(sequences)
        .mapToObj(sequence -> startSend(producer, sequence, Keys.LOWER))
        .toList();
  }

  private void restoreWithoutReplay(long seed) {
    cluster = new UncheckedCluster(seed, REPLICA_IDS.size());
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds(3);
    var backups = UncheckedCluster.takeSnapshots(cluster.getBrokers());
    cluster.sendRecord(1, Keys.LOWER);
    replay = new FrameRules(cluster.getNetwork()).hold(isBlockRequest(_ -> true));
    UncheckedCluster.startOnNewMachines(backups);
    cluster.declareRestore();
  }
}
