package io.rangelog.cli.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.CommandResult;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.localcluster.LocalBrokerProcess;
import io.rangelog.protocol.proto.ForceOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Two of three disks are destroyed, and an outbox sends all its records again. */
class LostRecordRetryIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path directory;

  @AfterEach
  void killBrokers() throws IOException {
    cluster.killBrokers();
  }

  @Test
  void exactlyTheLostRecordsAreStoredAgain() throws Exception {
    cluster.startCluster(directory.resolve("cluster"), 3);
    cluster.runCommand("topic create parcels --ranges=8");
    try (RangelogClient client = cluster.connectClient()) {
      SequencedProducer outbox = client.createProducer("parcels", "outbox");
      assertThat(sendRecords(outbox, 0, 1000)).containsOnly(SendResult.APPENDED);
      // Its restart closes the streams, and health then tells when it holds them whole.
      cluster.getBroker(2).kill();
      cluster.startMissingBrokers(3);
      waitUntilHealthy(client);
      cluster.getBroker(2).kill();
      assertThat(sendRecords(outbox, 1000, 2000)).containsOnly(SendResult.APPENDED);

      for (LocalBrokerProcess broker : List.of(cluster.getBroker(0), cluster.getBroker(1))) {
        broker.kill();
        Files.move(broker.getDataDirectory(), directory.resolve("destroyed-" + broker.getId()));
      }
      cluster.getBroker(2).start();
      client.getAdmin().declareBrokerLost(0, true);
      client.getAdmin().declareBrokerLost(1, true);

      assertThat(sendRecords(outbox, 2000, 2100)).containsOnly(SendResult.APPENDED);
      cluster.startMissingBrokers(3);
      waitUntilHealthy(client);
      client.getAdmin().forceOperations("parcels", ForceOperations.Kind.HANDOFF, 8);
      assertThat(sendRecords(outbox, 0, 1000)).containsOnly(SendResult.DUPLICATE);
      assertThat(sendRecords(outbox, 1000, 2000)).containsOnly(SendResult.APPENDED);
      cluster.getBroker(2).kill();
      assertThat(sendRecords(outbox, 0, 2100)).containsOnly(SendResult.DUPLICATE);
    }

    assertThat(consumeAcrossLosses().lines())
        .containsExactlyInAnyOrderElementsOf(NumberedRecords.createInput(0, 2100).lines().toList());
  }

  private String consumeAcrossLosses() throws Exception {
    StringBuilder output = new StringBuilder();
    TestCluster.waitUntil(
        "the consumer has passed all losses",
        () -> {
          CommandResult result =
              cluster.tryCommand(
                  "consume parcels --from=earliest --until-end --cursor-file="
                      + directory.resolve("cursor"),
                  "");
          output.append(result.output());
          if (result.exitCode() != 0) {
            assertThat(result.error()).contains("DATA_LOST");
          }
          return result.exitCode() == 0;
        });
    return output.toString();
  }

  private static void waitUntilHealthy(RangelogClient client) throws Exception {
    try {
      TestCluster.waitUntil(
          "the cluster is healthy", () -> client.getAdmin().getHealth().getFindingsCount() == 0);
    } catch (AssertionError e) {
      throw new AssertionError("findings: " + client.getAdmin().getHealth().getFindingsList(), e);
    }
  }

  private static List<SendResult> sendRecords(SequencedProducer producer, int start, int end) {
    List<CompletableFuture<SendResult>> futures =
        IntStream.range(start, end)
            .mapToObj(
                number ->
                    producer.send(
                        number,
                        NumberedRecords.getKey(number).getBytes(UTF_8),
                        Integer.toString(number).getBytes(UTF_8)))
            .toList();
    return futures.stream().map(CompletableFuture::join).toList();
  }
}
