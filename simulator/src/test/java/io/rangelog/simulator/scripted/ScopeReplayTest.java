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
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.workload.ClientHost;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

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
    replay =
        new FrameRules(cluster.getNetwork())
            .hold(
                Frames.hasType(FrameType.TRANSFER_REQUEST)
                    .and(
                        frame ->
                            Messages.parse(TransferRequest.parser(), frame.payload())
                                .hasFetchBlocks()));
    UncheckedCluster.startOnNewMachines(backups);
    cluster.declareRestore();
  }
}
