package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.UncheckedCluster.startSend;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** A surviving block lists the sequences of lost records, which its producer had reported. */
class ReportedSequencesTest {
  private static final int LOST_RECORD_COUNT = 20;

  @SeededTest
  void rebuildStoresResendsAlthoughTheSurvivingStreamHasLowerPositions(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 8);
    List<Integer> lostIds = cluster.listShardMemberIds().subList(0, 3);
    List<Integer> survivingIds = cluster.selectNonMemberIds();
    cluster.handOff(Keys.LOWER, survivingIds.reversed());
    cluster.handOff(Keys.UPPER, survivingIds);
    cluster.handOff(Keys.LOWER, lostIds);
    cluster.getBrokers().forEach(broker -> broker.stepClock(-Duration.ofMinutes(10).toNanos()));
    cluster.runForSeconds(5);
    ClientHost host = cluster.createHost();
    SequencedProducer producer = cluster.createProducer(host);
    cluster.await(startSend(producer, 0, Keys.UPPER));
    IntStream.rangeClosed(1, LOST_RECORD_COUNT)
        .forEach(sequence -> cluster.await(startSend(producer, sequence, Keys.LOWER)));
    cluster.runForSeconds(6);
    cluster.await(startSend(producer, LOST_RECORD_COUNT + 1, Keys.UPPER));
    host.getProcess().crash();

    cluster.destroyAndAccept(lostIds);
    cluster.handOff(Keys.LOWER, survivingIds);

    assertThat(cluster.sendRecord(LOST_RECORD_COUNT, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(cluster.sendRecord(0, Keys.UPPER)).isEqualTo(SendResult.DUPLICATE);
  }
}
