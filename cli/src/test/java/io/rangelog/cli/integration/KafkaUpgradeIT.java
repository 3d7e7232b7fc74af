package io.rangelog.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Kafka producers repeat batches that a listener of the other release has stored. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaUpgradeIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path directory;
  private volatile boolean losesResponses;

  private interface Step {
    void run() throws Exception;
  }

  @AfterEach
  void killCluster() throws IOException {
    cluster.killBrokers();
  }

  @Test
  void producersStoreNothingTwiceAcrossUpgradeRollbackAndFinalization(
      @TempDir Path commandDirectory) throws Exception {
    PreviousRelease previous = PreviousRelease.build(commandDirectory);
    String startCommand =
        "cluster up --brokers=1 --kafka --set=warm-up=0s --dir=%s --jvm-option=%s"
            .formatted(directory, TestCluster.FAST_START_OPTION);
    cluster.attachCluster(directory, previous.tryCommand(startCommand, ""));
    cluster.runCommand("topic create parcels");
    try (KafkaProxy proxy =
            new KafkaProxy(
                Files.readString(directory.resolve("kafka-bootstrap")).strip(),
                _ -> losesResponses);
        KafkaProducer<String, String> oldProducer = KafkaReconnectIT.createProducer(proxy)) {
      repeatAcrossRestart(proxy, oldProducer, "upgraded", () -> cluster.startMissingBrokers(1));
      // It gets its ID from the new release.
      try (KafkaProducer<String, String> producer = KafkaReconnectIT.createProducer(proxy)) {
        repeatAcrossRestart(
            proxy,
            producer,
            "rolled-back",
            () -> previous.tryCommand(startCommand, "").requireSuccess());
      }
      repeatAcrossRestart(
          proxy,
          oldProducer,
          "finalized",
          () -> {
            cluster.startMissingBrokers(1);
            cluster.runCommand("cluster finalize-upgrade");
          });
    }

    assertThat(KafkaReconnectIT.readRecords(cluster, "parcels"))
        .containsExactly("key=upgraded", "key=rolled-back", "key=finalized");
  }

  private void repeatAcrossRestart(
      KafkaProxy proxy, KafkaProducer<String, String> producer, String value, Step startBroker)
      throws Exception {
    losesResponses = true;
    int lostCount = proxy.getLostCount();
    Future<?> result = producer.send(new ProducerRecord<>("parcels", "key", value));
    TestCluster.waitUntil(
        "the record is stored, and its response is lost",
        () ->
            proxy.getLostCount() > lostCount
                && KafkaReconnectIT.readRecords(cluster, "parcels").contains("key=" + value));
    cluster.getBroker(0).kill();
    startBroker.run();
    losesResponses = false;
    result.get();
  }
}
