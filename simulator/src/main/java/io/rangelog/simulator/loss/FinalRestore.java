package io.rangelog.simulator.loss;

import io.rangelog.client.ClientConfig;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.RestoreProgress;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.ClientSession;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Ends a run with the loss of its site, and compares a restore from the archive with the reported
 * age. The new cluster has a network of its own, so that no checker of the run observes it.
 *
 * @param session of a client that may read the health of {@code cluster}
 * @param clientHosts all of the run, which end with the site
 */
public record FinalRestore(
    SimulatedCluster cluster,
    ClientSession session,
    List<ClientHost> clientHosts,
    History history) {
  private static final String SOURCE_URI = "source";
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /**
   * Requires each of {@code storedRecords} that was acknowledged before the reported point, and has
   * not expired. Returns their count.
   */
  public int checkRestore(Collection<SentRecord> storedRecords) {
    Scheduler scheduler = session.scheduler();
    ReportedAge age = new ReportedAge(session, cluster.getScenario().shardCount());
    if (!scheduler.runUntil(
        () -> age.getCoveredNanos() > scheduler.getNowNanos() - MAX_AGE_NANOS, TIMEOUT_NANOS)) {
      throw new Violation(Property.CONVERGENCE, "the latest restore point stays older than 10 s");
    }
    long lossNanos = scheduler.getNowNanos();
    Map<HistoryTopic, List<SentRecord>> recordsByTopic =
        storedRecords.stream()
            .filter(record -> getLastAcknowledgementNanos(record) < age.getCoveredNanos())
            .filter(record -> !record.mayBeExpired(lossNanos))
            .collect(
                Collectors.groupingBy(
                    SentRecord::getTopic, LinkedHashMap::new, Collectors.toList()));
    ClientSession restored = replaceSite();
    recordsByTopic.forEach((topic, records) -> checkTopic(restored, topic, records));
    return recordsByTopic.values().stream().mapToInt(List::size).sum();
  }

  /** An earlier incident may have dropped the record, whose resend has then stored it again. */
  private static long getLastAcknowledgementNanos(SentRecord record) {
    return record.getSends().stream()
        .filter(send -> send.outcome().isAcknowledgement())
        .mapToLong(SentRecord.Send::endNanos)
        .max()
        .orElse(History.NEVER);
  }

  /** Returns a client of the restored cluster. */
  private ClientSession replaceSite() {
    Scheduler scheduler = session.scheduler();
    RestoreFromArchive request =
        RestoreFromArchive.newBuilder()
            .setUri(SOURCE_URI)
            .setSourceClusterId(cluster.findClusterId())
            .setIgnoreNamespaces(true)
            .build();
    // The clocks may have stepped since an earlier branch.
    Instant lossTime =
        Instant.EPOCH.plusNanos(
            cluster.getBrokers().stream()
                .map(BrokerHost::getRunningBroker)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow()
                .dataLoop()
                .getWallClockNanos());
    clientHosts.forEach(host -> host.getProcess().crash());
    cluster.getBrokers().forEach(BrokerHost::destroy);
    SimulationScenario scenario = cluster.getScenario().withBrokerCount(3);
    SimulatedNetwork network = new SimulatedNetwork(scheduler, scenario.network());
    SimulatedCluster replacement =
        new SimulatedCluster(
            scheduler, network, new ClusterModel(new History(), scheduler::getNowNanos), scenario);
    replacement.disableObservation();
    replacement
        .findArchive()
        .orElseThrow()
        .addSource(SOURCE_URI, cluster.findArchive().orElseThrow().getStore());
    IntStream.range(0, scenario.brokerCount()).forEach(_ -> replacement.addBroker());
    ClientSession restored =
        new ClientHost(
                scheduler,
                network,
                "restore",
                ClientConfig.createBuilder(scenario.getSeedAddresses()))
            .getSession();
    history.addRestoreRequest();
    RestoreProgress result =
        SiteLoss.restoreCluster(
            restored, request, lossTime, scheduler.getNowNanos() + TIMEOUT_NANOS);
    if (result.getHasDamagedRecords()) {
      throw new Violation(Property.P1, "the final restore has damaged records");
    }
    return restored;
  }

  private void checkTopic(ClientSession restored, HistoryTopic topic, List<SentRecord> records) {
    ReadLog read = new ReadLog(topic, "the read after the final restore", /* atLeastOnce= */ false);
    ResumingReader reader =
        new ResumingReader(
            restored,
            restored.scheduler().splitRandom(),
            history,
            read,
            /* stopAtEnd= */ true,
            /* maxLagNanos= */ 0);
    reader.start();
    if (!restored.scheduler().runUntil(reader::isFinished, TIMEOUT_NANOS)) {
      throw new Violation(Property.CONVERGENCE, "%s did not finish", read);
    }
    Set<SentRecord> received =
        read.getDeliveries().stream().map(ReadLog.Delivery::record).collect(Collectors.toSet());
    for (SentRecord record : records) {
      if (!received.contains(record)) {
        throw new Violation(
            Property.P1, "%s lacks %s, which precedes the reported point", read, record);
      }
    }
  }
}
