package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ClientConfig;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.client.StartPosition;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.control.ControlClient;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.SetBrokerMode;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.scenario.ArchivePlan;
import io.rangelog.simulator.workload.ClientHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The only complete copy of an open stream is damaged in the middle. No record may be skipped
 * before an acceptance, or without {@code DATA_LOST} after it.
 */
class DamagedOpenStreamTest {
  private static final int RECORD_COUNT = 20;

  /** Exceeds the time until the scrub has read every block. */
  private static final int SCRUB_DELAY_SECONDS = 35;

  private static final List<String> ALL_VALUES =
      IntStream.range(0, RECORD_COUNT).mapToObj(Integer::toString).toList();

  enum ShardState {
    INTACT,
    /** One member survives, and holds the stream open. */
    OUTDATED,
    DESTROYED
  }

  enum Damage {
    ONE_BLOCK,
    TWO_BLOCKS,
    /** After damage to a state log, the stored markers are not trusted. */
    BLOCK_AND_STATE_LOG
  }

  private UncheckedCluster cluster;

  static List<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (ShardState shardState : ShardState.values()) {
      for (Damage damage : Damage.values()) {
        int seed = cases.size();
        boolean hasShortCopy = seed % 4 == 0;
        cases.add(Arguments.of(seed, shardState, damage, hasShortCopy, false));
        cases.add(Arguments.of(seed + 1, shardState, damage, !hasShortCopy, true));
      }
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("listCases")
  @Execution(ExecutionMode.CONCURRENT)
  void everyRecordIsReadOrLiesInAnAcceptedAndReportedLoss(
      long seed,
      ShardState shardState,
      Damage damage,
      boolean hasShortCopy,
      boolean isDetectedFirst) {
    cluster = new UncheckedCluster(seed, 9);
    acceptDamage(loseRecords(shardState, damage, hasShortCopy, isDetectedFirst, () -> {}));

    requireRecords(getExpectedLossCount(shardState, damage));
  }

  /**
   * The last two records are only behind the damage, so the copy and the backup are both needed.
   */
  @ParameterizedTest
  @MethodSource("listCases")
  @Execution(ExecutionMode.CONCURRENT)
  void damagedBlocksAreRepairedFromTheBackup(
      long seed,
      ShardState shardState,
      Damage damage,
      boolean hasShortCopy,
      boolean isDetectedFirst) {
    cluster = new UncheckedCluster(ArchivePlan.FIRST_SEED + seed, 9);

    acceptDamage(loseRecords(shardState, damage, hasShortCopy, isDetectedFirst, this::endBackup));

    requireRecords(/* lostCount= */ 0);
  }

  @ParameterizedTest
  @EnumSource(names = {"DECOMMISSIONING", "DECOMMISSIONED"})
  void damagedCopyOfALeavingBrokerIsRepairedFromTheBackup(BrokerMode mode) {
    cluster = new UncheckedCluster(ArchivePlan.FIRST_SEED + 1, 9);
    BrokerHost holder =
        loseRecords(ShardState.INTACT, Damage.TWO_BLOCKS, false, false, this::endBackup);
    for (BrokerMode step : List.of(BrokerMode.DECOMMISSIONING, mode)) {
      setMode(holder.getBrokerId(), step);
    }

    acceptDamage(holder);

    requireRecords(/* lostCount= */ 0);
  }

  /** Unlike the command, it does not wait until the broker has no roles. */
  private void setMode(int brokerId, BrokerMode mode) {
    ClientHost host = cluster.createHost();
    EventLoop loop = host.getProcess().createLoop("control");
    ClientConfig config =
        ClientConfig.createBuilder(List.of(Hosts.formatBrokerAddress(brokerId))).build();
    ControlClient control =
        new ControlClient(
            LoopContext.create(config, loop, cluster.getNetwork().attach(host.getProcess())));
    ControlRequest.Builder request =
        ControlRequest.newBuilder()
            .setSetBrokerMode(SetBrokerMode.newBuilder().setBrokerId(brokerId).setMode(mode));
    CompletableFuture<ControlResponse> response = new CompletableFuture<>();
    loop.execute(
        () -> control.sendRequest(request, response::complete, response::completeExceptionally));
    assertThat(cluster.await(response).getBrokerMode()).isEqualTo(mode);
  }

  /** No restore point has a record that is sent later. */
  private void endBackup() {
    SimulatedObjectStore store = cluster.getArchive().getStore();
    cluster.runForSeconds(8);
    store.setPutListener(
        key -> {
          if (key.contains("/points/")) {
            store.deleteObject(key);
          }
        });
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/blocks-behind-damage-have-one-copy.md",
      withExceptions = AssertionError.class)
  void blocksBehindTheDamageAreCopiedBeforeItIsAccepted() {
    cluster = new UncheckedCluster(1, 9);
    BrokerHost holder = loseRecords(ShardState.INTACT, Damage.TWO_BLOCKS, false, false, () -> {});
    cluster.runForSeconds(120);

    holder.destroy();
    cluster.runForSeconds(5);
    acceptDamage(holder);

    assertThat(readValues()).contains(ALL_VALUES.getLast());
  }

  /** Accepts the loss of all other disks, and returns the broker with the damaged copy. */
  private BrokerHost loseRecords(
      ShardState shardState,
      Damage damage,
      boolean hasShortCopy,
      boolean isDetectedFirst,
      Runnable beforeLastRecords) {
    List<Integer> memberIds = cluster.listShardMemberIds();
    List<Integer> replicaIds = cluster.selectNonMemberIds();
    List<BrokerHost> replicas = cluster.getBrokers(replicaIds);
    BrokerHost holder = replicas.getFirst();
    cluster.handOff(Keys.UPPER, replicaIds);
    sendRecords(0, 1);
    cluster.runForSeconds(1);
    SimulatedDisk.Snapshot shortCopy = replicas.get(1).getDisk().takeSnapshot();
    sendRecords(1, RECORD_COUNT - 2);
    beforeLastRecords.run();
    sendRecords(RECORD_COUNT - 2, RECORD_COUNT);
    cluster.runForSeconds((int) DiskFiles.CHECKPOINT_DELAY.toSeconds());

    List<Integer> destroyedIds = new ArrayList<>(replicaIds.subList(hasShortCopy ? 2 : 1, 3));
    replicas.forEach(BrokerHost::crash);
    cluster.getBrokers(destroyedIds).forEach(BrokerHost::destroy);
    damageCopy(holder, damage);
    if (hasShortCopy) {
      replicas.get(1).restoreDisk(shortCopy);
    }
    List<BrokerHost> survivors = replicas.subList(0, hasShortCopy ? 2 : 1);
    survivors.forEach(BrokerHost::start);
    if (isDetectedFirst) {
      cluster.runForSeconds(SCRUB_DELAY_SECONDS);
      assertThat(cluster.getHealth().getFindingsList())
          .anyMatch(finding -> finding.getWait().getDamageIdsCount() > 0);
      ResumingConsumer consumer =
          new ResumingConsumer(
              cluster.createHost(),
              UncheckedCluster.TOPIC,
              StartPosition.earliest(),
              createKeyOptions());
      List<String> earlyValues = consumer.pollValues();
      assertThat(earlyValues).isEqualTo(ALL_VALUES.subList(0, earlyValues.size()));
    }
    List<Integer> lostMemberIds =
        switch (shardState) {
          case INTACT -> List.of();
          case OUTDATED -> memberIds.subList(1, memberIds.size());
          case DESTROYED -> memberIds;
        };
    cluster.getBrokers(lostMemberIds).forEach(BrokerHost::destroy);
    destroyedIds.addAll(lostMemberIds);
    cluster.runForSeconds(5);
    destroyedIds.forEach(this::acceptLoss);
    return holder;
  }

  /** Each damaged block needs its own acceptance. */
  private void acceptDamage(BrokerHost holder) {
    for (int count = 0; count < 3; count++) {
      cluster.runForSeconds(12);
      acceptLoss(holder.getBrokerId());
    }
  }

  private void requireRecords(int lostCount) {
    List<String> values = readValues();
    assertGapsAreReported(values);
    assertThat(values).filteredOn(ALL_VALUES::contains).hasSize(RECORD_COUNT - lostCount);
    assertThat(sendRecords(0, RECORD_COUNT))
        .isEqualTo(
            ALL_VALUES.stream()
                .map(value -> values.contains(value) ? SendResult.DUPLICATE : SendResult.APPENDED)
                .toList());
    assertThat(readValues())
        .filteredOn(value -> !value.equals(DATA_LOST))
        .containsExactlyInAnyOrderElementsOf(ALL_VALUES);
  }

  private static int getExpectedLossCount(ShardState shardState, Damage damage) {
    return switch (damage) {
      case ONE_BLOCK -> 1;
      case TWO_BLOCKS -> 2;
      // Without the shard, only the blocks show which keys the stream owned. The unreadable one may
      // have changed that, so only those before it count.
      case BLOCK_AND_STATE_LOG -> shardState == ShardState.DESTROYED ? RECORD_COUNT / 2 + 1 : 1;
    };
  }

  private static void assertGapsAreReported(List<String> values) {
    int expected = 0;
    boolean followsLoss = false;
    for (String value : values) {
      if (!value.equals(DATA_LOST)) {
        int sequence = Integer.parseInt(value);
        assertThat(sequence)
            .as("%s", values)
            .isBetween(expected, followsLoss ? RECORD_COUNT : expected);
        expected = sequence + 1;
      }
      followsLoss = value.equals(DATA_LOST);
    }
    assertThat(values.getLast()).isIn(DATA_LOST, ALL_VALUES.getLast());
  }

  private static void damageCopy(BrokerHost holder, Damage damage) {
    SimulatedDisk disk = holder.getDisk();
    String fileName =
        disk.listFiles().stream()
            .filter(name -> name.endsWith(".data"))
            .max(Comparator.comparingLong(disk::getFileSizeBytes))
            .orElseThrow();
    long sizeBytes = disk.getFileSizeBytes(fileName);
    disk.flipBurst(fileName, sizeBytes / 2 * Byte.SIZE);
    if (damage == Damage.TWO_BLOCKS) {
      disk.flipBurst(fileName, sizeBytes * 3 / 4 * Byte.SIZE);
    } else if (damage == Damage.BLOCK_AND_STATE_LOG) {
      String logName = DiskFiles.findFile(holder, "state-producer.*");
      disk.flipBurst(logName, disk.getFileSizeBytes(logName) / 2 * Byte.SIZE);
    }
  }

  /** Ignores the error of an acceptance after which the keys still wait for another. */
  private void acceptLoss(int brokerId) {
    cluster.await(
        cluster.getAdmin().declareBrokerLostAsync(brokerId, true).exceptionally(_ -> null));
  }

  /** Sends each record in a block of its own. */
  private List<SendResult> sendRecords(int firstSequence, int endSequence) {
    SequencedProducer producer = cluster.createProducer(cluster.createHost());
    return IntStream.range(firstSequence, endSequence)
        .mapToObj(
            sequence -> cluster.await(UncheckedCluster.startSend(producer, sequence, Keys.UPPER)))
        .toList();
  }

  private List<String> readValues() {
    ResumingConsumer consumer =
        new ResumingConsumer(
            cluster.createHost(),
            UncheckedCluster.TOPIC,
            StartPosition.earliest(),
            createKeyOptions().withStopAtEnd(true));
    List<String> values = consumer.pollValues();
    assertThat(consumer.isAtEnd()).as("the consumer is at its end after %s", values).isTrue();
    return values;
  }

  private static ConsumerOptions createKeyOptions() {
    return ConsumerOptions.createDefault().withKey(Keys.UPPER.getBytes(UTF_8));
  }
}
