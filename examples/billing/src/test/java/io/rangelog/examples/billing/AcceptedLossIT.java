package io.rangelog.examples.billing;

import static io.rangelog.examples.billing.PostgresServer.executeStatement;
import static io.rangelog.examples.billing.PostgresServer.queryColumn;
import static io.rangelog.examples.testing.ExampleFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.examples.testing.ExampleFixture;
import io.rangelog.examples.testing.ExampleProcess;
import io.rangelog.localcluster.LocalBrokerProcess;
import io.rangelog.localcluster.LocalCluster;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The worker process on a cluster that has lost two of its three disks. */
@Timeout(300)
class AcceptedLossIT {
  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  @Test
  void workerReportsTheLossAndBillsLaterCharges(@TempDir Path directory) throws Exception {
    String jdbcUrl = POSTGRES.createSchema();
    executeStatement(jdbcUrl, Files.readString(Path.of("schema.sql")));
    try (ExampleFixture fixture = new ExampleFixture(directory)) {
      LocalCluster cluster = fixture.getCluster();
      cluster.startBrokers(3);
      cluster.waitUntilReady();
      try (RangelogClient client = RangelogClient.connect(cluster.getBootstrap())) {
        TopicSettings settings = TopicSettings.newBuilder().setAutoscale(false).build();
        client.getAdmin().createTopic("charges", 1, settings);
        sendCharge(client, "before");
        loseMajority(cluster, client, directory);
        sendCharge(client, "after");
      }

      ExampleProcess worker =
          fixture.startProcess(BillingWorker.class, cluster.getBootstrap(), jdbcUrl);

      waitUntil(
          "the worker exits or bills the later charge",
          () ->
              !worker.process().isAlive()
                  || queryColumn(jdbcUrl, "SELECT account FROM account_totals").contains("after"));
      assertThat(queryColumn(jdbcUrl, "SELECT account FROM account_totals")).contains("after");
      assertThat(worker.readErrorOutput()).contains("Continuing after charges that may be lost");
    }
  }

  /** Only a follower survives, because a leader that keeps running loses nothing. */
  private static void loseMajority(LocalCluster cluster, RangelogClient client, Path directory)
      throws Exception {
    TopicState topic = client.getAdmin().describeTopic("charges", /* includeRanges= */ true);
    List<Integer> replicaIds = topic.getStreamsList().getLast().getReplicaBrokerIdsList();
    List<LocalBrokerProcess> lostBrokers =
        replicaIds.subList(0, 2).stream().map(cluster::getBroker).toList();
    for (LocalBrokerProcess broker : lostBrokers) {
      broker.pause();
    }
    for (LocalBrokerProcess broker : lostBrokers) {
      broker.kill();
    }
    for (LocalBrokerProcess broker : lostBrokers) {
      Files.move(broker.getDataDirectory(), directory.resolve("lost-" + broker.getId()));
      client.getAdmin().declareBrokerLost(broker.getId(), /* acceptDataLoss= */ true);
    }
    cluster.startBrokers(3);
  }

  private static void sendCharge(RangelogClient client, String account) {
    try (Producer producer = client.createProducer("charges")) {
      producer.send(account.getBytes(UTF_8), "5".getBytes(UTF_8)).join();
    }
  }
}
