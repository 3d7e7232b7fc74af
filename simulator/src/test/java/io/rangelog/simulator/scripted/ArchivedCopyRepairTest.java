package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.StoreSteps.describeTopic;
import static io.rangelog.simulator.scripted.StoreSteps.readRecords;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.simulator.scenario.ArchivePlan;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While the store fails, the local copies of an archived stream are its only readable ones. */
class ArchivedCopyRepairTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesOfDeadBrokersAreReplacedWhileTheStoreFails(boolean brokerFailsFirst) {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(ArchivePlan.FIRST_SEED + 1)
                .setBrokerCount(9)
                .setRepairDelay(Duration.ofSeconds(5)),
            TopicSettings.getDefaultInstance());
    cluster.handOff(Keys.LOWER, List.of(0, 1, 2));
    cluster.sendRecord(0, Keys.LOWER);
    cluster.handOff(Keys.LOWER, List.of(3, 4, 5));
    cluster.handOff(Keys.UPPER, List.of(3, 4, 5));
    cluster.runForSeconds(15);
    assertThat(describeTopic(cluster).getArchivedSizeBytes()).isPositive();
    if (brokerFailsFirst) {
      destroyBrokers(cluster, List.of(0, 1));
    }

    ObjectStore failingStore =
        new RoutedObjectStore(
            (_, key) -> {
              throw new IOException("injected failure of " + key);
            });
    cluster
        .getBrokers()
        .forEach(broker -> cluster.getArchive().setView(broker.getBrokerId(), failingStore));
    cluster.runForSeconds(60);
    destroyBrokers(cluster, brokerFailsFirst ? List.of(2) : List.of(0, 1, 2));

    assertThat(readRecords(cluster)).containsExactly("0");
  }

  private static void destroyBrokers(UncheckedCluster cluster, List<Integer> brokerIds) {
    for (int brokerId : brokerIds) {
      cluster.getBrokers().get(brokerId).destroy();
      cluster.runForSeconds(40);
    }
  }
}
