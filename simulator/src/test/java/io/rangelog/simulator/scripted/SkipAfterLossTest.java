package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.TestWorker.GROUP;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import java.util.ArrayList;
import java.util.List;

/** A record is skipped after an accepted loss that the group's worker does not read. */
class SkipAfterLossTest {
  @SeededTest
  void workerWhoseKeysHaveNoLossAppliesALaterSkip(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 8);
    List<Integer> otherIds = cluster.selectNonMemberIds();
    List<Integer> memberIds = cluster.listShardMemberIds().subList(0, 3);
    cluster.handOff(Keys.LOWER, memberIds);
    cluster.handOff(Keys.UPPER, otherIds);
    List<GroupConsumer> workers = List.of(joinGroup(cluster), joinGroup(cluster));
    for (int count = 0; count < 2; count++) {
      workers.forEach(each -> assertThat(pollValues(cluster, each)).isEmpty());
    }
    cluster.sendRecord(0, Keys.LOWER);
    GroupConsumer worker =
        workers.stream()
            .filter(each -> !pollValues(cluster, each).isEmpty())
            .findFirst()
            .orElseThrow();
    cluster.sendRecord(1, Keys.LOWER);
    cluster.destroyAndAccept(otherIds);

    GroupAdmin admin = cluster.createClient().getGroupAdmin();
    byte[] key = Keys.LOWER.getBytes(UTF_8);
    assertThat(cluster.await(admin.skipBacklogAsync(TOPIC, GROUP, key)).recordCount()).isEqualTo(2);
    cluster.runForSeconds(3);
    cluster.sendRecord(2, Keys.LOWER);

    assertThat(pollValues(cluster, worker)).containsExactly("2");
  }

  private static GroupConsumer joinGroup(UncheckedCluster cluster) {
    return cluster.await(
        cluster.createClient().joinGroupAsync(TOPIC, GROUP, GroupOptions.createDefault()));
  }

  /** Polls for 5 s without a commit. */
  private static List<String> pollValues(UncheckedCluster cluster, GroupConsumer worker) {
    List<String> values = new ArrayList<>();
    for (int count = 0; count < 5; count++) {
      cluster.runForSeconds(1);
      ResumingConsumer.pollPastLosses(worker)
          .forEach(record -> values.add(new String(record.getValue(), UTF_8)));
    }
    return values;
  }
}
