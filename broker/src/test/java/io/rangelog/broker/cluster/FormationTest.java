package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.InitCluster;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.simulated.FrameInterceptor;
import io.rangelog.simulated.SimulatedDisk;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FormationTest {
  private static TestCluster createCluster(long seed, int founderCount) {
    return new TestCluster(seed, founderCount, 2, ClusterTimeouts.createDefault());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 90})
  void formsAndRestartsFromDisk(int founderCount) {
    TestCluster cluster =
        new TestCluster(1, founderCount, 16, ClusterTimeouts.createDefault()).startAll();
    cluster.writeName(cluster.brokers.getLast(), "parcels");
    long clusterId = cluster.getBroker(0).clusterId;
    List<Long> diskIds = cluster.brokers.stream().map(b -> b.identity.getDiskId()).toList();

    cluster.brokers.forEach(TestBroker::losePower);
    cluster.startAll();

    assertThat(cluster.getBroker(0).clusterId).isEqualTo(clusterId);
    assertThat(cluster.brokers).map(b -> b.identity.getDiskId()).isEqualTo(diskIds);
    assertThat(cluster.readNames(cluster.getBroker(0))).containsExactly("parcels");
  }

  @Test
  void formsOnlyAfterAnInitRequestToAnySeed() {
    TestCluster cluster = createCluster(1, 3);
    cluster.brokers.forEach(TestBroker::startProcess);
    cluster.runFor(120_000);
    TestBroker lastSeed = cluster.getBroker(2);
    assertThat(cluster.brokers).noneMatch(TestBroker::isServing);
    assertThat(cluster.callBroker(lastSeed, TestCluster.createWrite("a")).getFailure().getMessage())
        .contains("rangelog cluster init");

    cluster.callBroker(lastSeed, createInitRequest());

    cluster.waitUntilHealthy(5_000);
    assertThat(cluster.callBroker(lastSeed, createInitRequest()).getClusterStatus().getClusterId())
        .isEqualTo(lastSeed.clusterId);
  }

  /** Without its disk, it cannot be told from a new broker at a reused address. */
  @Test
  void wipedSoleSeedNeitherFormsNorJoinsACluster() {
    TestCluster cluster = createCluster(1, 1);
    cluster.addBroker(1);
    cluster.addBroker(2);
    cluster.startAll().runFor(5_000);
    TestBroker seed = cluster.getBroker(0);
    seed.crash();
    seed.disk.wipe();

    cluster.isolate(seed);
    seed.startProcess();
    cluster.runFor(120_000);
    cluster.network.heal();
    cluster.runFor(120_000);

    assertThat(seed.node.getClusterId()).isZero();
    assertThat(cluster.callBroker(seed, TestCluster.createWrite("a")).getFailure().getMessage())
        .contains("cluster-id = " + ClusterIds.formatId(seed.clusterId))
        .doesNotContain("cluster init");

    seed.config = seed.config.withClusterId(seed.clusterId);
    seed.restartProcess();

    cluster.waitUntilHealthy(5_000);
  }

  @Test
  void configuredClusterIdExcludesOtherClustersAndInit() {
    TestCluster cluster = TestCluster.startFounders(3);
    long otherClusterId = cluster.getBroker(0).clusterId + 1;
    TestBroker joiner = cluster.addBroker(3);
    joiner.config = joiner.config.withClusterId(otherClusterId);
    joiner.startProcess();
    cluster.runFor(10_000);

    assertThat(cluster.callBroker(joiner, TestCluster.createWrite("a")).getFailure().getMessage())
        .contains("belongs to another cluster than the configured cluster-id");
    assertThat(cluster.callBroker(joiner, createInitRequest()).getFailure().getCode())
        .isEqualTo(StatusCode.INVALID_ARGUMENT);

    TestBroker member = cluster.getBroker(2);
    member.config = member.config.withClusterId(otherClusterId);
    member.restartProcess();
    assertThatThrownBy(() -> cluster.runFor(1_000))
        .isInstanceOf(MembershipException.class)
        .hasMessageContaining("but this broker is configured with cluster-id");
  }

  private static ControlRequest.Builder createInitRequest() {
    return ControlRequest.newBuilder().setInitCluster(InitCluster.getDefaultInstance());
  }

  @Test
  void waitsForAllFounders() {
    TestCluster cluster = createCluster(1, 3);
    cluster.getBroker(0).startProcess();
    cluster.getBroker(1).startProcess();
    cluster.requestFormation();
    cluster.runFor(20_000);
    assertThat(cluster.brokers).noneMatch(TestBroker::isServing);
    assertThat(cluster.callBroker(cluster.getBroker(0), TestCluster.createWrite("a")).getFailure())
        .satisfies(failure -> assertThat(failure.getCode()).isEqualTo(StatusCode.UNAVAILABLE))
        .satisfies(failure -> assertThat(failure.getMessage()).contains("seeds"));
    cluster.startAll();
  }

  @Test
  void foundersWithDifferentSeedListsFormNoSecondCluster() {
    TestCluster cluster = createCluster(1, 2);
    TestBroker second = cluster.getBroker(1);
    String address = TestCluster.getAddress(1);
    second.config = ClusterConfig.createDefault(1, "rack-1", address, List.of(address));
    cluster.brokers.forEach(TestBroker::startProcess);
    cluster.requestFormation();
    cluster.runFor(20_000);

    // The first broker looks like a wiped founder whose other seed has passed to another cluster.
    TestBroker first = cluster.getBroker(0);
    assertThat(first.node.getClusterId()).isZero();
    assertThat(cluster.callBroker(first, TestCluster.createWrite("a")).getFailure().getMessage())
        .contains("cluster-id = " + ClusterIds.formatId(second.clusterId));

    first.config = first.config.withClusterId(second.clusterId);
    first.restartProcess();
    cluster.waitUntilHealthy(5_000);
    assertThat(cluster.getStatus(second).getShardsCount()).isEqualTo(16);
  }

  @Test
  void newBrokerJoinsWhileOneOfItsSeedsIsDown() {
    TestCluster cluster = TestCluster.startFounders(3);
    cluster.getBroker(0).losePower();

    cluster.addBroker(3).startProcess();

    cluster.waitUntilHealthy(5_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"host-0", "host-9"})
  void seedThatIsDownCountsAsAMemberIfItResolvesToOne(String resolvedHost) {
    TestCluster cluster = TestCluster.startFounders(3);
    cluster.getBroker(0).losePower();
    TestBroker broker = cluster.addBroker(3);
    broker.ipAddressesByHost = Map.of("alias", List.of(resolvedHost));
    List<String> seeds =
        List.of(TestCluster.getAddress(0).replace("host-0", "alias"), TestCluster.getAddress(1));
    broker.config = ClusterConfig.createDefault(3, "rack-0", TestCluster.getAddress(3), seeds);

    broker.startProcess();
    cluster.runFor(5_000);

    assertThat(broker.isServing()).isEqualTo(resolvedHost.equals("host-0"));
  }

  /** One wipe among kills, and any number of reboots without a wipe, need no operator. */
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true"})
  void crashesDuringFormationLeaveOneCluster(boolean hasWipes, boolean hasReboots) {
    for (long seed = 0; seed < 60; seed++) {
      TestCluster cluster = createCluster(seed, seed % 2 == 0 ? 3 : 5);
      RandomGenerator random = cluster.scheduler.splitRandom();
      cluster.brokers.forEach(broker -> broker.disk.setSyncDelayNanos(TestCluster.toNanos(20)));
      cluster.brokers.forEach(TestBroker::startProcess);
      cluster.requestFormation();
      int wipedIndex = random.nextInt(2);
      boolean isWiped = false;
      Set<Integer> unverifiedIds = new HashSet<>();
      for (int faultCount = 0; faultCount < 8; faultCount++) {
        cluster.runFor(random.nextInt(120));
        TestBroker broker = cluster.getBroker(random.nextInt(cluster.brokers.size()));
        if (random.nextBoolean() || !hasReboots) {
          broker.crash();
        } else {
          broker.losePower();
          unverifiedIds.add(broker.getBrokerId());
        }
        if (broker.getBrokerId() == wipedIndex && random.nextBoolean() && hasWipes) {
          broker.disk.wipe();
          isWiped = true;
          unverifiedIds.add(wipedIndex);
        }
        broker.startProcess();
        cluster.requestFormation();
      }
      // Without a verified majority, the wiped disk may hold the only copy of an entry (I8).
      if (isWiped && 2 * unverifiedIds.size() > cluster.brokers.size()) {
        cluster.waitUntilHealthyWithOperator(List.of(cluster.getBroker(wipedIndex)), 15_000);
      } else {
        cluster.waitUntilHealthy(15_000);
      }
    }
  }

  @Test
  void ignoresDelayedOfferOfWipedProposer() {
    TestCluster cluster = createCluster(1, 3);
    TestBroker proposer = cluster.getBroker(0);
    cluster.network.setInterceptor(
        frame ->
            frame.type() == FrameType.PEER_CONTROL
                    && Messages.parse(PeerFrame.parser(), frame.payload())
                        .getDiscoveryResponse()
                        .hasCluster()
                ? FrameInterceptor.Action.HOLD
                : FrameInterceptor.Action.DELIVER);
    cluster.brokers.forEach(TestBroker::startProcess);
    cluster.requestFormation();
    cluster.waitUntil(proposer::isServing, 1_000);
    cluster.runFor(200);
    long firstClusterId = proposer.clusterId;

    proposer.losePower();
    proposer.disk.wipe();
    proposer.startProcess();
    cluster.requestFormation();
    cluster.waitUntil(proposer::isServing, 10_000);
    cluster.network.setInterceptor(null);

    cluster.waitUntilHealthy(10_000);
    assertThat(proposer.clusterId).isNotEqualTo(firstClusterId);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void wipedFirstSeedJoinsExistingCluster(int founderCount) {
    TestCluster cluster = createCluster(1, founderCount);
    while (cluster.brokers.size() < 3) {
      cluster.addBroker(cluster.brokers.size());
    }
    cluster.startAll();
    cluster.waitForStatus(
        status -> status.getShardsList().stream().allMatch(s -> s.getMemberBrokerIdsCount() == 3),
        5_000);
    TestBroker seed = cluster.getBroker(0);
    cluster.writeName(seed, "parcels");
    long clusterId = seed.clusterId;

    seed.crash();
    seed.disk.wipe();
    seed.config =
        seed.config.withSeeds(IntStream.range(0, 3).mapToObj(TestCluster::getAddress).toList());
    cluster.runFor(10_000);
    cluster.startAll();
    cluster.runFor(2_000);
    // The new member must have replaced the old one, or this would leave no majority.
    cluster.getBroker(1).crash();
    cluster.waitUntilHealthy(5_000);

    assertThat(seed.clusterId).isEqualTo(clusterId);
    assertThat(cluster.readNames(seed)).containsExactly("parcels");
  }

  @Test
  void clusterRestartsOnNewAddresses() {
    TestCluster cluster = TestCluster.startFounders(3);
    cluster.writeName(cluster.getBroker(0), "parcels");
    List<String> seeds = cluster.brokers.stream().map(broker -> broker.host + ":7500").toList();
    for (TestBroker broker : cluster.brokers) {
      broker.crash();
      int brokerId = broker.getBrokerId();
      broker.config = ClusterConfig.createDefault(brokerId, "rack", seeds.get(brokerId), seeds);
    }
    cluster.startAll();
    cluster.waitForStatus(
        status ->
            status.getBrokersList().stream()
                .map(ClusterStatus.Broker::getEndpoint)
                .allMatch(endpoint -> seeds.contains(endpoint.getAddress())),
        5_000);
    assertThat(cluster.readNames(cluster.getBroker(0))).containsExactly("parcels");
  }

  @ParameterizedTest
  @ValueSource(strings = {"102", "120"})
  void clusterRestartsOnExchangedAddresses(String hostIndexes) {
    TestCluster cluster = TestCluster.startFounders(3);
    cluster.writeName(cluster.getBroker(0), "parcels");
    for (TestBroker broker : cluster.brokers) {
      broker.crash();
      int brokerId = broker.getBrokerId();
      int hostIndex = hostIndexes.charAt(brokerId) - '0';
      broker.host = "host-" + hostIndex;
      broker.config =
          ClusterConfig.createDefault(
              brokerId, "rack-" + brokerId, TestCluster.getAddress(hostIndex), cluster.seeds);
    }
    cluster.startAll();
    cluster.waitForStatus(
        status ->
            status.getBrokersList().stream()
                .map(ClusterStatus.Broker::getEndpoint)
                .allMatch(
                    endpoint ->
                        endpoint
                            .getAddress()
                            .startsWith(cluster.getBroker(endpoint.getBrokerId()).host)),
        10_000);
    assertThat(cluster.readNames(cluster.getBroker(0))).containsExactly("parcels");
  }

  /** The only seed starts last, and is one member of the root group at most. */
  @Test
  void brokersOnNewAddressesFindEachOtherThroughALateSeed() {
    TestCluster cluster = TestCluster.startFounders(3);
    for (int brokerId = 3; brokerId < 9; brokerId++) {
      cluster.addBroker(brokerId).startProcess();
    }
    cluster.runFor(10_000);
    cluster.writeName(cluster.getBroker(0), "parcels");
    TestBroker seed = cluster.getBroker(0);
    for (TestBroker broker : cluster.brokers) {
      broker.crash();
      broker.config =
          ClusterConfig.createDefault(
              broker.getBrokerId(),
              broker.config.rack(),
              broker.host + ":7500",
              List.of(seed.host + ":7500"));
    }
    cluster.brokers.stream().skip(1).forEach(TestBroker::startProcess);
    cluster.runFor(35_000);
    seed.startProcess();
    cluster.waitForStatus(
        status ->
            status.getBrokersList().stream()
                .allMatch(broker -> broker.getEndpoint().getAddress().endsWith(":7500")),
        20_000);
    assertThat(cluster.readNames(seed)).containsExactly("parcels");
  }

  /** The new process also answers at its old address, which its peers dial before it can move. */
  @Test
  void joinerWhoseRegistryHasOnlyOutdatedAddressesAsksItsSeeds() {
    TestCluster cluster = TestCluster.startFounders(3);
    TestBroker seed = cluster.getBroker(0);
    cluster.brokers.forEach(TestBroker::crash);
    List<String> seeds = List.of(seed.host + ":7500", "host-1:7500");
    TestBroker joiner = cluster.addBroker(3);
    for (TestBroker broker : cluster.brokers) {
      broker.config =
          ClusterConfig.createDefault(
                  broker.getBrokerId(), broker.config.rack(), broker.host + ":7500", seeds)
              .withClusterId(seed.clusterId);
    }
    seed.startProcess();
    cluster.runFor(1_000);
    joiner.startProcess();
    // The joiner's idle links to its seeds close meanwhile.
    cluster.runFor(35_000);

    cluster.brokers.subList(1, 3).forEach(TestBroker::startProcess);

    cluster.waitUntil(joiner::isServing, 10_000);
  }

  @Test
  void brokerMovesToAnAliasOfItsRegisteredAddress() {
    TestCluster cluster = TestCluster.startFounders(3);
    TestBroker broker = cluster.getBroker(2);
    String alias = broker.host + ":7500";
    broker.crash();
    broker.aliasAddresses = List.of(TestCluster.getAddress(2));
    broker.disk.setSyncDelayNanos(300_000_000);
    broker.config = ClusterConfig.createDefault(2, "rack-2", alias, cluster.seeds);
    broker.startProcess();
    cluster.waitForStatus(
        status -> status.getBrokers(2).getEndpoint().getAddress().equals(alias), 10_000);
  }

  @Test
  void refusesACopyOfARunningBroker() {
    TestCluster cluster = TestCluster.startFounders(3);
    TestBroker original = cluster.getBroker(2);
    cluster.writeName(original, "parcels");
    TestBroker copy = cluster.addBroker(2);
    copy.disk.loadSnapshot(original.disk.takeSnapshot());
    copy.startProcess();
    assertThatThrownBy(() -> cluster.runFor(10_000))
        .isInstanceOf(MembershipException.class)
        .hasMessageContaining("in use by the running broker at " + TestCluster.getAddress(2));
  }

  @Test
  void stopsAnOriginalThatACopyDisplacedDuringItsPause() {
    TestCluster cluster = TestCluster.startFounders(3);
    TestBroker original = cluster.getBroker(2);
    TestBroker copy = cluster.addBroker(2);
    copy.disk.loadSnapshot(original.disk.takeSnapshot());
    original.process.pause();
    copy.startProcess();
    cluster.runFor(6_000);
    original.process.resume();
    assertThatThrownBy(() -> cluster.runFor(10_000))
        .isInstanceOf(MembershipException.class)
        .hasMessageContaining("in use by the running broker at " + TestCluster.getAddress(3));
  }

  @Test
  void refusesFoundersWithOneBrokerId() {
    TestCluster cluster = createCluster(1, 3);
    cluster.getBroker(2).config =
        ClusterConfig.createDefault(1, "rack-2", TestCluster.getAddress(2), cluster.seeds);
    cluster.brokers.forEach(TestBroker::startProcess);
    cluster.requestFormation();
    assertThatThrownBy(() -> cluster.runFor(2_000))
        .isInstanceOf(MembershipException.class)
        .hasMessageContaining("both have broker ID 1");
  }

  @Test
  void wipedBrokerAtANewAddressWaitsWhileGossipListsTheOldOne() {
    ClusterTimeouts slowDetection =
        new ClusterTimeouts(
            TestCluster.toNanos(8_000),
            TestCluster.toNanos(2_000),
            TestCluster.toNanos(60_000),
            TestCluster.toNanos(6_000));
    TestCluster cluster = new TestCluster(1, 3, 1, slowDetection).startAll();
    TestBroker original = cluster.addBroker(3);
    original.startProcess();
    cluster.waitUntilHealthy(60_000);

    original.losePower();
    TestBroker replacement = cluster.addBroker(3);
    replacement.startProcess();

    cluster.waitUntil(replacement::isServing, 120_000);
  }

  @Test
  void refusesJoinerWithBrokerIdInUse() {
    TestCluster cluster = TestCluster.startFounders(3);
    TestBroker duplicate = cluster.addBroker(1);
    duplicate.startProcess();
    assertThatThrownBy(() -> cluster.runFor(10_000))
        .isInstanceOf(MembershipException.class)
        .hasMessageContaining("broker ID 1 is in use by the running broker at host-1:7400");
    assertThat(cluster.scheduler.getCurrentLoop().getProcess()).isSameAs(duplicate.process);
    duplicate.crash();
    cluster.waitUntilHealthy(1_000);
  }

  @Test
  void newHostTakesOverBrokerIdAfterWitnessTimeout() {
    TestCluster cluster = TestCluster.startFounders(3);
    cluster.getBroker(1).losePower();
    TestBroker successor = cluster.addBroker(1);
    successor.startProcess();
    cluster.runFor(25_000);
    assertThat(successor.isServing()).isFalse();
    cluster.waitUntilHealthy(10_000);
  }

  @Test
  void refusesDataDirectoryOfAnotherBroker() {
    TestCluster cluster = TestCluster.startFounders(3);
    cluster.getBroker(1).crash();
    cluster.getBroker(2).crash();
    cluster.getBroker(1).disk = cluster.getBroker(2).disk;
    cluster.getBroker(1).startProcess();
    assertThatThrownBy(() -> cluster.runFor(1_000))
        .isInstanceOf(MembershipException.class)
        .hasMessageContaining("belongs to broker ID 2, but this broker is configured with ID 1");
  }

  @Test
  void refusesDataDirectoryOfAnotherCluster() {
    TestCluster cluster = TestCluster.startFounders(3);
    TestBroker broker = cluster.getBroker(2);
    cluster.brokers.forEach(TestBroker::crash);
    SimulatedDisk.Snapshot foreignDisk = broker.disk.takeSnapshot();
    cluster.brokers.forEach(other -> other.disk.wipe());
    cluster.brokers.forEach(TestBroker::startProcess);
    cluster.requestFormation();
    cluster.waitUntilHealthy(5_000);

    broker.crash();
    broker.disk.loadSnapshot(foreignDisk);
    broker.startProcess();
    assertThatThrownBy(() -> cluster.runFor(2_000))
        .isInstanceOf(MembershipException.class)
        .hasMessageContaining("the data directory belongs to cluster");
    assertThat(cluster.scheduler.getCurrentLoop().getProcess()).isSameAs(broker.process);
  }
}
