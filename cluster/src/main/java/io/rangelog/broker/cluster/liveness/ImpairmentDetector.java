package io.rangelog.broker.cluster.liveness;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.link.ConnectionCheck;
import io.rangelog.broker.cluster.link.ConnectionCheck.State;
import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.BrokerChecks;
import io.rangelog.broker.cluster.proto.BrokerChecks.Impairment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this broker is <i>impaired</i>: alive, but unable to serve clients. It checks
 * the live brokers on both sides of its ID, up to the first that passes, and the gossip carries the
 * results. An impaired broker thus has two checkers that are not. No evidence comes from a client.
 */
public final class ImpairmentDetector {
  private static final Logger LOG = LoggerFactory.getLogger(ImpairmentDetector.class);

  /** A single checker's failure may be its own fault, or that of one path. */
  private static final int CHECKER_COUNT = 2;

  /** A broker whose checks all fail is probably at fault itself, so it adds little load. */
  private static final int MAX_DISTANCE_WITHOUT_PASS = 2;

  /** Tolerates a tokens file that reaches the brokers one after another. */
  private static final long TOKENS_TIMEOUT_NANOS = 5_000_000_000L;

  private final LocalBroker local;
  private final ControlLinks links;
  private final DataRates dataRates;
  private final LinkMonitor linkMonitor;

  /** By the incarnation of the checked process. */
  private final Map<Long, PeerChecker> checkers = new LinkedHashMap<>();

  private List<BrokerInfo> targets = List.of();
  private boolean isReliable;
  private long cpuDelayMillis;
  private long tokensMatchedNanos;
  private Impairment impairment = Impairment.NONE;

  public ImpairmentDetector(LocalBroker local, ControlLinks links) {
    this.local = local;
    this.links = links;
    this.dataRates = new DataRates(local);
    this.linkMonitor = new LinkMonitor(local, links, this::listNeighbors);
  }

  public int getFailedBandwidthCheckCount() {
    return linkMonitor.getFailedCount();
  }

  /** {@code hasBacklog} is whether records wait on this broker for their admission or commit. */
  public void tick(boolean hasBacklog) {
    dataRates.onTick();
    linkMonitor.tick(hasBacklog);
    checkers
        .entrySet()
        .removeIf(
            entry ->
                targets.stream().noneMatch(target -> target.incarnation() == entry.getKey())
                    && !entry.getValue().pollCheck());
    boolean needsComparison =
        dataRates.isBusy() && checkers.values().stream().anyMatch(PeerChecker::wasLastCheckSlow);
    boolean hasFastTransfer = checkers.values().stream().anyMatch(PeerChecker::wasLastTransferFast);
    for (BrokerInfo target : targets) {
      PeerChecker checker =
          checkers.computeIfAbsent(
              target.incarnation(),
              incarnation ->
                  new PeerChecker(
                      local,
                      links,
                      () -> isSlownessExplained(incarnation),
                      () -> linkMonitor.getFailedCount() > 0));
      // A check that ends here must get the request before the next one starts.
      // A slow transfer is repeated only once a fast one has shown that the own link is not full.
      if (!checker.pollCheck() && (checker.hadSlowTransfer() ? hasFastTransfer : needsComparison)) {
        checker.requestLargeCheck();
      }
      checker.tick(target.endpoint().getAddress());
    }
  }

  /**
   * Returns {@code load} with the results of the checks. An impaired broker drains, unless half of
   * the live brokers are impaired, in which case moving streams would not help.
   */
  public BrokerLoad addChecks(BrokerLoad load, List<BrokerInfo> brokers) {
    List<BrokerInfo> peers =
        brokers.stream()
            .filter(broker -> broker.alive() && broker.getBrokerId() != local.getBrokerId())
            .toList();
    selectTargets(peers);
    cpuDelayMillis = load.delays().getCpuMillis();
    List<BrokerChecks> peerChecks = peers.stream().map(peer -> peer.load().checks()).toList();
    setImpairment(findImpairment(load.checks(), peerChecks));
    BrokerChecks.Builder checks =
        load.checks().toBuilder()
            .setImpairment(impairment)
            .setReliable(isReliable)
            .setReceivedBytesPerSecond(dataRates.getReceivedBytesPerSecond());
    checkers.forEach(
        (incarnation, checker) -> {
          if (checker.hasFailed()) {
            checks.addFailedIncarnations(incarnation);
          }
        });
    long impairedPeerCount =
        peerChecks.stream().filter(peer -> peer.getImpairment() != Impairment.NONE).count();
    BrokerLoad checked = load.withChecks(checks.build());
    return impairment != Impairment.NONE && 2 * (impairedPeerCount + 1) < peers.size() + 1
        ? checked.withDraining()
        : checked;
  }

  /** Returns what an operator should know about an impairment. */
  public static String describeImpairment(Impairment impairment) {
    return switch (impairment) {
      case CONNECTIONS_FAIL ->
          "other brokers cannot open a connection to it and send 1 MiB in time: check its"
              + " certificate, firewall, MTU and inbound bandwidth";
      case TOKENS_DIFFER -> "its tokens file differs from that of most brokers";
      case READS_HANG -> "a read from its disk does not return";
      case NONE, UNRECOGNIZED -> "no known impairment";
    };
  }

  /**
   * A check gets only one connection's share of a saturated link. That may be the target's inbound
   * link, or this broker's outbound link unless a transfer to another peer is fast.
   */
  private boolean isSlownessExplained(long incarnation) {
    return receivesRequiredRate(incarnation)
        || (dataRates.isBusy()
            && checkers.values().stream().noneMatch(PeerChecker::wasLastTransferFast));
  }

  private boolean receivesRequiredRate(long incarnation) {
    return targets.stream()
        .anyMatch(
            target ->
                target.incarnation() == incarnation
                    && target.load().checks().getReceivedBytesPerSecond()
                        >= ConnectionCheck.REQUIRED_BYTES_PER_SECOND);
  }

  private List<LinkMonitor.Neighbor> listNeighbors() {
    List<LinkMonitor.Neighbor> neighbors = new ArrayList<>();
    for (BrokerInfo target : targets) {
      PeerChecker checker = checkers.get(target.incarnation());
      if (checker != null && checker.getMinHandshakeNanos() != Long.MAX_VALUE) {
        neighbors.add(
            new LinkMonitor.Neighbor(
                target.endpoint().getAddress(),
                checker.getMinHandshakeNanos(),
                TimeUnit.MILLISECONDS.toNanos(
                    cpuDelayMillis + target.load().delays().getCpuMillis())));
      }
    }
    return neighbors;
  }

  private void selectTargets(List<BrokerInfo> peers) {
    int firstIndex =
        (int) peers.stream().filter(peer -> peer.getBrokerId() < local.getBrokerId()).count();
    List<BrokerInfo> successors = new ArrayList<>(peers);
    Collections.rotate(successors, -firstIndex);
    List<List<BrokerInfo>> sides =
        peers.size() < CHECKER_COUNT
            ? List.of()
            : List.of(selectUntilPass(successors), selectUntilPass(successors.reversed()));
    targets = sides.stream().flatMap(List::stream).distinct().toList();
    isReliable =
        sides.stream().allMatch(side -> hasResult(side.getLast(), State.PASSED))
            && 2 * countTargets(State.FAILED) <= peers.size() + 1;
  }

  private List<BrokerInfo> selectUntilPass(List<BrokerInfo> peers) {
    long failedCount = peers.stream().takeWhile(peer -> hasResult(peer, State.FAILED)).count();
    long maxCount =
        countTargets(State.PASSED) > 0 ? (peers.size() + 1) / 2 + 1 : MAX_DISTANCE_WITHOUT_PASS;
    return peers.stream().limit(Math.min(failedCount + 1, maxCount)).toList();
  }

  private long countTargets(State result) {
    return targets.stream().filter(target -> hasResult(target, result)).count();
  }

  private boolean hasResult(BrokerInfo peer, State result) {
    PeerChecker checker = checkers.get(peer.incarnation());
    return checker != null && checker.getLastResult() == result;
  }

  private Impairment findImpairment(BrokerChecks ownChecks, List<BrokerChecks> peerChecks) {
    if (!hasOtherTokensMajority(ownChecks.getTokensHash(), peerChecks)) {
      tokensMatchedNanos = local.getUptimeNanos();
    }
    long incarnation = local.getIdentity().getIncarnation();
    List<BrokerChecks> reports =
        peerChecks.stream()
            .filter(peer -> peer.getFailedIncarnationsList().contains(incarnation))
            .toList();
    // A fault of all brokers leaves no reliable checker, and must still be reported.
    boolean hasReliableChecker =
        isReliable || peerChecks.stream().anyMatch(BrokerChecks::getReliable);
    if (reports.size() >= CHECKER_COUNT
        && (!hasReliableChecker || reports.stream().anyMatch(BrokerChecks::getReliable))) {
      return Impairment.CONNECTIONS_FAIL;
    }
    return local.getUptimeNanos() - tokensMatchedNanos >= TOKENS_TIMEOUT_NANOS
        ? Impairment.TOKENS_DIFFER
        : ownChecks.getImpairment();
  }

  private static boolean hasOtherTokensMajority(long ownHash, List<BrokerChecks> peerChecks) {
    return peerChecks.stream()
        .map(BrokerChecks::getTokensHash)
        .filter(hash -> hash != 0 && hash != ownHash)
        .collect(groupingBy(hash -> hash, counting()))
        .values()
        .stream()
        .anyMatch(count -> 2 * count > peerChecks.size() + 1);
  }

  private void setImpairment(Impairment newImpairment) {
    if (newImpairment == impairment) {
      return;
    }
    impairment = newImpairment;
    if (impairment == Impairment.NONE) {
      LOG.info("Broker {} is no longer impaired", local.getBrokerId());
    } else {
      LOG.warn("Broker {} is impaired: {}", local.getBrokerId(), describeImpairment(impairment));
    }
  }
}
