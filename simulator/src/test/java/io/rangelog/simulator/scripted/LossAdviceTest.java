package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Admin;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.trace.LogCapture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The commands that brokers propose can harm no healthy disk. */
class LossAdviceTest {
  @ParameterizedTest
  @CsvSource({"3, 0", "60, 0", "60, 1000"})
  void rackThatIsCutOffProposesNoCommand(int brokerCount, int delayMillis) {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(brokerCount).start();
    run.runFor(Duration.ofMillis(10_000 + delayMillis));
    Admin admin = connectToFirstBroker(run);
    List<String> logLines = new ArrayList<>();
    LogCapture.setSink(logLines::add);

    run.getNetwork().partition(listRackHosts(run, 0), listRackHosts(run, 1, 2));
    run.runFor(Duration.ofSeconds(20));
    LogCapture.setSink(null);

    String reason = "only %d of %d brokers are reachable".formatted(brokerCount / 3, brokerCount);
    assertThat(logLines).filteredOn(line -> line.contains("declare-lost")).isEmpty();
    assertThat(logLines).anyMatch(line -> line.contains(reason));
    List<Finding> findings = run.await(admin.getHealthWithoutAsync(List.of())).getFindingsList();
    assertThat(findings).isNotEmpty().allMatch(finding -> finding.getError().contains(reason));
    assertThat(listCommands(findings)).isEmpty();
  }

  @Test
  void commandForAnEarlierDiskNeverRetiresThePresentOne() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(2);
    run.runFor(Duration.ofSeconds(1));
    BrokerHost wiped = run.getBroker(2);
    long diskId = Objects.requireNonNull(wiped.getMemberStatus()).diskId();
    wiped.wipeDisk();
    run.getBroker(1).losePower();
    wiped.start();
    run.getBroker(1).start();
    run.runFor(Duration.ofSeconds(10));
    Admin admin = connectToFirstBroker(run);
    assertThat(listCommands(run.await(admin.getHealthWithoutAsync(List.of())).getFindingsList()))
        .containsOnly("rangelog broker declare-lost 2 --disk " + Long.toHexString(diskId));
    run.getModel().getHistory().addDeclarationRequest(wiped.getHost(), false);
    run.await(admin.declareBrokerLostAsync(2, false, List.of(diskId)));
    run.runFor(Duration.ofSeconds(10));

    run.getProcess(2).pause();
    run.runFor(Duration.ofSeconds(5));

    assertThat(run.await(admin.declareBrokerLostAsync(2, false, List.of(diskId))).getDiskIdsList())
        .containsExactly(diskId);
    assertThatThrownBy(() -> run.await(admin.declareBrokerLostAsync(1, false, List.of(diskId))))
        .hasMessageContaining("broker 1 has never had the disk");
    run.getProcess(2).resume();
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @Test
  void brokersThatRunOnUnregisteredDisksCountAsReachable() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
    run.getModel().removeListeners();
    List<BrokerHost> wiped = List.of(run.getBroker(1), run.getBroker(2));
    wiped.forEach(BrokerHost::wipeDisk);
    wiped.forEach(BrokerHost::start);
    run.runFor(Duration.ofSeconds(20));

    Admin admin = connectToFirstBroker(run);

    assertThat(listCommands(run.await(admin.getHealthWithoutAsync(List.of())).getFindingsList()))
        .anyMatch(command -> command.contains("declare-lost 1 --accept-data-loss --disk"));
    assertThat(Objects.requireNonNull(run.getBroker(0).getMemberStatus()).waits())
        .isNotEmpty()
        .noneMatch(DiskWait::hasMinority);
  }

  @Test
  void twoMissingBrokersNeedTheFlagWhileTheShardsWait() {
    UncheckedCluster cluster = losePowerAfterCommitOnBrokers3And4();
    cluster.getBrokers(List.of(0, 1, 2)).forEach(BrokerHost::start);
    cluster.runForSeconds(10);

    assertFlagIsDemanded(cluster, 3);
    assertFlagIsDemanded(cluster, 4);

    cluster.getBrokers(List.of(3, 4)).forEach(BrokerHost::start);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0");
  }

  @Test
  void missingBrokerNeedsTheFlagBesideARolledBackOneWhileTheShardsWait() {
    UncheckedCluster cluster = new UncheckedCluster(1, 5);
    var backup = UncheckedCluster.takeSnapshots(cluster.getBrokers(List.of(4)));
    losePowerAfterCommitOnBrokers3And4(cluster);
    backup.forEach(BrokerHost::restoreDisk);
    cluster.getBrokers(List.of(0, 1, 2, 4)).forEach(BrokerHost::start);
    cluster.runForSeconds(10);

    assertFlagIsDemanded(cluster, 3);
  }

  @Test
  void onlyFailureNeedsNoFlagWhileTheShardsWait() {
    UncheckedCluster cluster = losePowerAfterCommitOnBrokers3And4();
    cluster.getBrokers(List.of(0, 1, 2, 4)).forEach(BrokerHost::start);
    cluster.runForSeconds(10);
    assertThat(listCommands(cluster.getHealth().getFindingsList()))
        .isNotEmpty()
        .allMatch(command -> command.contains("declare-lost 3 --disk"));

    cluster.await(cluster.getAdmin().declareBrokerLostAsync(3, /* acceptDataLoss= */ false));

    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0");
  }

  @Test
  void missingBrokerNeedsTheFlagBesideADamagedBlockWhileTheShardsWait() {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(1).setBrokerCount(5).setScrubInterval(Duration.ofSeconds(2)),
            TopicSettings.getDefaultInstance());
    cluster.runForSeconds(10);
    cluster.handOff(Keys.LOWER, List.of(3, 4, 2));
    cluster.getBrokers().get(2).losePower();
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds((int) DiskFiles.CHECKPOINT_DELAY.toSeconds());
    cluster.getBrokers(List.of(0, 1, 3, 4)).forEach(BrokerHost::losePower);
    SimulatedDisk disk = cluster.getBrokers().get(4).getDisk();
    disk.listFiles().stream()
        .filter(name -> name.endsWith(".data") && disk.getFileSizeBytes(name) > 0)
        .forEach(name -> disk.flipBurst(name, disk.getFileSizeBytes(name) * Byte.SIZE - 128));
    cluster.getBrokers(List.of(0, 1, 2, 4)).forEach(BrokerHost::start);
    cluster.runForSeconds(10);

    assertFlagIsDemanded(cluster, 3);

    cluster.getBrokers().get(3).start();
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0");
  }

  /** Until a read reaches the damage, the brokers equal those of a cluster without it. */
  @Test
  void damageThatIsFoundAfterADeclarationNeedsItsOwnAcceptance() {
    UncheckedCluster cluster = new UncheckedCluster(1, 5);
    cluster.runForSeconds(10);
    cluster.handOff(Keys.LOWER, List.of(3, 4, 2));
    cluster.getBrokers().get(2).losePower();
    cluster.sendRecord(0, Keys.LOWER);
    cluster.runForSeconds((int) DiskFiles.CHECKPOINT_DELAY.toSeconds());
    cluster.getBrokers().get(3).destroy();
    cluster.runForSeconds(3);
    SimulatedDisk disk = cluster.getBrokers().get(4).getDisk();
    disk.listFiles().stream()
        .filter(name -> name.endsWith(".data") && disk.getFileSizeBytes(name) > 0)
        .forEach(name -> disk.flipBurst(name, disk.getFileSizeBytes(name) / 2 * Byte.SIZE));

    cluster.await(cluster.getAdmin().declareBrokerLostAsync(3, /* acceptDataLoss= */ false));

    cluster.getBrokers().get(2).start();
    cluster.runForSeconds(60);
    assertThat(listCommands(cluster.getHealth().getFindingsList()))
        .isNotEmpty()
        .allMatch(command -> command.contains("--accept-data-loss"));
    assertThat(BackupSteps.describeTopic(cluster).getLostRunsList()).isEmpty();
  }

  @Test
  void soleFounderNeedsTheFlagWhileTheShardsWait() {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(1).setBrokerCount(3).setMaxFounderCount(1).setRepairBytesPerSecond(1),
            TopicSettings.getDefaultInstance());
    cluster.sendRecord(0, Keys.LOWER);
    cluster.sendRecord(1, Keys.LOWER);
    cluster.addBroker();
    cluster.addBroker();
    cluster.runForSeconds(20);
    assertThat(cluster.listShardMemberIds()).hasSize(3);
    cluster.getBrokers().forEach(BrokerHost::losePower);
    cluster.getBrokers(List.of(1, 2)).forEach(BrokerHost::start);
    cluster.runForSeconds(10);
    Admin admin = cluster.getAdmin(1);

    assertThat(
            listCommands(cluster.await(admin.getHealthWithoutAsync(List.of())).getFindingsList()))
        .isNotEmpty()
        .allMatch(command -> command.contains("declare-lost 0 --accept-data-loss"));
    assertThatThrownBy(() -> cluster.await(admin.declareBrokerLostAsync(0, false)))
        .hasMessageContaining("DATA_LOSS_NOT_ACCEPTED")
        .hasMessageContaining("from before the cluster grew");

    cluster.getBrokers().getFirst().start();
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", "1");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void lastAcceptanceNamesNoBrokerThatRunsOnItsNewDisk(long seed) {
    UncheckedCluster cluster = new UncheckedCluster(seed, 3);
    cluster.sendRecord(0, Keys.LOWER);
    List<BrokerHost> wiped = cluster.getBrokers(List.of(0, 1));
    wiped.forEach(BrokerHost::wipeDisk);
    wiped.forEach(BrokerHost::start);
    cluster.runForSeconds(5);
    Admin admin = cluster.getAdmin();

    assertThat(cluster.await(admin.declareBrokerLostAsync(0, true)).getAwaitedBrokerIdsList())
        .contains(1);
    assertThat(cluster.await(admin.declareBrokerLostAsync(1, true)).getAwaitedBrokerIdsList())
        .isEmpty();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 30);
  }

  private static UncheckedCluster losePowerAfterCommitOnBrokers3And4() {
    return losePowerAfterCommitOnBrokers3And4(new UncheckedCluster(1, 5));
  }

  private static UncheckedCluster losePowerAfterCommitOnBrokers3And4(UncheckedCluster cluster) {
    cluster.runForSeconds(10);
    assertThat(cluster.listShardMemberIds()).hasSize(5);
    cluster.handOff(Keys.LOWER, List.of(3, 4, 2));
    cluster.getBrokers().get(2).losePower();
    cluster.sendRecord(0, Keys.LOWER);
    cluster.getBrokers(List.of(0, 1, 3, 4)).forEach(BrokerHost::losePower);
    return cluster;
  }

  private static void assertFlagIsDemanded(UncheckedCluster cluster, int brokerId) {
    String command = "declare-lost " + brokerId;
    List<DiskWait> loggedWaits =
        Objects.requireNonNull(cluster.getBrokers().getFirst().getMemberStatus()).waits();
    assertThat(Findings.findCommand(brokerId, loggedWaits).orElseThrow())
        .contains("--accept-data-loss");
    assertThat(listCommands(cluster.getHealth().getFindingsList()))
        .filteredOn(proposal -> proposal.contains(command))
        .isNotEmpty()
        .allMatch(proposal -> proposal.contains("--accept-data-loss"));
    assertThatThrownBy(
            () -> cluster.await(cluster.getAdmin().declareBrokerLostAsync(brokerId, false)))
        .hasMessageContaining("DATA_LOSS_NOT_ACCEPTED");
  }

  private static Admin connectToFirstBroker(ScriptedRun run) {
    return run.createClient(_ -> ClientConfig.createBuilder(List.of(Hosts.formatBrokerAddress(0))))
        .getSession()
        .client()
        .getAdmin();
  }

  private static List<String> listCommands(List<Finding> findings) {
    List<DiskWait> waits = findings.stream().map(Finding::getWait).toList();
    return waits.stream().flatMap(wait -> Findings.listCommands(wait, waits).stream()).toList();
  }

  private static List<String> listRackHosts(ScriptedRun run, Integer... memberIds) {
    return Stream.of(memberIds)
        .flatMap(memberId -> run.listRackMemberIds(memberId).stream())
        .map(Hosts::formatBrokerHost)
        .toList();
  }
}
