package io.rangelog.simulator.loss;

import static java.util.Objects.requireNonNull;

import io.rangelog.client.ClientConfig;
import io.rangelog.protocol.ClusterIds;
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
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
  private static final Pattern SERIES_KEY =
      Pattern.compile("(.*/)series/([0-9a-f]+/)([0-9a-f]{16})-.*");
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /**
   * Requires each of {@code storedRecords} that was acknowledged before the reported point, and has
   * not expired. Returns their count.
   */
  public int checkRestore(Collection<SentRecord> storedRecords) {
    Scheduler scheduler = session.scheduler();
    OptionalLong branch = findOwnBranch();
    ReportedAge age = new ReportedAge(session, cluster.getScenario().shardCount());
    if (!scheduler.runUntil(
        () -> age.getCoveredNanos() > scheduler.getNowNanos() - MAX_AGE_NANOS, TIMEOUT_NANOS)) {
      throw new Violation(Property.CONVERGENCE, "the latest restore point stays older than 10 s");
    }
    long lossNanos = scheduler.getNowNanos();
    Map<HistoryTopic, List<SentRecord>> recordsByTopic =
        storedRecords.stream()
            .filter(record -> getLastAppendNanos(record) < age.getCoveredNanos())
            .filter(record -> !record.mayBeExpired(lossNanos))
            .collect(
                Collectors.groupingBy(
                    SentRecord::getTopic, LinkedHashMap::new, Collectors.toList()));
    ClientSession restored = replaceSite(branch);
    recordsByTopic.forEach((topic, records) -> checkTopic(restored, topic, records));
    return recordsByTopic.values().stream().mapToInt(List::size).sum();
  }

  /**
   * Returns the branch of the cluster's next point if the archive has several. An operator knows
   * which cluster was running, but after clock steps the times of the points do not tell.
   */
  private OptionalLong findOwnBranch() {
    Map<String, Long> branchesByPrefix = listBranchesByPrefix();
    if (branchesByPrefix.values().stream().distinct().count() < 2) {
      return OptionalLong.empty();
    }
    List<String> pointKeys = new ArrayList<>();
    cluster
        .findArchive()
        .orElseThrow()
        .getStore()
        .setPutListener(
            key -> {
              if (key.contains("/points/")) {
                pointKeys.add(key);
              }
            });
    if (!session.scheduler().runUntil(() -> !pointKeys.isEmpty(), TIMEOUT_NANOS)) {
      throw new Violation(Property.CONVERGENCE, "the cluster writes no restore point");
    }
    // A series is listed together with its first point.
    session.scheduler().runFor(TimeUnit.SECONDS.toNanos(1));
    String key = pointKeys.getFirst();
    return OptionalLong.of(
        requireNonNull(listBranchesByPrefix().get(key.substring(0, key.indexOf("points/")))));
  }

  /** Returns the branch of each series of the cluster, by the prefix of its objects. */
  private Map<String, Long> listBranchesByPrefix() {
    return cluster
        .findArchive()
        .orElseThrow()
        .getStore()
        .listKeys(ClusterIds.formatId(cluster.findClusterId()))
        .stream()
        .map(SERIES_KEY::matcher)
        .filter(Matcher::matches)
        .collect(
            Collectors.toMap(
                key -> key.group(1) + key.group(2),
                key -> HexFormat.fromHexDigitsToLong(key.group(3)),
                (first, _) -> first));
  }

  /** An earlier incident may have dropped the record, whose resend has then stored it again. */
  private static long getLastAppendNanos(SentRecord record) {
    return record.getSends().stream()
        .filter(send -> send.outcome() == SentRecord.Outcome.APPENDED)
        .mapToLong(SentRecord.Send::endNanos)
        .max()
        .orElse(record.getAcknowledgedNanos());
  }

  /** Returns a client of the restored cluster. */
  private ClientSession replaceSite(OptionalLong branch) {
    Scheduler scheduler = session.scheduler();
    RestoreFromArchive.Builder request =
        RestoreFromArchive.newBuilder()
            .setUri(SOURCE_URI)
            .setSourceClusterId(cluster.findClusterId())
            .setIgnoreNamespaces(true);
    branch.ifPresent(request::setBranch);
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
            restored, request.build(), lossTime, scheduler.getNowNanos() + TIMEOUT_NANOS);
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
