package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health.Finding;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A health report counts a copy only after a report about it. */
class CopyEvidenceTest {
  private final FakeCluster cluster = new FakeCluster(3);
  private OpenStream stream;
  private FakeBroker follower;

  @BeforeEach
  void createTopic() {
    cluster.createTopic(1);
    cluster.setUniformTraffic(10);
    cluster.runForSeconds(3);
    stream = cluster.getStream();
    follower = cluster.getReplica(stream, 2);
  }

  @Test
  void copyOfAJustClosedStreamDoesNotCountBeforeItIsComplete() {
    follower.setAlive(false);
    cluster.runForSeconds(3);
    cluster.dropsCommand = (id, command) -> id == follower.brokerId && command.hasClose();
    follower.restartProcess();
    cluster.waitUntilReplaced(stream, 2);

    assertThat(listFindings())
        .extracting(Finding::getKind, Finding::getMissingBrokerIdsList)
        .containsExactly(tuple(Finding.Kind.HISTORY_UNDER_REPLICATED, List.of(follower.brokerId)));
  }

  @Test
  void reportWaitsForTheAnswersToAClosure() {
    cluster.dropsCommand = (_, command) -> command.hasClose();
    follower.restartProcess();
    cluster.waitUntilReplaced(stream, 2);
    cluster.dropsCommand = (_, _) -> false;

    assertThat(listFindings()).isEmpty();
  }

  @Test
  void newCoordinatorCountsNoFollowerBeforeTheLeadersStatus() {
    cluster.setUniformTraffic(0);
    follower.running = false;
    cluster.commandDelayNanos = 50_000_000;
    cluster.replaceCoordinator();

    assertThat(listFindings(stream.getLeaderId())).anyMatch(Findings::isUnavailable);
  }

  @Test
  void newCoordinatorWaitsForTheLeadersStatusBeforeItRefusesAStop() {
    cluster.commandDelayNanos = 50_000_000;
    cluster.replaceCoordinator();

    assertThat(listFindings(stream.getLeaderId())).noneMatch(Findings::isUnavailable);
  }

  private List<Finding> listFindings(Integer... stoppedIds) {
    List<ControlResponse> responses = new ArrayList<>();
    cluster.sendRequest(
        ControlRequest.newBuilder()
            .setGetHealth(GetHealth.newBuilder().addAllBrokerIds(List.of(stoppedIds))),
        responses::add);
    cluster.waitUntil(() -> !responses.isEmpty(), 2);
    return responses.getFirst().getHealth().getFindingsList();
  }
}
