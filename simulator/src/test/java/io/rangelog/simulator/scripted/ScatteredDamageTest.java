package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Every broker's disk is damaged at once, at different offsets, so every byte has an intact copy.
 */
@Execution(ExecutionMode.CONCURRENT)
class ScatteredDamageTest {
  private static final int BROKER_COUNT = 3;
  private static final String LOG_FILES = "wal-.*";
  private static final String SHARD_FILE = "state-raft-shard-0-.*";

  private ScriptedRun run;
  private TestProducer producer;

  private record ByteLocation(String fileName, long offset) {}

  @SeededTest
  void flippedBitInEachWriteAheadLogNeedsNoCommand(long seed) {
    startCluster(new RunBuilder(seed));
    sendRecordsToNewStreams();

    restartBrokers(
        broker -> {
          ByteLocation location = findRecord(broker, LOG_FILES, broker.getBrokerId());
          broker.getDisk().flipBit(location.fileName(), location.offset() * Byte.SIZE);
        });

    assertAllRecordsStored();
  }

  @SeededTest
  void flippedBitInEachManifestCatalogAndSnapshotNeedsNoCommand(long seed) {
    startCluster(new RunBuilder(seed).setSnapshotThresholdBytes(256));
    sendRecordsToNewStreams();
    run.runFor(DiskFiles.CHECKPOINT_DELAY);

    restartBrokers(
        broker -> {
          for (String name : listFiles(broker, "manifest|catalog-.*|state-.*")) {
            long sizeBytes = broker.getDisk().getFileSizeBytes(name);
            DiskFiles.flipBit(broker, name, sizeBytes, seed * BROKER_COUNT + broker.getBrokerId());
          }
        });

    assertAllRecordsStored();
  }

  @SeededTest
  void flippedBitInEachCopyOfAnOpenStreamNeedsNoCommand(long seed) {
    startCluster(new RunBuilder(seed));
    IntStream.range(0, 5).forEach(_ -> producer.sendAndWait(Keys.UPPER));
    run.runFor(DiskFiles.CHECKPOINT_DELAY);

    restartBrokers(
        broker -> {
          ByteLocation location = findRecord(broker, ".*\\.data", broker.getBrokerId());
          broker.getDisk().flipBit(location.fileName(), location.offset() * Byte.SIZE);
        });

    assertAllRecordsStored();
  }

  @SeededTest
  void blockThatIsDamagedInEachCopyIsRebuiltByMajority(long seed) {
    StreamModel stream = closeStreamWithLargeBlock(seed);

    restartBrokers(
        broker -> {
          for (int offset = 200 + 10 * broker.getBrokerId(); offset < 900; offset += 100) {
            broker
                .getDisk()
                .flipBurst(DiskFiles.findDataFile(broker, stream), (long) offset * Byte.SIZE);
          }
        });

    assertAllRecordsStored();
  }

  @SeededTest
  void blockThatIsDamagedInBothRemainingCopiesIsRebuilt(long seed) {
    StreamModel stream = closeStreamWithLargeBlock(seed);

    restartBrokers(
        broker -> {
          String name = DiskFiles.findDataFile(broker, stream);
          if (broker.getBrokerId() == 0) {
            broker.getDisk().truncateFile(name, 0);
          } else {
            broker.getDisk().flipBit(name, 300L * broker.getBrokerId() * Byte.SIZE);
          }
        });

    assertAllRecordsStored();
  }

  @SeededTest
  void destroyedBlockOfOneStreamInEachWriteAheadLogLosesNoRecord(long seed) {
    startCluster(new RunBuilder(seed));
    for (int index = 0; index < 6; index++) {
      producer.sendAndWait(Keys.UPPER);
      run.runFor(Duration.ofMillis(100));
    }

    restartBrokers(
        broker -> {
          ByteLocation location = findRecord(broker, LOG_FILES, 1 + broker.getBrokerId());
          broker.getDisk().flipBurst(location.fileName(), location.offset() * Byte.SIZE);
        });
    acceptPossibleLoss();

    assertAllRecordsStored();
  }

  /** The later records are in streams that only Raft entries behind the damage describe. */
  @SeededTest
  void destroyedWritesInEachWriteAheadLogLoseNoRecord(long seed) {
    startCluster(new RunBuilder(seed));
    sendRecordsToNewStreams();

    restartBrokers(
        broker -> {
          ByteLocation start = findRecord(broker, LOG_FILES, 2 * broker.getBrokerId());
          ByteLocation end = findRecord(broker, LOG_FILES, 2 * broker.getBrokerId() + 2);
          broker.getDisk().flipBurst(start.fileName(), start.offset() * Byte.SIZE);
          for (ByteLocation write : findText(broker, start.fileName(), "raft-shard-0")) {
            if (write.offset() > start.offset() && write.offset() < end.offset()) {
              broker.getDisk().flipBurst(write.fileName(), write.offset() * Byte.SIZE);
            }
          }
        });
    acceptPossibleLoss();

    assertAllRecordsStored();
  }

  @SeededTest
  void destroyedEntryInEachRaftFileLosesNoRecord(long seed) {
    startCluster(new RunBuilder(seed));
    sendRecordsToNewStreams();
    run.runFor(DiskFiles.CHECKPOINT_DELAY);

    restartBrokers(
        broker -> {
          String name = DiskFiles.findFile(broker, SHARD_FILE);
          long offset = broker.getDisk().getFileSizeBytes(name) * (broker.getBrokerId() + 1) / 4;
          for (int index = 0; index < 100; index++) {
            broker.getDisk().flipBit(name, (offset + index) * Byte.SIZE);
          }
        });
    acceptPossibleLoss();

    assertAllRecordsStored();
  }

  private void startCluster(RunBuilder builder) {
    run = builder.setBrokerCount(BROKER_COUNT).start();
    producer = run.startProducer("producer");
  }

  /** Sends two records to each of four consecutive streams. */
  private void sendRecordsToNewStreams() {
    for (int offset = 0; offset < 4; offset++) {
      run.handOff(Keys.UPPER, run.selectReplicas(offset));
      for (int index = 0; index < 2; index++) {
        run.runFor(Duration.ofMillis(500));
        producer.sendAndWait(Keys.UPPER);
      }
      run.runFor(Duration.ofMillis(500));
    }
  }

  private StreamModel closeStreamWithLargeBlock(long seed) {
    startCluster(new RunBuilder(seed));
    StreamModel stream = run.handOff(Keys.UPPER, run.selectReplicas(0));
    producer.setValueBytes(1_000);
    producer.sendAndWait(Keys.UPPER);
    run.handOff(Keys.UPPER, run.selectReplicas(1));
    run.runFor(DiskFiles.CHECKPOINT_DELAY);
    return stream;
  }

  private void restartBrokers(Consumer<BrokerHost> damageDisk) {
    List<BrokerHost> brokers = IntStream.range(0, BROKER_COUNT).mapToObj(run::getBroker).toList();
    brokers.forEach(BrokerHost::crash);
    brokers.forEach(damageDisk);
    brokers.forEach(broker -> run.getModel().recordDiskLoss(broker.getBrokerId()));
    brokers.forEach(BrokerHost::start);
    run.runFor(Duration.ofSeconds(5));
  }

  /** No broker can prove what its destroyed writes held. */
  private void acceptPossibleLoss() {
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      if (run.listAwaitedBrokerIds().contains(brokerId)) {
        run.declareLost(brokerId, /* acceptDataLoss= */ true);
        run.runFor(Duration.ofSeconds(5));
      }
    }
  }

  private void assertAllRecordsStored() {
    assertThat(run.finish()).containsExactlyElementsOf(producer.getRecords());
  }

  private ByteLocation findRecord(BrokerHost broker, String filePattern, int recordIndex) {
    byte[] value = producer.getRecords().get(recordIndex).encodeValue();
    return findText(broker, filePattern, new String(value, ISO_8859_1)).getFirst();
  }

  private static List<ByteLocation> findText(BrokerHost broker, String filePattern, String text) {
    List<ByteLocation> locations = new ArrayList<>();
    for (String name : listFiles(broker, filePattern)) {
      Pattern.compile(text, Pattern.LITERAL)
          .matcher(new String(DiskFiles.readFile(broker, name), ISO_8859_1))
          .results()
          .forEach(match -> locations.add(new ByteLocation(name, match.start())));
    }
    return locations;
  }

  private static List<String> listFiles(BrokerHost broker, String pattern) {
    return broker.getDisk().listFiles().stream().filter(name -> name.matches(pattern)).toList();
  }
}
