package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Admin;
import io.rangelog.client.Cursor;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A call that begins after a topic was recreated finds the new topic. */
class TopicNameTest {
  private static final String TOPIC = "recreated";

  private final ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();

  @Test
  void deposedCoordinatorResolvesNoName() {
    createTopic(run.getAdmin());
    int deposedId = run.getCoordinatorId();
    String deposedHost = Hosts.formatBrokerHost(deposedId);
    List<String> otherHosts =
        IntStream.range(0, 3)
            .filter(id -> id != deposedId)
            .mapToObj(Hosts::formatBrokerHost)
            .toList();
    ClientHost host = run.createClient(config -> config);
    RangelogClient client = host.getSession().client();
    run.getNetwork().partition(List.of(host.getHost()), otherHosts);
    run.await(client.getAdmin().describeTopicAsync(TOPIC, /* includeRanges= */ false));
    run.getProcess(deposedId).pause();
    run.getNetwork().partition(List.of(deposedHost), otherHosts);
    recreateTopic();
    Cursor cursor = run.await(createClient().resolveCursorAsync(TOPIC, StartPosition.earliest()));

    run.getProcess(deposedId).resume();
    CompletableFuture<Cursor> call = client.resolveCursorAsync(TOPIC, StartPosition.after(cursor));
    run.runFor(Duration.ofSeconds(1));
    run.getNetwork().heal();

    assertThat(run.await(call)).isEqualTo(cursor);
  }

  @Test
  void nameIsReusedOnlyAfterItsLeasesHaveEnded() {
    createTopic(run.getAdmin());
    run.getModel().getHistory().addDeletionRequest(TOPIC);
    run.await(run.getAdmin().deleteTopicAsync(TOPIC));
    long startNanos = run.getNowNanos();

    createTopic(run.getAdmin());

    assertThat(run.getNowNanos() - startNanos).isGreaterThan(Limits.NAME_LEASE_NANOS);
  }

  private void createTopic(Admin admin) {
    run.await(admin.createTopicAsync(TOPIC, 1, TopicSettings.getDefaultInstance()));
  }

  private void recreateTopic() {
    run.getModel().getHistory().addDeletionRequest(TOPIC);
    run.await(run.getAdmin().deleteTopicAsync(TOPIC));
    createTopic(run.getAdmin());
  }

  private RangelogClient createClient() {
    return run.createClient(config -> config).getSession().client();
  }
}
