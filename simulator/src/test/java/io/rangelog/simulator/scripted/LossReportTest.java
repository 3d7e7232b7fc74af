package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.SendResult;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.loss.ReportedLosses;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each cursor that has read a lost record gets an error whose span includes that record. */
class LossReportTest {
  private static final int BROKER_COUNT = 8;

  private UncheckedCluster cluster;
  private List<Integer> memberIds;
  private List<Integer> otherIds;

  @ParameterizedTest
  @EnumSource(names = {"V0_4", "V0_5"})
  void cursorAboveALostClosedStreamIsToldBeforeTheResend(FeatureVersion version) {
    startCluster(version);
    cluster.handOff(Keys.LOWER, otherIds);
    Instant lostTime = sendRecord(0);
    cluster.handOff(Keys.LOWER, memberIds.subList(0, 3));
    sendRecord(1);
    ResumingConsumer consumer = startConsumer(Keys.LOWER);
    assertThat(consumer.pollValues()).containsExactly("0", "1");

    cluster.destroyAndAccept(otherIds);

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(consumer.pollValues()).containsExactly(DATA_LOST, "0");
    assertThat(getLastSpanStart(consumer)).isBefore(lostTime);
  }

  @Test
  void cursorOfKeysThatALostOpenStreamHadHandedOffIsTold() {
    startCluster(FeatureVersion.NEWEST);
    cluster.handOff(Keys.UPPER, otherIds);
    cluster.handOff(Keys.LOWER, otherIds);
    Instant lostTime = sendRecord(0);
    cluster.handOff(Keys.LOWER, memberIds.subList(0, 3));
    ResumingConsumer consumer = startConsumer(Keys.LOWER);
    assertThat(consumer.pollValues()).containsExactly("0");

    cluster.destroyAndAccept(otherIds);

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(consumer.pollValues()).containsExactly(DATA_LOST, "0");
    assertThat(getLastSpanStart(consumer)).isBefore(lostTime);
  }

  @ParameterizedTest
  @EnumSource(names = {"V0_4", "V0_5"})
  void spanOfARebuildIncludesTheGapBeforeASurvivingStream(FeatureVersion version) {
    startCluster(version);
    Instant lostTime = sendRecord(0);
    cluster.handOff(Keys.LOWER, otherIds);
    sendRecord(1);
    cluster.handOff(Keys.LOWER, memberIds.subList(0, 3));
    sendRecord(2);
    ResumingConsumer consumer = startConsumer(Keys.LOWER);
    assertThat(consumer.pollValues()).containsExactly("0", "1", "2");

    cluster.getBrokers(memberIds).forEach(BrokerHost::wipeDisk);
    cluster.getBrokers(memberIds).forEach(BrokerHost::configureClusterId);
    cluster.runForSeconds(10);
    memberIds.forEach(id -> cluster.await(cluster.getAdmin().declareBrokerLostAsync(id, true)));

    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(consumer.pollValues()).containsExactly(DATA_LOST, "0");
    assertThat(getLastSpanStart(consumer)).isBefore(lostTime);
  }

  @Test
  void spanOfASecondRestoreOmitsTheFirst() {
    cluster = new UncheckedCluster(1, 3);
    restoreSnapshotsOfNow();
    Instant survivingTime = sendRecord(0);
    ResumingConsumer consumer = startConsumer(Keys.LOWER);
    assertThat(consumer.pollValues()).containsExactly(DATA_LOST, "0");

    restoreSnapshotsOfNow();

    assertThat(consumer.pollValues()).containsExactly(DATA_LOST);
    assertThat(getLastSpanStart(consumer)).isAfter(survivingTime.minusSeconds(1));
  }

  /**
   * To the brokers, the restore of whole machines is a power loss at the backup's time, or a
   * restart if the snapshots include the memory.
   */
  @ParameterizedTest
  @CsvSource({"0, false", "1073741824, false", "0, true", "1073741824, true"})
  void restoreOfMachinesLosesTheTimeBeforeTheirStart(long retentionBytes, boolean includesMemory) {
    Consumer<BrokerHost> stopBroker = includesMemory ? BrokerHost::crash : BrokerHost::losePower;
    cluster =
        new UncheckedCluster(
            new RunBuilder(1).setBrokerCount(3),
            TopicSettings.newBuilder().setRetentionBytes(retentionBytes).build());
    sendRecord(0);
    cluster.getBrokers().forEach(stopBroker);
    cluster.runForSeconds(10);
    Instant lostTime = getTime();
    cluster.runForSeconds(10);
    for (int rebootCount = 0; rebootCount < 2; rebootCount++) {
      cluster.getBrokers().forEach(stopBroker);
      cluster.getBrokers().forEach(BrokerHost::start);
      cluster.runForSeconds(15);
    }

    cluster.declareRestore();

    ResumingConsumer window =
        new ResumingConsumer(
            cluster.createHost(),
            TOPIC,
            StartPosition.at(lostTime),
            ConsumerOptions.createDefault().withUntil(lostTime.plusSeconds(1)));
    assertThat(window.pollValues()).containsExactly(DATA_LOST);
    ResumingConsumer consumer = startConsumer(Keys.LOWER);
    assertThat(consumer.pollValues()).containsExactly("0", DATA_LOST);
    assertThat(getLastSpanStart(consumer)).isBefore(lostTime);
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
  }

  /** Brokers that resume from a snapshot of their processes continue their streams. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreOfRunningBrokersLosesTheTimeSinceTheLastRecord(boolean handsOff) {
    cluster = new UncheckedCluster(1, 3);
    sendRecord(0);
    Instant lostTime = getTime();
    cluster.runForSeconds(20);
    // A lag probe or a restore point appends such a barrier.
    cluster.resolveEndCursor();
    if (handsOff) {
      cluster.handOff(Keys.LOWER, List.of(2, 1, 0));
    }

    cluster.declareRestore();

    ResumingConsumer window =
        new ResumingConsumer(
            cluster.createHost(),
            TOPIC,
            StartPosition.at(lostTime),
            ConsumerOptions.createDefault().withUntil(lostTime.plusSeconds(1)));
    assertThat(window.pollValues()).containsExactly(DATA_LOST);
    ResumingConsumer consumer = startConsumer(Keys.LOWER);
    assertThat(consumer.pollValues()).containsExactly("0", DATA_LOST);
    assertThat(getLastSpanStart(consumer)).isBefore(lostTime);
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
    assertThat(cluster.sendRecord(1, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    assertThat(cluster.getHealth().getFindingsList()).isEmpty();
  }

  @Test
  void boundedReadAboveTheEndOfALostRunIsTold() {
    cluster = new UncheckedCluster(1, 3);
    Map<BrokerHost, SimulatedDisk.Snapshot> snapshots =
        UncheckedCluster.takeSnapshots(cluster.getBrokers());
    long stepNanos = Duration.ofHours(6).toNanos();
    cluster.getBrokers().forEach(broker -> broker.stepClock(stepNanos));
    cluster.runForSeconds(5);
    sendRecord(0);
    Cursor start = cluster.resolveEndCursor();
    sendRecord(1);
    Cursor end = cluster.resolveEndCursor();
    cluster.getBrokers().forEach(broker -> broker.stepClock(-stepNanos));
    UncheckedCluster.startOnNewMachines(snapshots);
    cluster.declareRestore();
    sendRecord(2);

    ResumingConsumer consumer =
        new ResumingConsumer(
            cluster.createHost(),
            TOPIC,
            StartPosition.after(start),
            ConsumerOptions.createDefault().withEnd(end));

    assertThat(consumer.pollValues()).containsExactly(DATA_LOST);
    assertThat(consumer.isAtEnd()).isTrue();
  }

  private void startCluster(FeatureVersion version) {
    cluster =
        new UncheckedCluster(
            new RunBuilder(1).setBrokerCount(BROKER_COUNT),
            TopicSettings.getDefaultInstance(),
            version);
    memberIds = cluster.listShardMemberIds();
    otherIds = cluster.selectNonMemberIds();
    cluster.handOff(Keys.LOWER, memberIds.subList(0, 3));
    cluster.handOff(Keys.UPPER, memberIds.subList(0, 3));
  }

  private void restoreSnapshotsOfNow() {
    UncheckedCluster.startOnNewMachines(UncheckedCluster.takeSnapshots(cluster.getBrokers()));
    cluster.declareRestore();
    cluster.runForSeconds(10);
  }

  /** Returns a time just after the record's append. */
  private Instant sendRecord(int sequence) {
    assertThat(cluster.sendRecord(sequence, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
    Instant time = getTime();
    cluster.runForSeconds(3);
    return time;
  }

  private Instant getTime() {
    return Instant.EPOCH.plusNanos(cluster.getWallClockNanos());
  }

  private ResumingConsumer startConsumer(String key) {
    return new ResumingConsumer(
        cluster.createHost(),
        TOPIC,
        StartPosition.earliest(),
        ConsumerOptions.createDefault().withKey(key.getBytes(UTF_8)));
  }

  private static Instant getLastSpanStart(ResumingConsumer consumer) {
    return ReportedLosses.parseStart(consumer.getLossErrors().getLast());
  }
}
